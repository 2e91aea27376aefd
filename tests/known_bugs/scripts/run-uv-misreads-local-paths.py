"""Holds if uv is refused a revoked local wheel, however the path to it is written.

keel reads the requirement file itself to find the local archives, and passes over a path that it
does not find. Today it looks in the wrong place for a folder of links with a space in its name,
for a relative path with its hash after `#`, and for a link with a query in a page of links. uv
finds each, and installs the revoked wheel with exit 0.
Control: a plain relative path is refused.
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
CASES = {
    "control": ("wheels", {"r.txt": f"bad @ ./wheels/{WHEEL}\n"}, "pip install -r r.txt"),
    "a hash": ("wheels", {"r.txt": f"bad @ ./wheels/{WHEEL}#sha256=HASH\n"}, "pip install -r r.txt"),
    "a space": ("third party", {"r.txt": "--find-links third party\nbad\n"}, "pip install --no-index -r r.txt"),
    "a query": (
        "wheels",
        {"links/all.html": f'<a href="../wheels/{WHEEL}?raw=true">x</a>'},
        "pip install --no-index -f links/all.html bad",
    ),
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
