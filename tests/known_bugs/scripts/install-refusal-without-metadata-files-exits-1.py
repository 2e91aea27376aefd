"""An install that fails for want of a revoked version exits 3 (CMD-6).

The requirements are lib and top, and top needs lib>=1.0, which is revoked. pip tries lib 0.9 first, and fails. keel prints the refusal but
exits 1, if top comes from an upstream that offers no separate metadata files, as a plain index does.
Cause: was_missed (agent/missed.py) knows only the requirements of the metadata files that the agent served, and pip has read the wheel.
Control: the same with published packages.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, write
from product import require, run_check


def check(lab):
    def packages(name):
        libs = [any_wheel(lab.folder(), name, it) for it in ("1.0", "0.9")]
        return [*libs, any_wheel(lab.folder(), f"{name}top", requires=[f"{name}>=1.0"])]

    own, public = packages("own"), packages("lib")
    with site(lab, *public) as here:
        machine = here.machine("uv")
        here.cluster.publish(*own)
        machine.client.fetch(public[0]).delivered("cannot judge: a first fetch")
        here.cluster.revoke(own[0], public[0])
        control, result = (
            machine.install(write(lab.folder(), {"requirements.txt": f"{it}\n{it}top\n"}))
            for it in ("own", "lib")
        )
    control.expect(3, "cannot judge: the control")
    require(
        result.code == 3,
        f"pip failed for want of a revoked version, and keel install exits {result.code}",
    )
    return "exit 3"


run_check(check)
