"""Holds if `keel run -- mvn deploy` uploads to the team's own repository, as it does without keel.

In one project that host is also a source of packages, as a Nexus or an Artifactory nearly always
is. docs/maven.md admits that refusal, and advises running without `keel run`, which builds the
release with no check at all. In the other, the host is no source, and `distributionManagement`
is in a parent POM from the registry. spec/installers.md says that a host which Maven only
deploys to is passed on. Today both are refused.
Control: with `distributionManagement` in the project's own POM, the upload to that other host
arrives.
"""

from lib.ecosystems_kit import Served, artifact, central, deploys_to, jvm_machine, maven_project, show, tag
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, releases = central(lab), Served(lab)
    artifact(public.folder, "company:1", "<packaging>pom</packaging>" + deploys_to(releases.url))
    cases = {
        "control": (releases, deploys_to(releases.url)),
        "parent": (releases, tag("parent", "company:1", "<relativePath/>")),
        "source": (public, deploys_to(public.url)),
    }
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine, refused = jvm_machine(cluster, public.url), []
        for name, (host, more) in cases.items():
            project = maven_project(lab, more, coordinates=f"{name}:1.0")
            result = show(machine.run("mvn", "-B", "-q", "deploy", cwd=project), 8)
            refused += [name] * bool(result.code or not any(f"{name}-1.0.jar" in it for it in host.uploaded))
            require("control" not in refused, "cannot judge: the control was not deployed")
    figure = f"{len(refused)} of 2 deploys are refused {refused}"
    require(not refused, figure)
    return figure


run_check(check)
