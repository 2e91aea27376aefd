"""`keel check` should not give an all-clear for a requirement whose only file is revoked (CHK-1).

Two pins in a requirements.txt exit 0 with nothing named as skipped, while an install of the same file is refused as revoked:
`lib==1.0`, whose only release is the revoked 1.0+cpu, as with PyTorch's builds; and `new==1.0`, whose wheel is revoked by its SHA-256
and is on the upstream's page, which nobody has asked for yet. The same packages are found once they are installed.
Cause: only installed packages go through Judge.with_listed_versions (agent/judging.py), and only npm's pins through LockedFiles.tie.
Control: a pin of a revoked version exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, write
from product import REASON, require, run_check


def check(lab):
    control, labelled, new = (
        any_wheel(lab.folder(), *it)
        for it in (("control", "1.0"), ("lib", "1.0+cpu"), ("new", "1.0"))
    )
    with site(lab, control, labelled, new) as here:
        here.cluster.client().fetch(control, labelled).delivered("cannot judge: a first fetch")
        here.cluster.revoke(control, labelled, f"sha256:{new.sha256}")

        def passes(package):
            machine, project = (
                here.machine("uv"),
                write(lab.folder("project"), {"requirements.txt": f"{package.name}==1.0\n"}),
            )
            result = machine.client.keel("check", project)
            print(result.text)
            require(
                REASON in machine.install(project).text,
                f"cannot judge: the install of {package.name} is not refused",
            )
            return result.code == 0

        require(not passes(control), "cannot judge: the control passes")
        cases = {
            "a pin whose only build, 1.0+cpu, is revoked": labelled,
            "a pin whose only wheel is revoked by digest": new,
        }
        faults = [what for what, it in cases.items() if passes(it)]
    require(not faults, f"keel check exited 0 for {', and for '.join(faults)}")
    return "neither pin gets an all-clear"


run_check(check)
