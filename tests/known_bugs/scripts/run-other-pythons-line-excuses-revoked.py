"""Holds if pip and uv refuse an environment's revoked package, also when a requirement file has a line for another Python.

    lib>=2 ; python_version >= "3.9"
    lib<2 ; python_version < "3.9"

lib 2.0 is installed, and revoked. Today keel reads the last line without its marker, concludes that 2.0 is about to be
replaced, and does not judge it. The installer ignores that line, says "already satisfied" and exits 0. The matrix says
"refused" for "Already in the environment". Control: with the first line alone, each refuses.
"""

import time

from lib.install_kit import any_wheel, write
from lib.product import REVOKED, Lab, require, run_check
from lib.reportkit import Plain, has_python, said, site

OURS, OTHER = 'lib>=2 ; python_version >= "3.9"\n', 'lib<2 ; python_version < "3.9"\n'
COMMANDS = {"pip": ("pip", "install"), "uv": ("uv", "pip", "install")}


def check(lab: Lab) -> str:
    plain, wheels = Plain(lab), [any_wheel(lab.folder(), "lib", version) for version in ("1.0", "2.0")]
    for each in wheels:
        plain.add_pypi(each.name, each.path.name, each.data)
    project = write(lab.folder("project"), {"one.txt": OURS, "both.txt": OURS + OTHER})
    with site(lab, plain=plain, max_age=10) as here:
        venvs = {tool: lab.venv(pip=tool == "pip") for tool in COMMANDS}

        def install(tool: str, file: str):
            return here.run(*COMMANDS[tool], "-r", file, cwd=project, venv=venvs[tool])

        for tool in COMMANDS:
            install(tool, "both.txt").ok(f"cannot judge: the first install by {tool}")
        here.cluster.revoke(wheels[1])
        time.sleep(here.cluster.max_age)
        passed = []
        for tool in COMMANDS:
            install(tool, "one.txt").expect(REVOKED, f"cannot judge: {tool} with one line")
            print(f"{tool}: {said(result := install(tool, 'both.txt'), 200)}")
            passed += [tool] * (result.code == 0 and has_python(venvs[tool], "lib") == "2.0")
    figure = f"{len(passed)} of 2 installers exit 0 with the revoked package as what was asked for: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
