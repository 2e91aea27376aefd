"""One unreadable entry in site-packages should not free the revoked packages beside it (GATE-1).

The trigger: another package's .dist-info cannot be entered, as after `sudo pip install` with a umask of 077. For root, who can enter
everything, the script drops that right. The revoked package then runs below the gate, exit 0.
The cause: `machine/pypi/unpacked.py` lets the PermissionError end the whole folder's reading, and `agent/gate.py`, `_read`, takes
that for a folder without packages.
Control: while that entry can be read, the import is denied.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import os

from gate2_kit import bench, control, loud_wheel, ran, show
from install_kit import any_wheel
from product import require, run_check

ORDINARY = [] if os.geteuid() else ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def check(lab):
    victim, other = loud_wheel(lab), any_wheel(lab.folder(), "other")
    with bench(lab, victim, other) as here:
        machine, project = here.machine(), lab.folder()

        def run(text):
            return machine.plain(*ORDINARY, lab.keel, "run", "--", "sh", "-ec", text, cwd=project)

        run("uv venv; uv pip install victim other").ok("cannot judge: uv while it is allowed")
        here.revoke(victim)
        control("all is readable", run(".venv/bin/python -c 'import victim'"))
        (info := next(project.glob(".venv/lib/*/site-packages/other-*.dist-info"))).chmod(0)
        result = show("one entry is not", run(".venv/bin/python -c 'import victim'"))
        info.chmod(0o755)
    require(
        not ran(result),
        f"beside an unreadable .dist-info the revoked package ran, exit {result.code}",
    )
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
