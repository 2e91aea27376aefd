"""Holds if valid installs work under `keel run` with an old Python or an old pip, as they do
without (P5).

The brief: "Only freshness failures may cause refusals." Today these are refused as "unsafe",
though nothing is stopped:
- `pip install` under Python 3.7, which is the system's on many long-lived machines;
- `python -I -m pip install` with a pip before 22.3, here the one that Python 3.7 brings, under
  Python 3.9. spec/installers.md admits both. It needs python3.7 and python3.9 on the PATH, or
  from pyenv.
Controls: each works without keel. A revoked wheel, named by its path, must still not be
installed.
"""

import sys
import time
from pathlib import Path

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, wheel
from lib.reportkit import said
from lib.run_kit import machine


def python(lab: Lab, version: str) -> Path:
    found = lab.sh("env", f"python{version}", "-c", "import sys; print(sys.executable)", env={"PYENV_VERSION": version})
    return Path(found.ok(f"cannot judge: no Python {version}").out.strip())


def check(lab: Lab) -> str:
    good, bad = (wheel(lab.folder(), name, "1.0") for name in ("good", "bad"))
    registry, old, newer, refused = StaticRegistry(lab, [good, bad]), python(lab, "3.7"), python(lab, "3.9"), []
    old_pip = next(old.resolve().parents[1].glob("lib/python3.7/ensurepip/_bundled/pip-*.whl"))
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(good, bad)
        cluster.revoke(bad)
        time.sleep(cluster.max_age)
        client = machine(cluster, registry)
        for case, base, options in (("Python 3.7", old, ""), ("an old pip under -I", newer, "-I")):

            def installs(run, package, wanted) -> bool:
                lab.sh(base, "-m", "venv", "--without-pip", venv := lab.folder("venv")).ok("cannot judge: venv")
                lab.sh(sys.executable, "-m", "zipfile", "-e", old_pip, next(venv.glob("lib/*/site-packages")))
                result = run("sh", "-c", f"python {options} -m pip install {wanted}", venv=venv)
                print(f"{case}, {run.__name__}, {package.name}: {said(result, 130)}")
                return package.installed_in(venv)

            require(installs(client.plain, good, "good"), f"cannot judge: {case} fails without keel")
            require(not installs(client.run, bad, bad.path), f"with {case} a revoked wheel is installed")
            refused += [case] * (not installs(client.run, good, "good"))
    figure = f"{len(refused)} of 2 valid installs are refused {refused}"
    require(not refused, figure)
    return figure


run_check(check, setup=False)
