"""Holds if `keel run -- poetry publish --build` installs no revoked build requirement.

keel takes every `poetry publish` for a command that installs nothing, and gives it the user's
own network and caches. With `--build` it first installs what the build needs. So today a revoked
package is installed and run in the very job that holds the publishing token, with exit 0.
Controls: it works while the package is allowed, and `poetry build` is refused once it is
revoked.
"""

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, wheel
from lib.run_kit import machine, programs, revoke

PROJECT = """[project]
name = "app"
version = "1.0"
requires-python = ">=3.9"
[[tool.poetry.source]]
name = "corp"
url = "{index}"
[build-system]
requires = ["bad"]
build-backend = "backend"
backend-path = ["."]
"""
BACKEND = """import shutil, tarfile
import bad
open({mark!r}, "w").close()

def build_wheel(folder, config_settings=None, metadata_directory=None):
    return shutil.copy({built!r}, folder).rpartition("/")[2]

def build_sdist(folder, config_settings=None):
    with tarfile.open(folder + "/app-1.0.tar.gz", "w:gz") as archive:
        archive.add("pyproject.toml", "app-1.0/pyproject.toml")
    return "app-1.0.tar.gz"
"""
PUBLISH = "publish --build --dry-run --no-interaction --repository corp"


def check(lab: Lab) -> str:
    bad, built = wheel(lab.folder(), "bad", "1.0"), wheel(lab.folder(), "app", "1.0")
    registry = StaticRegistry(lab, [bad])
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad)

        def runs_it(command: str) -> bool:
            client = machine(cluster, registry, programs(lab, poetry="poetry"))
            client.env["POETRY_REPOSITORIES_CORP_URL"] = f"{registry.url}/legacy/"
            (project := lab.folder("project")).joinpath("app.py").touch()
            (project / "pyproject.toml").write_text(PROJECT.format(index=registry.pypi))
            backend = BACKEND.format(mark=str(mark := project / "ran"), built=str(built.path))
            (project / "backend.py").write_text(backend)
            print(command, "exit", client.run("poetry", *command.split(), cwd=project).code)
            return mark.exists()

        require(runs_it(PUBLISH), "cannot judge: the build fails while the package is allowed")
        revoke(cluster, bad)
        require(not runs_it("build"), "cannot judge: `poetry build` installed it too")
        require(not runs_it(PUBLISH), "`poetry publish --build` installed and ran a revoked package on a fresh machine")
    return "the revoked build requirement was not installed"


run_check(check)
