"""pip's own upgrade should repair a `--target` folder that had a revoked version (RUN-13, P5).

The trigger: `pip install --target vendor lib==1.0`; 1.0 is revoked; `pip install --upgrade --target vendor lib`, as keel advises.
pip replaces all the code by that of 1.1, but keel exits 3, and from then on denies the valid files: "uninstall lib, or upgrade it".
pip cannot uninstall from such a folder.
The cause: pip leaves lib-1.0.dist-info there, and the gate takes each path in its RECORD for revoked, although the file has the hash
that the RECORD of 1.1 states.
Control: the same steps without the revocation import 1.1.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, show
from install_kit import any_wheel
from product import require, run_check


def check(lab):
    old, new = (any_wheel(lab.folder(), "lib", it) for it in ("1.0", "1.1"))
    with bench(lab, old, new) as here:
        machine, first, second = here.machine(), lab.folder(), lab.folder()

        def upgrade(project):
            pip = show(
                "upgrade",
                machine.run("pip", "install", "-U", "--target", "vendor", "lib", cwd=project),
            )
            code = "import lib; print(lib.VERSION)"
            use = show(
                "import",
                machine.run("python3", "-c", code, cwd=project, env={"PYTHONPATH": "vendor"}),
            )
            return pip.code, use.code, use.out.strip()

        for project in (first, second):
            machine.run("pip", "install", "--target", "vendor", "lib==1.0", cwd=project).ok(
                "cannot judge: the first install"
            )
        require(upgrade(first) == (0, 0, "1.1"), "cannot judge: the control fails")
        here.revoke(old)
        found = upgrade(second)
    require(
        found == (0, 0, "1.1"),
        f"the upgrade exits {found[0]}, and importing the valid version exits {found[1]}",
    )
    return "the upgrade repairs it"


run_check(check, setup=False, limit=175)
