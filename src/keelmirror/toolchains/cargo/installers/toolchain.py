"""The installer of crates."""

from keelmirror.toolchains.cargo.installers.cargo import CargoCli
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.installer import Plan
from keelmirror.toolchains.installers.toolchain import Toolchain


class CargoToolchain(Toolchain):
    installers = (CargoCli(),)

    async def prefetch(self, agent: AgentServices, plan: Plan) -> None:
        from keelmirror.toolchains.cargo.installers.prefetch import CargoPlan, prefetch

        if isinstance(plan, CargoPlan):
            await prefetch(agent, plan)
