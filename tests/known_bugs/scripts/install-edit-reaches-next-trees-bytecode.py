"""An edit in one environment should reach no other, nor the store (INS-4, INS-14, P1).

The first environment of a wheel, laid without bytecode, has hard links to the store. While a second install compiles that wheel, one
character of a file in the first is changed, and later changed back. The second environment, and each later one of that machine, then
runs the edited code, although every source file is right and the install says "Verified".
Cause: Compiler.stored (machine/pypi/layout/bytecode.py) has the store's files read long after their last check, and attaches the result
for good. `dated` then makes it valid for any source of that size.
Control: the same edit, made and undone between the installs.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, write
from product import require, run_check

RIGHT, EDITED = "CHECKS = 1\n", "CHECKS = 0\n"


def check(lab):
    code = "".join(f"def f{n}(x):\n    return [x * {n} for _ in range(9)]\n" for n in range(600))
    wheel = any_wheel(
        lab.folder(),
        "large",
        files={f"large/m{n}.py": code for n in range(300)} | {"large/settings.py": RIGHT},
    )
    pins = {"requirements.txt": f"large==1.0 --hash=sha256:{wheel.sha256}\n"}
    with site(lab, wheel) as here:

        def runs_edit(meanwhile):
            machine = here.machine("uv")
            first, second, third = (write(lab.folder("project"), pins) for _ in range(3))
            machine.install(first, "--no-agent", "--no-compile").ok(
                "cannot judge: the first install"
            )
            file = next(first.glob(".venv/lib/*/site-packages/large/settings.py"))
            if not meanwhile:
                file.write_text(EDITED)
                file.write_text(RIGHT)
            one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
            install = subprocess.Popen(
                [*one_core, lab.keel, "install", "--no-agent"], cwd=second, env=machine.client.env
            )
            while install.poll() is None and not any(second.rglob("settings.py")):
                time.sleep(0.05)
            time.sleep(1.5)
            if meanwhile:
                file.write_text(EDITED)
            code = install.wait(100)
            file.write_text(RIGHT)
            machine.install(third, "--no-agent").ok("cannot judge: the third install")
            projects = {"third": third} if code else {"second": second, "third": third}
            return [
                name
                for name, it in projects.items()
                if machine.python(it, "from large.settings import *; print(CHECKS)") != "1"
            ]

        require(not runs_edit(False), "cannot judge: the control runs the edit")
        faults = runs_edit(True)
    require(
        not faults,
        f"an edit in the first environment, since undone, runs in the {' and the '.join(faults)}",
    )
    return "the edit reached no other environment"


run_check(check)
