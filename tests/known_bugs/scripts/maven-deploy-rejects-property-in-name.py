"""Holds if `mvn deploy` to the agent takes a module whose artifactId uses a property of its parent.

Scala projects name their modules `core_${scala.binary.version}`, with the property in the parent
POM. Maven warns, builds, and uploads to `core_2.13`, which other repositories accept. Today the
agent reads the uploaded POM alone, and answers 400: "'org.example/core_${scala}' is not a Maven
artifact's GROUP/NAME". Such a project cannot be published.
Control: the same module with its name written out is deployed.
"""

from lib.ecosystems_kit import GROUP, artifact, central, deploys_to, jvm_machine, maven_project, show, tag, token_of
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = central(lab)
    artifact(public.folder, "company:1", "<packaging>pom</packaging><properties><scala>2.13</scala></properties>")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url, token_of(cluster))
        more = tag("parent", "company:1", "<relativePath/>") + deploys_to(f"{machine.agent_url}/maven/")

        def deploy(name):
            return machine.run("mvn", "-B", "-q", "deploy", cwd=maven_project(lab, more, coordinates=f"{name}:1.0"))

        deploy("control_2.13").ok("cannot judge: the control")
        code = show(deploy("core_${scala}"), 10).code
        fetched = machine.keel("fetch", f"pkg:maven/{GROUP}/core_2.13@1.0", "--to", lab.folder()).code
    figure = f"the deploy exits {code}, and a fetch of core_2.13 exits {fetched}"
    require(code == fetched == 0, figure)
    return figure


run_check(check)
