"""`keel check` should not ask the public upstream for the pins of a project that names another index (docs/check.md).

The trigger: the index is in env/pip.conf, the list is services/api/requirements.txt, and the tree has no .git, as in an image's build.
`keel check .` asks the public upstream for the private name.
The cause: `_folders_above` (machine/pypi/origins.py) looks only one folder up without a .git, although the check began higher.
Control: with a .git, upstream hears nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench
from install_kit import write
from product import StaticRegistry, require, run_check


def check(lab):
    own = {
        "env/pip.conf": f"[global]\nindex-url = {StaticRegistry(lab).pypi}\n",
        "env/pyvenv.cfg": "",
    }
    with bench(lab) as here:
        machine = here.machine()

        def leaks(name, more):
            files = own | more | {"services/api/requirements.txt": f"{name}==1.0\n"}
            machine.keel("check", ".", cwd=write(lab.folder(), files))
            return any(name in it for it in here.registry.requests)

        require(not leaks("own-a", {".git/HEAD": ""}), "cannot judge: the control")
        require(not leaks("own-b", {}), "upstream heard the private name")
    return "upstream heard nothing"


run_check(check, setup=False, limit=175)
