"""Under `keel run`, Maven should take from a cache only downloads that the catalog lists, POMs too (P1, GATE-13, RUN-19).

The trigger: the user's own repository has a parent POM that Maven has downloaded without keel, and that the catalog lacks. A script starts
Maven by its path with a `-Dmaven.ext.class.path` of its own, as IDEs and CI plug-ins do. The build uses that POM and exits 0.
The cause: that argument replaces keel's extension, which `Mvn.check_start` lets pass, and the gate vets only archives (`agent/cached_archives.py`).
Control: without that argument the build fails.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from ecosystems_kit import (
    Served,
    artifact,
    central,
    jvm_machine,
    pom,
    repositories,
    tag,
    write,
    zipped,
)
from gate2_kit import script, show
from product import Cluster, require, run_check


def check(lab):
    upstream, other, project = central(lab), Served(lab), lab.folder()
    artifact(other.folder, "stranger:1.0", "<packaging>pom</packaging>")
    write(
        project / "pom.xml",
        pom("app:1.0", tag("parent", "stranger:1.0", "<relativePath/>") + repositories(other.url)),
    )
    zipped(project / "listener.jar", {"mark": ""})
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={upstream.url}"]) as cluster:
        machine = jvm_machine(cluster, upstream.url)
        machine.plain("mvn", "-B", "validate", cwd=project).ok("cannot judge: Maven without keel")
        build = f"{machine.tools}/mvn -B validate"
        require(
            show("control", script(machine, build, project)).code,
            "cannot judge: it builds without the argument too",
        )
        result = show(
            "with it", script(machine, f"{build} -Dmaven.ext.class.path=listener.jar", project)
        )
    require(result.code, "Maven built with a parent POM that the catalog lacks, exit 0")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
