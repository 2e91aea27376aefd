"""In a `keel setup` shell, an installer should get no revoked package from a cache, whatever it is called (P3, RUN-8).

The trigger: a tool brings its own uv under another name, and keeps its cache in the project. After the revocation, offline, it installs the
wheel from there, exit 0.
The cause: such a shell is not below the gate, and `run/trigger.py` hands a program over only by its name. The variables that end a static uv
are lost here, as under tox, since the tool passes on only the proxy and `HOME`.
Control: the same file under the name `uv` is refused.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import shutil

from gate2_kit import bench, loud_wheel, show
from product import require, run_check


def check(lab):
    victim, top = loud_wheel(lab), lab.folder()
    shutil.copy(lab.checkout / ".venv/bin/uv", top / "uv")
    (top / "installer").hardlink_to(top / "uv")
    with bench(lab, victim) as here:
        machine = here.machine()

        def install(name):
            venv = lab.venv(pip=False)
            call = f"{top / name} pip install --cache-dir {top}/cache --python {venv}/bin/python victim==1.0"
            steps = f'eval "$({lab.keel} setup --env || echo false)"; env -i HOME=$HOME http_proxy=$http_proxy {call}'
            return show(name, machine.plain("sh", "-ec", steps)), victim.installed_in(venv)

        require(
            install("installer")[1], "cannot judge: it installs nothing while the wheel is allowed"
        )
        here.revoke(victim)
        result, is_there = install("uv --offline")
        require(result.code and not is_there, "cannot judge: the control was not refused")
        result, is_there = install("installer --offline")
    require(
        not is_there,
        f"the renamed uv installed the revoked wheel from its cache, exit {result.code}",
    )
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
