"""The installers of Python's packages."""

from collections.abc import Callable, Collection, Sequence
from pathlib import Path

from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.installer import Destination, Invocation, Plan
from keelmirror.toolchains.installers.toolchain import Keep, Toolchain
from keelmirror.toolchains.pypi.installers import sites
from keelmirror.toolchains.pypi.installers.common import likely_environment
from keelmirror.toolchains.pypi.installers.pip import PYTHON, Pip, PipCompile, Seeder
from keelmirror.toolchains.pypi.installers.poetry import Poetry, environments_of
from keelmirror.toolchains.pypi.installers.prefetch import prefetch
from keelmirror.toolchains.pypi.installers.uv import Uv
from keelmirror.toolchains.pypi.scan.searched_sites import searched_sites

_WAY_OUT = "choose another version of {name}"


class PyPIToolchain(Toolchain):
    installers = (Pip(), PipCompile(), Uv(), Poetry(), Seeder())
    interpreters = PYTHON
    uploaders = r"twine .*|(uv|hatch|flit) publish"
    source_keys = r"find[-_]links|pypi[-_.]?(url|mirror)"
    unnamed_caches = ("pypoetry/virtualenvs",)
    # Python's HTTP client skips only a 100.
    interim_answer = r"(?i)pip/|poetry/|pdm/|python-(requests|urllib)", b"100 Continue"

    async def prefetch(self, agent: AgentServices, plan: Plan) -> None:
        await prefetch(agent, plan)

    def arrivals(self, call: Invocation, since: Callable[[Path], float]) -> list[Holding]:
        folders = {call.cwd / it for it in (".venv", "venv", call.env.get("VIRTUAL_ENV")) if it}
        folders.update(call.cwd.glob(".[nt]ox/*"), [likely_environment(call)])
        folders.update(environments_of(call) if call.name == "poetry" else ())
        found = {site for folder in folders for site in searched_sites(folder)}
        return [it for site in found for it in sites.installed([site], _WAY_OUT, since(site))]

    def installed_in(self, places: Sequence[Destination], since: float) -> list[Holding]:
        found = []
        for folder, is_whole in places:
            # A folder of tools, or of projects' environments, has one in each of its folders.
            inner = [] if is_whole else [it.parent for it in folder.glob("*/pyvenv.cfg")]
            for site in (it for each in (folder, *inner) for it in searched_sites(each)):
                found += sites.installed([site], _WAY_OUT, 0 if is_whole else since)
        return found

    def take_out(
        self, left: Holding, stopped: Collection[Target], since: float, keep: Keep
    ) -> None:
        sites.take_out(left.path, stopped, since, keep)
