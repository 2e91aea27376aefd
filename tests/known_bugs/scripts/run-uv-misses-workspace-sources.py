"""Holds if uv is refused a revoked local wheel that `tool.uv.sources` names, wherever in the
workspace that is.

There is no uv.lock yet, or `uv pip` reads none. Today keel drops each pattern of members that
starts with a dot, such as `../lib` and `.tools/lib`. And for a member that is named by its path,
it does not read the sources that the member inherits from its root. uv reads them, and installs
the revoked wheel with exit 0.
Control: the same source in a member called `lib` is refused.
"""

import shutil
import time

from lib.install_kit import any_wheel, write
from lib.product import REVOKED, Lab, require, run_check
from lib.reportkit import Plain, has_python, said, site

WHEEL = "bad-1.0-py3-none-any.whl"


def pyproject(name: str, *needs: str) -> str:
    return f'[project]\nname = "{name}"\nversion = "1"\nrequires-python = ">=3.11"\ndependencies = {list(needs)}\n'


# Each has the folder of the wheel, the project's files and uv's arguments. The first is the control.
def source(folder: str) -> str:
    return f'[tool.uv.sources]\nbad = {{ path = "{folder}/{WHEEL}" }}\n'


def workspace(member: str, wheels: str) -> dict[str, str]:
    root = f'[tool.uv.workspace]\nmembers = ["{member}"]\n[tool.uv.sources]\nlib = {{ workspace = true }}\n'
    own = pyproject("lib", "bad") + "[tool.uv]\npackage = false\n" + source(wheels)
    return {"app/pyproject.toml": pyproject("app", "lib") + root, f"app/{member}/pyproject.toml": own}


INHERITED = {
    "app/pyproject.toml": pyproject("app") + '[tool.uv.workspace]\nmembers = ["lib"]\n' + source("../wheels"),
    "app/lib/pyproject.toml": pyproject("lib", "bad"),
}
CASES = {
    "control": ("wheels", workspace("lib", "../../wheels"), "sync --active --directory app"),
    "a member beside the root": ("wheels", workspace("../lib", "../wheels"), "sync --active --directory app"),
    "a member in a hidden folder": ("wheels", workspace(".tools/lib", "../../../wheels"), "sync --active --directory app"),
    "an inherited source": ("wheels", INHERITED, "pip install -r app/lib/pyproject.toml"),
}


def check(lab: Lab) -> str:
    plain, bad = Plain(lab), any_wheel(lab.folder(), "bad")
    plain.add_pypi(bad.name, bad.path.name, bad.data)
    with site(lab, plain=plain, max_age=10) as here:

        def install(case: str):
            folder, files, arguments = CASES[case]
            project = write(lab.folder("project"), {name: it.replace("HASH", bad.sha256) for name, it in files.items()})
            shutil.copytree(bad.path.parent, project / folder, dirs_exist_ok=True)
            result = here.run("uv", *arguments.split(), cwd=project, venv=(venv := lab.venv(pip=False)))
            return result, result.code == 0 and has_python(venv, "bad")

        for case in CASES:
            require(install(case)[1], f"cannot judge: {case} does not work while the wheel is allowed")
        here.cluster.revoke(bad)
        time.sleep(here.cluster.max_age)
        control, *others = CASES
        install(control)[0].expect(REVOKED, "cannot judge: the control")
        passed = []
        for case in others:
            result, has_it = install(case)
            print(f"{case}: {said(result, 80)}")
            passed += [case] * bool(has_it)
    figure = f"{len(passed)} of {len(others)} ways install the revoked wheel into an empty environment: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
