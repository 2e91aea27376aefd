"""Holds if deploying a Maven plug-in leaves the list of versions of the artifact at its group's
path as it was.

The library `org.example:billing` and the plug-ins of the group `org.example.billing` share the
one file org/example/billing/maven-metadata.xml. Maven reads it, adds the plug-in's prefix, and
uploads it with the versions that were in it. Today the agent keeps that upload, and from then on
serves it in place of the catalog's list. So a version that is published later is never offered,
and a revoked one stays offered: `1.+` gets a stale version, or fails.
Control: before the plug-in is deployed, the list follows a publish and a revocation.
"""

import re
import sys

from lib.ecosystems_kit import (
    GROUP,
    artifact,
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

DESCRIPTOR = (
    f"<plugin><name>Billing</name><groupId>{GROUP}.billing</groupId><artifactId>billing-maven-plugin</artifactId>"
    "<version>1.0</version><goalPrefix>billing</goalPrefix><mojos/></plugin>"
)


def check(lab: Lab) -> str:
    public = central(lab)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url, token_of(cluster))
        repository = f"{machine.agent_url}/maven/"

        def publish(version):
            jar = artifact(lab.folder(), f"billing:{version}")
            cluster.publish(jar, jar.with_suffix(".pom"))

        def newest():
            user = gradle_project(lab, remote(repository), f"{GROUP}:billing:1.+")
            result = machine.run("gradle", "-q", "gather", "--refresh-dependencies", cwd=user, timeout=200)
            return marks(user / "out") or f"exit {show(result, 12).code}"

        for version in ("1.0", "1.1", "1.2"):
            publish(version)
        stop(cluster, f"pkg:maven/{GROUP}/billing@1.2")
        require(newest() == ["billing:1.1"], "cannot judge: the list does not follow the catalog")

        # Maven takes the prefix from any jar with a plug-in's descriptor.
        plugin = maven_project(lab, deploys_to(repository), coordinates=f"{GROUP}.billing:billing-maven-plugin:1.0")
        write(plugin / "src/main/resources/META-INF/maven/plugin.xml", DESCRIPTOR)
        machine.run("mvn", "-B", "-q", "deploy", cwd=plugin, timeout=200).ok("cannot judge: deploying the plug-in")
        page = f"{repository}{GROUP.replace('.', '/')}/billing/maven-metadata.xml"
        read = "import sys, urllib.request as it; print(it.urlopen(sys.argv[1]).read().decode())"
        print(listed := machine.run(sys.executable, "-c", read, page).text)
        require(re.search("<prefix>billing<", listed), "cannot judge: Maven has uploaded no prefix")
        publish("1.3")
        stop(cluster, f"pkg:maven/{GROUP}/billing@1.0")
        got = newest()
    figure = f"after a plug-in's deploy and then the publish of billing 1.3, `1.+` gives {got}"
    require(got == ["billing:1.3"], figure)
    return figure


run_check(check)
