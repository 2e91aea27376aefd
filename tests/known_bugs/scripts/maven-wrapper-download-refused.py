"""Holds if `keel run -- ./mvnw` can download Maven itself from the company's repository, which is
the upstream.

docs/maven.md leads with `keel run -- ./mvnw verify`. On a fresh machine that script first
fetches its `distributionUrl` with curl or wget, and companies point that at their own
repository. The zip is an ordinary artifact there, org.apache.maven:apache-maven with the
classifier `bin`. Today, on any host but Central's, the agent takes a `.zip` for Maven's only
from a client that calls itself Maven or Gradle. So the download fails, and no build starts.
Controls: the script works without keel, and `keel fetch` gets that very file from upstream.
"""

from lib.ecosystems_kit import Served, artifact, jvm_machine, show, write, zipped
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    company = Served(lab)
    release = artifact(company.folder, "org.apache.maven:apache-maven:3.9.9", "<packaging>pom</packaging>")
    archive = zipped(release.with_name("apache-maven-3.9.9-bin.zip"), {"apache-maven-3.9.9/bin/mvn": "#!/bin/sh\n"})
    url = f"{company.url}/{archive.relative_to(company.folder)}"

    def downloads(run):
        project = write(lab.folder() / "mvnw", f"#!/bin/sh\ncurl -sS -f -L -o maven.zip {url}\n").parent
        code = show(run("./mvnw", "verify", cwd=project)).code
        return code == 0 and (project / "maven.zip").read_bytes() == archive.read_bytes()

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={company.url}"]) as cluster:
        machine = jvm_machine(cluster, company.url)
        require(downloads(machine.plain), "cannot judge: it fails without keel")
        purl = f"pkg:maven/org.apache.maven/apache-maven@3.9.9?file_name={archive.name}"
        machine.keel("fetch", purl, "--to", lab.folder()).ok("cannot judge: a fetch")
        worked = downloads(machine.run)
    figure = f"the wrapper gets Maven from the upstream repository: {worked}"
    require(worked, figure)
    return figure


run_check(check)
