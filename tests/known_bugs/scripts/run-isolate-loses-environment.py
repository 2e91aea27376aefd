"""Holds if what `keel run --isolate -- poetry install` reports as installed is there afterwards.

`--isolate` lays a file system in memory over ~/.cache, and spares Poetry's environments and the
browsers of Playwright only if their folders exist already. On a machine's first use they do not.
So today the command exits 0, and all that it installed is gone. docs/installers.md says that
those caches "stay where they are".
Control: without `--isolate`, both are there afterwards.
"""

from lib.product import Cluster, Lab, require, run_check, wheel
from lib.run_kit import machine, programs

PROJECT = """[project]
name = "app"
version = "1"
requires-python = ">=3.9"
dependencies = ["good"]
[tool.poetry]
package-mode = false
[[tool.poetry.source]]
name = "corp"
url = "{}"
"""
SCRIPT = 'poetry install && mkdir -p "$PLAYWRIGHT_BROWSERS_PATH" && touch "$PLAYWRIGHT_BROWSERS_PATH/browser"'


def check(lab: Lab) -> str:
    require(lab.sh("unshare", "-Urnm", "true").code == 0, "cannot judge: no user namespaces here")
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(wheel(lab.folder(), "good", "1.0"))

        def missing(*options: str) -> list[str]:
            client = machine(cluster, lab.nowhere, programs(lab, poetry="poetry"))
            (client.home / ".cache").mkdir(exist_ok=True)
            (project := lab.folder()).joinpath("pyproject.toml").write_text(PROJECT.format(lab.nowhere.pypi))
            client.keel("run", *options, "--", "sh", "-c", SCRIPT, cwd=project).ok("cannot judge: the install")
            used = client.run("poetry", "run", "python", "-c", "import good", cwd=project)
            kept = client.run("sh", "-c", 'test -e "$PLAYWRIGHT_BROWSERS_PATH/browser"')
            return [name for name, it in (("Poetry's environment", used), ("the browser", kept)) if it.code]

        require(not missing(), "cannot judge: they are missing without --isolate too")
        gone = missing("--isolate")
    figure = f"after exit 0 under --isolate, {len(gone)} of 2 installs are gone {gone}"
    require(not gone, figure)
    return figure


run_check(check)
