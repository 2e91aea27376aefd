"""`keel check` exits 0 for a clean environment of public packages, and 3 for one with revoked bytes (CHK-1).

The trigger: uv has filled .venv from the public index. The project also has a list that was never installed and names another index,
such as requirements-gpu.txt or docs/requirements.txt. The check exits 1 as incomplete, although upstream has every package.
The cause: `indexes` (toolchains/pypi/scan/origins.py) counts the indexes of all lists in and below the project for every installed package.
Control: the same project without that list.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, show, verdict
from install_kit import add, any_wheel, write
from product import StaticRegistry, run_check


def check(lab):
    line = f"--extra-index-url {StaticRegistry(lab).pypi}\n"
    with bench(lab) as here:
        machine = here.machine()

        def checked(name, *lists):
            add(here.registry, any_wheel(lab.folder(), name))
            project = write(
                lab.folder(), {"requirements.txt": f"{name}==1.0\n"} | dict.fromkeys(lists, line)
            )
            machine.plain(
                "sh", "-ec", "uv venv; uv pip install -r requirements.txt", cwd=project
            ).ok("cannot judge: the install")
            return show(f"beside {lists}", machine.keel("check", ".venv", cwd=project))

        checked("alpha").ok("cannot judge: the control")
        codes = {
            it: checked(name, it).code
            for name, it in (("beta", "requirements-gpu.txt"), ("gamma", "docs/requirements.txt"))
        }
    return verdict(
        [f"exit {code} beside {it}" for it, code in codes.items() if code], "both are clean"
    )


run_check(check, setup=False, limit=175)
