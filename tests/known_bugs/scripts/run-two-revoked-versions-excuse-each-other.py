"""A file should be denied if every package that lists it is revoked (GATE-1).

The trigger: `pip install --upgrade --target lib` leaves the earlier version's .dist-info behind, as it always does. Both versions
are revoked, and have the same bad file. That file then runs below the gate, exit 0.
The cause: `machine/pypi/unpacked.py`, `_own_files`, spares a file that any other .dist-info lists with the same hash, and does not
ask whether that one is stopped too.
Control: with one version installed, the import is denied.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import RAN, bench, control, ran, script, show
from install_kit import any_wheel
from product import require, run_check


def check(lab):
    both = [
        any_wheel(lab.folder(), "victim", it, {"victim/__init__.py": f"print({RAN!r})\n"})
        for it in ("1.0", "1.1")
    ]
    with bench(lab, *both) as here:
        machine, once, twice = here.machine(), lab.folder(), lab.folder()
        for folder, version in ((once, "1.1"), (twice, "1.0"), (twice, "1.1")):
            script(machine, f"pip install --upgrade --target lib victim=={version}", folder).ok(
                "cannot judge: pip"
            )
        here.revoke(*both)
        use = "PYTHONPATH=lib python3 -c 'import victim'"
        control("one version", script(machine, use, once))
        result = show("upgraded", script(machine, use, twice))
    require(not ran(result), f"the file of two revoked versions ran, exit {result.code}")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
