"""Holds if a fresh machine with a slow mirror gets no public namesake in place of its private
repository's artifact.

docs/intake.md: the agent compares another index with the catalog, and "refuses if they differ".
A Gradle build takes com.acme:billing:1.0 from the team's repository, which is up and is no
upstream. A stranger has the same coordinates on the public upstream. The agent waits only 2 s
for the proof of the upstreams' addresses. Today, if the mirror takes longer, it goes on as if
there were no upstreams, compares nothing, and serves the stranger's jar in the team's name: exit
0. The mirror is honest, and only answers each fetch 2.3 s late. The build may use the team's
jar, or be refused.
Controls: plain Gradle gets the team's jar, and behind a prompt mirror the stranger's is not
used.
"""

import time

from lib.ecosystems_kit import Served, artifact, gradle_project, jvm_machine, marks, remote, show
from lib.product import Cluster, Lab, Proxy, require, run_check


class Slow(Proxy):
    def answer(self, request):
        time.sleep(2.3 * request.target.startswith("/v1/fetch"))
        return super().answer(request)


def check(lab: Lab) -> str:
    public, team = Served(lab), Served(lab)
    artifact(team.folder, "com.acme:billing:1.0", mark="the team's")
    artifact(public.folder, "com.acme:billing:1.0", mark="a stranger's")
    with Cluster(lab, mirrors=1, max_age=90, arguments=["--upstream", f"maven={public.url}"]) as cluster:

        def used(mirror: str | None) -> list[str]:
            machine, project = jvm_machine(cluster, public.url), gradle_project(lab, remote(team.url), "com.acme:billing:1.0")
            machine.env |= {"KEEL_MIRRORS": mirror} if mirror else {}
            show((machine.run if mirror else machine.plain)("gradle", "--no-daemon", "gather", cwd=project), 2)
            return marks(project / "out")

        require(used(None) == ["the team's"], "cannot judge: plain Gradle got another jar")
        require("a stranger's" not in used(cluster.mirrors[0].url), "cannot judge: a prompt mirror gives the namesake too")
        found = used(Slow(lab, cluster.mirrors[0]).url)
    figure = f"behind a slow mirror the build used: {', '.join(found) or 'no'} jar"
    require("a stranger's" not in found, figure)
    return figure


run_check(check, setup=False)
