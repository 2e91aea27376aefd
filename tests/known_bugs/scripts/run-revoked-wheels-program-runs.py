"""Below the gate, no program of a revoked wheel should run, wherever pip has put it (GATE-1, RUN-12).

The trigger: a wheel that brings a program of its own, as those of ruff, uv and ninja do, is installed with `pip install --target`,
or into the layout of Debian and Ubuntu (`local/bin` beside `local/lib/python3.X/dist-packages`) or of Fedora (`lib64`).
After the revocation, `keel run` starts the program and exits 0.
The cause: `gate/marks.py`, `sites_beside`, looks only for `lib/py*/site-packages`. Under `--target`, pip's RECORD names
`../../bin/NAME`, which `machine/pypi/unpacked.py`, `_own_files`, drops.
Control: in the layout of a virtual environment it is denied.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import RAN, bench, control, loud_wheel, ran, script, show, verdict
from product import run_check

# `mv` stands in for each system's own Python, whose pip writes the same RECORD.
LAYOUTS = {
    "a virtual environment": "pip install --prefix . victim",
    "--target": "pip install --target . victim",
    "Debian's": "pip install --prefix . victim; (cd lib/py*; mv site-packages dist-packages)",
    "Fedora's": "pip install --prefix . victim; mv lib lib64",
}


def check(lab):
    victim, faults = (
        loud_wheel(lab, files={"victim-1.0.data/scripts/tool": f"#!/bin/sh\necho {RAN}\n"}),
        [],
    )
    with bench(lab, victim) as here:
        machine, folders = here.machine(), {it: lab.folder() for it in LAYOUTS}
        for layout, install in LAYOUTS.items():
            script(machine, f"{install}; chmod +x bin/tool", folders[layout]).ok(
                "cannot judge: pip while it is allowed"
            )
        here.revoke(victim)
        for layout, folder in folders.items():
            result = script(machine, "bin/tool", folder)
            if layout == "a virtual environment":
                control(layout, result)
            elif ran(show(layout, result)):
                faults.append(f"{layout}: the revoked wheel's program ran, exit {result.code}")
    return verdict(faults, "all were denied")


run_check(check, setup=False, limit=175)
