"""The installers of Maven artifacts."""

from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.installer import Plan
from keelmirror.toolchains.installers.toolchain import Toolchain
from keelmirror.toolchains.maven.installers.gradle import Gradle
from keelmirror.toolchains.maven.installers.jvm import JvmPlan
from keelmirror.toolchains.maven.installers.mvn import Mvn


class MavenToolchain(Toolchain):
    installers = (Mvn(), Gradle())
    plain_not_found = "Apache-Maven"
    unreported_sources = "Gradle/"  # an init script hears of no script's own repositories
    interim_answer = r"Apache-Maven/|Gradle/", b"102 Processing"

    async def prefetch(self, agent: AgentServices, plan: Plan) -> None:
        from keelmirror.toolchains.maven.installers.graph import prefetch

        if isinstance(plan, JvmPlan):
            await prefetch(agent, plan.wanted)
