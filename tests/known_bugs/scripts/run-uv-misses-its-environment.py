"""Holds if `keel run -- uv pip install` judges the environment that uv installs into, however uv
finds it.

The environment has a revoked dependency of what is asked for. Today keel looks only at uv's
options, VIRTUAL_ENV and a nearby .venv. So it judges nothing, and uv exits 0 with that
dependency as satisfied, where the environment is:
- only first on the PATH, as with a Dockerfile's `ENV PATH=/opt/venv/bin:$PATH`;
- named by `python` under [tool.uv.pip];
- the one whose Python `--system` finds through a version manager's shim. The matrix says
  "refused" for "Already in the environment, as a dependency". Control: with VIRTUAL_ENV, it is
  refused.
"""

import os
import shutil
import time
from pathlib import Path

from lib.install_kit import any_wheel, write
from lib.product import REVOKED, Lab, require, run_check
from lib.reportkit import Plain, has_python, said, site


def own_python(lab: Lab) -> Path:
    """An installation of Python that is no virtual environment, with a site-packages of its own."""
    prefix, real = lab.folder("python"), Path(os.path.realpath(lab.checkout / ".venv/bin/python"))
    (prefix / "bin").mkdir()
    shutil.copy(real, prefix / "bin/python3")
    library = next(it for it in real.parents[1].glob("lib/python3.*") if (it / "os.py").exists() and it.name in real.name)
    (prefix / "lib" / library.name / "site-packages").mkdir(parents=True)
    for entry in library.iterdir():
        if entry.name not in ("site-packages", "EXTERNALLY-MANAGED", "sitecustomize.py"):
            (prefix / "lib" / library.name / entry.name).symlink_to(entry)
    return prefix


def check(lab: Lab) -> str:
    plain, folder = Plain(lab), lab.folder()
    lib, tool = any_wheel(folder, "lib"), any_wheel(folder, "tool", requires=["lib"])
    for each in (lib, tool):
        plain.add_pypi(each.name, each.path.name, each.data)
    with site(lab, plain=plain, max_age=10) as here:
        path = f"{here.paths['npm']}:{here.machine.env['PATH']}"
        control, on_path, named, system = *(lab.venv(pip=False) for _ in range(3)), own_python(lab)
        shims = write(lab.folder("manager"), {"shims/python": f'#!/bin/sh\nexec "{system}/bin/python3" "$@"\n'}) / "shims"
        (shims / "python").chmod(0o755)
        configured = write(lab.folder("project"), {"pyproject.toml": f'[tool.uv.pip]\npython = "{named}/bin/python"\n'})
        cases = {
            "control": (control, [], {"venv": control}),
            "on the PATH": (on_path, [], {"env": {"PATH": f"{on_path}/bin:{path}"}}),
            "in the settings": (named, [], {"cwd": configured}),
        }
        prefix = here.machine.plain(shims / "python", "-c", "import sysconfig; print(sysconfig.get_path('purelib'))")
        if prefix.out.startswith(str(system)):  # or it would install into this machine's Python
            cases["behind a shim"] = system, ["--system"], {"env": {"PATH": f"{shims}:{path}"}}

        def install(case: str):
            _, options, how = cases[case]
            return here.run("uv", "pip", "install", *options, "tool", **how)

        for case, (environment, *_) in cases.items():
            install(case).ok(f"cannot judge: the first install, {case}")
            require(has_python(environment, "lib"), f"cannot judge: uv took another environment, {case}")
        here.cluster.revoke(lib)
        time.sleep(here.cluster.max_age)
        install("control").expect(REVOKED, "cannot judge: with VIRTUAL_ENV")
        passed = []
        for case in list(cases)[1:]:
            print(f"{case}: {said(result := install(case), 160)}")
            passed += [case] * bool(result.code == 0 and has_python(cases[case][0], "lib"))
    figure = f"{len(passed)} of {len(cases) - 1} installs exit 0 with their revoked dependency: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
