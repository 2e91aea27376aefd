"""Holds if a fixed build of a snapshot can be deployed once its bad build is revoked.

docs/maven.md: "stopping `1.5-SNAPSHOT` stops all its builds so far". So the team revokes the
snapshot, fixes the code and runs `mvn deploy` again. Maven first reads the snapshot's
maven-metadata.xml for the next build number. Today the agent answers that with 403 while no
build is allowed, so the deploy fails, now and for good, and everything that depends on
1.5-SNAPSHOT stays broken. Revoking the only build by its timestamp does the same.
Controls: the first deploy works, and the revoked snapshot is refused.
"""

from lib.ecosystems_kit import (
    GROUP,
    central,
    deploys_to,
    gradle_project,
    jvm_machine,
    marks,
    maven_project,
    remote,
    show,
    stop,
    token_of,
    write,
)  # fmt: skip
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = central(lab)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url, token_of(cluster))
        url = f"{machine.agent_url}/maven/"
        project = maven_project(lab, deploys_to(url), coordinates="billing:1.5-SNAPSHOT")

        def deploy(mark):
            write(project / "src/main/resources/mark", mark)
            return machine.run("mvn", "-B", "-q", "deploy", cwd=project)

        def consumed():
            user = gradle_project(lab, remote(url), f"{GROUP}:billing:1.5-SNAPSHOT")
            machine.run("gradle", "gather", "--refresh-dependencies", cwd=user)
            return marks(user / "out")

        deploy("bad").ok("cannot judge: the first deploy")
        require(consumed() == ["bad"], "cannot judge: the first build does not install")
        stop(cluster, f"{GROUP}:billing:1.5-SNAPSHOT")
        require(consumed() == [], "cannot judge: the revoked build installs")
        code, got = show(deploy("fixed"), 10).code, consumed()
    figure = f"`mvn deploy` of the fix exits {code}, and a build that depends on the snapshot gets {got}"
    require(code == 0 and got == ["fixed"], figure)
    return figure


run_check(check)
