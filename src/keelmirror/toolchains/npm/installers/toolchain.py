"""The installers of npm's packages."""

import os
import re
from collections.abc import Callable, Collection, Sequence
from pathlib import Path

from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.installer import Destination, Invocation, Plan
from keelmirror.toolchains.installers.toolchain import Keep, Toolchain
from keelmirror.toolchains.npm.installers import trees
from keelmirror.toolchains.npm.installers.bun import Bun
from keelmirror.toolchains.npm.installers.certificates import MORE_CAS
from keelmirror.toolchains.npm.installers.npm import NpmCli
from keelmirror.toolchains.npm.installers.pnpm import Pnpm
from keelmirror.toolchains.npm.installers.prefetch import prefetch
from keelmirror.toolchains.npm.installers.yarn import Yarn
from keelmirror.toolchains.npm.scan.project import NpmProject
from keelmirror.toolchains.npm.scan.records import NOTES

_USUAL_PATH = re.compile(
    r"(?:/[^/@]+)*/(?P<name>(?:@[^/]+/)?(?P<stem>[^/@]+))/-/"
    r"(?P<file>(?P=stem)-(?P<version>[^/]+)\.tgz)"
)


class NpmToolchain(Toolchain):
    installers = (NpmCli(), Pnpm(), Yarn(), Bun())
    interpreters = r"node(js)?"
    uploaders = r"(npm|pn|yarn|bun)\S* publish|yarn\S* npm"
    ca_variables = (MORE_CAS,)
    other_caches = {
        "COREPACK_HOME": "node/corepack",
        "CYPRESS_CACHE_FOLDER": "Cypress",
        "electron_config_cache": "electron",
        "npm_package_config_node_gyp_devdir": "node-gyp",
    }
    interim_answer = r"npm/|pnpm/|yarn/|got ", b"102 Processing"  # Node's undici refuses a 100

    async def prefetch(self, agent: AgentServices, plan: Plan) -> None:
        await prefetch(agent, plan)

    def usual_file_at(self, path: str) -> Target | None:
        if path.endswith(".tgz") and (found := _USUAL_PATH.fullmatch(path)):
            return Target("npm", found["name"], found["version"], found["file"])
        return None

    def arrivals(self, call: Invocation, since: Callable[[Path], float]) -> list[Holding]:
        project = NpmProject(call.cwd)
        for folder in (project.package, project.root):
            time = since(folder / trees.MODULES)
            for path in (folder / it for it in (trees.MODULES, *trees.PNP_MAPS)):
                if os.path.exists(path) and path.stat().st_ctime >= time:
                    return trees.installed(project.members, time)
        return []

    def installed_in(self, places: Sequence[Destination], since: float) -> list[Holding]:
        whole = trees.in_folders(it.folder for it in places if it.is_whole)
        return whole + trees.in_folders((it.folder for it in places if not it.is_whole), since)

    def take_out(
        self, left: Holding, stopped: Collection[Target], since: float, keep: Keep
    ) -> None:
        if left.path.name == trees.MODULES or any((left.path / it).is_file() for it in NOTES):
            trees.take_out(left.path, stopped, since, keep)
