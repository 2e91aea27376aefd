"""Holds if `keel run -- mvn` builds a project whose pom.xml declares an entity for one letter of a
person's name.

That is the old way to make such a POM valid XML, and Maven takes it. keel reads `&oslash;` where
it is NOT declared. Today the declaration makes it refuse the whole build, though nothing is
stopped. The manual does not admit it.
Controls: plain Maven builds it, and keel builds the same POM without the declaration.
"""

import os

from lib.ecosystems_kit import artifact, central, jvm_machine, maven_project, needs, show, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    artifact((public := central(lab)).folder, "library:1.0")
    people = "<developers><developer><name>S&oslash;ren Example</name></developer></developers>"
    project = maven_project(lab, needs("library:1.0") + people, ["library"])
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine, build = jvm_machine(cluster, public.url), ("mvn", "-B", "-q", "compile")
        machine.run(*build, cwd=project).ok("cannot judge: without the declaration")
        write(pom := project / "pom.xml", '<!DOCTYPE project [\n<!ENTITY oslash "&#248;">\n]>\n' + pom.read_text())
        machine.plain(*build, cwd=project).ok("cannot judge: plain Maven")
        code = show(machine.run(*build, cwd=project)).code
    figure = f"the build of a POM that declares one entity exits {code}"
    require(code == 0, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
