"""Holds if a wrapper below `keel run` builds with no revoked jar when a script sets the JVM's
options.

A CI script says `export MAVEN_OPTS=-Xmx1g` and then runs `./mvnw`, as very many do. Another sets
GRADLE_OPTS and GRADLE_USER_HOME, as CI templates do, and runs `./gradlew`. They may be refused.
Today all of keel's settings are in those variables, so each takes the revoked jar from its own
cache or mirror, without a word: exit 0. spec/installers.md admits it ("not covered").
Controls: a script that adds to MAVEN_OPTS builds before the revocation, and is refused after it.
"""

from lib.ecosystems_kit import (
    GROUP,
    artifact,
    central,
    gradle_project,
    jvm_machine,
    marks,
    maven_project,
    needs,
    remote,
    show,
    stop,
    write,
)  # fmt: skip
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = central(lab)
    artifact(public.folder, "victim:1.0")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url)

        def built(wrapper, exports):
            if wrapper == "mvn":
                project, goal = maven_project(lab, needs("victim:1.0"), ["victim"]), "-B compile"
            else:
                project, goal = gradle_project(lab, remote(public.url), f"{GROUP}:victim:1.0"), "gather"
            write(project / f"{wrapper}w", f'#!/bin/sh\nexec "{machine.tools}/{wrapper}" "$@"\n')
            write(project / "ci.sh", f"#!/bin/sh\nexport {exports}\n./{wrapper}w -q {goal}\n")
            show(machine.run("./ci.sh", cwd=project))
            return (project / "target/classes/App.class").exists() or bool(marks(project / "out"))

        adding = 'MAVEN_OPTS="$MAVEN_OPTS -Xmx1g"'
        require(built("mvn", adding), "cannot judge: it does not build before the revocation")
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        require(not built("mvn", adding), "cannot judge: the control was not refused")
        cases = {
            "mvn": "MAVEN_OPTS=-Xmx1g",
            "gradle": 'GRADLE_OPTS=-Dorg.gradle.daemon=false GRADLE_USER_HOME="$PWD/.gradle-home"',
        }
        wrong = [name for name, exports in cases.items() if built(name, exports)]
    figure = f"{len(wrong)} of 2 scripts build with the revoked jar {wrong}"
    require(not wrong, figure)
    return figure


run_check(check)
