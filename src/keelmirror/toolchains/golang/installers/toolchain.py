"""The installer of Go modules."""

from keelmirror.toolchains.golang.installers.go import Go
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.installer import Plan
from keelmirror.toolchains.installers.toolchain import Toolchain


class GoToolchain(Toolchain):
    installers = (Go(),)
    other_caches = {"GOCACHE": "go-build"}

    async def prefetch(self, agent: AgentServices, plan: Plan) -> None:
        from keelmirror.toolchains.golang.installers.prefetch import prefetch

        await prefetch(agent, plan)
