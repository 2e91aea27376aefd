"""Holds if a Maven build gets no other artifact's jar under the name that it asked for.

A library's POM names a vendor's repository, and needs `com.vendor.parser:parser:1.0` from it.
The catalog does not have that, but has the unrelated `parser:parser:1.0`, as Maven Central has
both `org.jdom:jdom` and `jdom:jdom`. No setting on the machine names that repository, so the
agent guesses where its address ends. Today it takes `com/vendor/` for a part of the address.
While the vendor's repository answers 503 it serves the other jar: exit 0. It may fail or refuse.
Control: without keel the build gets the vendor's jar.
"""

from lib.ecosystems_kit import Served, artifact, central, jvm_machine, marks, maven_project, needs, repositories, show
from lib.product import Cluster, Lab, require, run_check

WANTED, OTHER = "com.vendor.parser:parser:1.0", "parser:parser:1.0"


def check(lab: Lab) -> str:
    public, vendor = central(lab), Served(lab)
    artifact(vendor.folder, WANTED)
    artifact(public.folder, OTHER)
    artifact(public.folder, "library:1.0", needs(WANTED) + repositories(vendor.url))
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:

        def build(machine, run, dependency):
            project = maven_project(lab, needs(dependency), ["parser"])
            code = show(run("mvn", "-B", "-q", "compile", cwd=project, timeout=200)).code
            folders = [it for top in (machine.home, machine.keel_home) for it in top.rglob("com/vendor/parser/parser/1.0")]
            return code, [mark for it in folders for mark in marks(it)]

        without, somebody, before, machine = (jvm_machine(cluster, public.url) for _ in range(4))
        require(build(without, without.plain, "library:1.0") == (0, [WANTED]), "cannot judge: the build without keel")
        require(build(somebody, somebody.run, OTHER)[0] == 0, "cannot judge: another team's build, which admits the other")
        require(OTHER not in build(before, before.run, "library:1.0")[1], "the other jar is served while the vendor is well")
        vendor.status = 503
        code, jars = build(machine, machine.run, "library:1.0")
    figure = f"the build exits {code}, and its jar of {WANTED} is that of {jars}"
    require(OTHER not in jars, figure)
    return figure


run_check(check)
