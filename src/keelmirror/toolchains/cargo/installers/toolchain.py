"""The installer of crates."""

from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.cargo.installers.cargo import CargoCli
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.installer import Plan
from keelmirror.toolchains.installers.toolchain import Toolchain


class CargoToolchain(Toolchain):
    installers = (CargoCli(),)

    def usual_file_at(self, path: str) -> Target | None:
        if not path.endswith((".crate", "/download")):
            return None
        from keelmirror.ecosystems.cargo.names import file_of, release_named, release_of

        *folders, name = path.split("/")
        if name != "download":
            release = release_named(name.removesuffix(".crate"))
        else:
            release = release_of(*folders[-2:]) if len(folders) > 2 else None
        return release and file_of(release)

    async def prefetch(self, agent: AgentServices, plan: Plan) -> None:
        from keelmirror.toolchains.cargo.installers.prefetch import CargoPlan, prefetch

        if isinstance(plan, CargoPlan):
            await prefetch(agent, plan)
