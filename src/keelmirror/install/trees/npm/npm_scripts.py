"""Having npm run the install scripts of a tree that keel has laid, and nothing else."""

import os
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from keelmirror.install.gated import GatedRunner

# The places to build, the project's own events, and the hidden lockfile to write between the two.
ORDER = "node_modules/.keel-scripts.json"
_FOR_PNPM = "npm_config_store_dir", "npm_config_package_import_method"  # npm would warn of them


class NpmScripts(NamedTuple):
    node: str
    npm: str  # the folder of its package
    project: str
    options: list[str]

    def run(self, runner: "GatedRunner") -> int:
        return self._follow(runner, f"{self.project}/{ORDER}")

    def run_preinstall(self, runner: "GatedRunner") -> int:
        return self._follow(runner, "")

    def _follow(self, runner: "GatedRunner", order: str) -> int:
        script = os.path.join(os.path.dirname(__file__), "npm_scripts.cjs")
        argv = [self.node, script, self.npm, order, "ci", *self.options]
        env = {name: it for name, it in runner.env.items() if name not in _FOR_PNPM}
        return runner.run(argv, self.project, env)
