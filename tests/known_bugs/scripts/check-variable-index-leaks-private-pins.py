"""`keel check` should not ask the public upstream for the pins of a list that names another index (docs/check.md).

The trigger: requirements.txt has `--index-url ${PRIVATE_INDEX}`, the usual way to keep a login out of the file; or the index is in
env/pip.conf and the list is requirements/base.txt. The public upstream is asked for the private name.
The cause: an index counts only if it is written as an address, and an environment above the list only if it is called .venv or venv.
Control: with the address written out, upstream hears nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, verdict
from install_kit import write
from product import StaticRegistry, require, run_check


def check(lab):
    private = StaticRegistry(lab).pypi
    with bench(lab) as here:
        machine = here.machine()

        def leaks(name, files, **env):
            machine.keel("check", ".", cwd=write(lab.folder(), files), env=env)
            return any(name in it for it in here.registry.requests)

        require(
            not leaks("own-a", {"requirements.txt": f"--index-url {private}\nown-a==1.0\n"}),
            "cannot judge: the control",
        )
        line, own = (
            "--index-url ${PRIVATE_INDEX}\n",
            {"env/pip.conf": f"[global]\nindex-url = {private}\n", "env/pyvenv.cfg": ""},
        )
        cases = {
            "a variable that is set": leaks(
                "own-b", {"requirements.txt": f"{line}own-b==1.0\n"}, PRIVATE_INDEX=private
            ),
            "one that only the install has": leaks(
                "own-c", {"requirements.txt": f"{line}own-c==1.0\n"}
            ),
            "env/pip.conf": leaks("own-d", {"requirements/base.txt": "own-d==1.0\n"} | own),
        }
    return verdict(
        [f"upstream heard the name with {it}" for it, heard in cases.items() if heard],
        "upstream heard none",
    )


run_check(check, setup=False, limit=175)
