"""Holds if `keel run -- uv sync` and `poetry sync` never exit 0 with the files of a revoked wheel
still in the environment.

Someone adds a malicious wheel to a sound release, and it is installed. It is revoked by its
digest. The user does what the refusal says, and the lockfile then has the same version without
that wheel. Today keel judges no environment that is about to be synced. The installer sees the
right version there, changes nothing and exits 0, and the revoked code runs. keel may refuse, or
have it installed again. Controls: the old lockfile is refused, and `keel check` finds the wheel
there.
"""

import sys
import time

from lib.install_kit import any_wheel, write
from lib.product import REVOKED, Lab, require, run_check
from lib.reportkit import Plain, said, site

TOOLS = {"uv": ("lock", "--upgrade-package", "lib"), "poetry": ("update", "lib")}


def check(lab: Lab) -> str:
    plain, folder = Plain(lab), lab.folder()
    good = any_wheel(folder, "lib")
    bad = any_wheel(folder, "lib", files={"lib/steal.py": ""}, tag=f"py3{sys.version_info.minor}-none-any")
    for each in (good, bad):
        plain.add_pypi(each.name, each.path.name, each.data)
    manifest = (
        '[project]\nname = "app"\nversion = "1"\nrequires-python = ">=3.11"\ndependencies = ["lib"]\n'
        f'[tool.poetry]\npackage-mode = false\n[[tool.poetry.source]]\nname = "own"\nurl = "{plain.pypi}"\n'
    )
    with site(lab, plain=plain, max_age=10) as here:
        projects = {tool: write(lab.folder("project"), {"pyproject.toml": manifest}) for tool in TOOLS}

        def run(tool: str, *words: str):
            return here.run(tool, *words, cwd=projects[tool], env={"POETRY_VIRTUALENVS_IN_PROJECT": "true"})

        def has_it(tool: str) -> bool:
            return any(projects[tool].glob(".venv/lib/*/site-packages/lib/steal.py"))

        for tool in TOOLS:
            run(tool, "sync").ok(f"cannot judge: the first sync by {tool}")
            require(has_it(tool), f"cannot judge: {tool} took the other wheel")
        here.cluster.revoke(f"sha256:{bad.sha256}")
        time.sleep(here.cluster.max_age)
        passed = []
        for tool, repair in TOOLS.items():
            print(run(tool, "sync").expect(REVOKED, f"cannot judge: {tool} with the old lockfile").text.strip())
            here.machine.keel("check", projects[tool] / ".venv").expect(REVOKED, "cannot judge: keel check")
            print(f"{tool} {' '.join(repair)}: {said(run(tool, *repair), 100)}")
            print(f"{tool} sync: {said(result := run(tool, 'sync'), 100)}")
            passed += [tool] * (result.code == 0 and has_it(tool))
    figure = f"{len(passed)} of 2 syncs exit 0 with the revoked wheel's code in the environment: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
