"""Holds if a Poetry from pipx, started by its name, refuses a revoked local wheel.

pipx, which is how Poetry's manual says to install it, puts `-E` into the first line of each
program. Python then ignores PYTHONPATH, and so keel's hook. The shim still lets it start, though
only that hook watches the local files that no lockfile names yet. So today `poetry install`
installs the revoked wheel, and exits 0. The matrix says "refused" for "A local file".
Control: the same Poetry without `-E` refuses it.
"""

import shutil

from lib.product import Cluster, Lab, require, run_check, wheel
from lib.run_kit import machine, revoke

PROJECT = """[tool.poetry]
package-mode = false
[tool.poetry.dependencies]
python = ">=3.9"
bad = {{ path = "{}" }}
[[tool.poetry.source]]
name = "corp"
url = "{}"
"""


def check(lab: Lab) -> str:
    bad = wheel(lab.folder(), "bad", "1.0")
    first, rest = (lab.checkout / ".venv/poetry/bin/poetry").read_text().split("\n", 1)
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad)

        def installs(option: str) -> bool:
            (poetry := lab.folder("bin") / "poetry").write_text(f"{first}{option}\n{rest}")
            poetry.chmod(0o755)
            shutil.copy(bad.path, project := lab.folder("project"))
            (project / "pyproject.toml").write_text(PROJECT.format(bad.path.name, lab.nowhere.pypi))
            client, venv = machine(cluster, lab.nowhere, poetry.parent), lab.venv()
            print(f"poetry{option}: exit", client.run("poetry", "install", cwd=project, venv=venv).code)
            return bad.installed_in(venv)

        require(installs(" -E"), "cannot judge: the allowed wheel did not install")
        revoke(cluster, bad)
        require(not installs(""), "cannot judge: it installs without -E too")
        require(not installs(" -E"), "a Poetry as pipx installs it installed a revoked wheel")
    return "the revoked wheel was not installed"


run_check(check)
