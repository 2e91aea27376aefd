"""Holds if a Maven build whose active profile chooses a good version is not refused for the default
one.

The POM sets a library's version to 1.0 for old JDKs, and a profile that this JDK turns on sets
it to 2.0. Then 1.0 is revoked. Maven would neither read nor download any file of 1.0. Today
keel's own reading of the POM knows only the profiles that are active by default, and refuses the
build, also with `-P`. The manual does not admit it; the brief says that only freshness failures
may cause refusals.
Controls: it builds before the revocation, and with that profile turned off it is refused after
it.
"""

from lib.ecosystems_kit import GROUP, artifact, central, jvm_machine, maven_project, needs, show, stop, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = central(lab)
    for version in ("1.0", "2.0"):
        artifact(public.folder, f"victim:{version}")
    profile = "<id>new</id><activation><jdk>[11,)</jdk></activation><properties><wanted>2.0</wanted></properties>"
    more = needs("victim:${wanted}") + f"<profiles><profile>{profile}</profile></profiles>"
    project = maven_project(lab, more, ["victim"])
    text = (project / "pom.xml").read_text()
    write(project / "pom.xml", text.replace("<properties>", "<properties><wanted>1.0</wanted>", 1))
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine, build = jvm_machine(cluster, public.url), ("mvn", "-B", "-q", "compile")
        machine.run(*build, cwd=project).ok("cannot judge: a build before the revocation")
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        require(machine.run(*build, "-P!new", cwd=project).code, "cannot judge: the revoked version builds")
        code = show(machine.run(*build, "-Pnew", cwd=project)).code
    figure = f"a build that uses only victim 2.0 exits {code} once 1.0 is revoked"
    require(code == 0, figure)
    return figure


run_check(check)
