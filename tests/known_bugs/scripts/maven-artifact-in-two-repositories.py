"""Holds if an artifact whose versions lie in two upstreams installs from both.

The team's repository has a patched build, parser 1.0-team1, of a public library, as docs/check.md itself advises.
Both repositories are upstreams, and the project names both. Today the whole artifact belongs to the first named
upstream that has any of it, so every public version of parser is "not found", for everybody. A library's snapshots
in one repository and its releases in another fail in the same way. docs/maven.md admits it, and offers no way out
but to merge the repositories. The brief says that only freshness failures may cause refusals.
Control: plain Gradle gets both versions.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from ecosystems_kit import GROUP, Served, artifact, gradle_project, jvm_machine, marks, remote, show
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, team = Served(lab), Served(lab)
    artifact(public.folder, "parser:1.1")
    artifact(team.folder, "parser:1.0-team1")

    def missing(run):
        for version in ("1.0-team1", "1.1"):
            project = gradle_project(
                lab, f"{remote(public.url)}\n{remote(team.url)}", f"{GROUP}:parser:{version}"
            )
            result = run("gradle", "gather", cwd=project)
            if marks(project / "out") != [f"parser:{version}"]:
                show(result, 14)
                yield version

    options = ["--upstream", f"maven={public.url}", "--upstream", f"maven:team={team.url}"]
    with Cluster(lab, mirrors=1, arguments=options) as cluster:
        machine = jvm_machine(cluster, public.url)
        require(not list(missing(machine.plain)), "cannot judge: plain Gradle lacks one")
        refused = list(missing(machine.run))
    figure = f"{len(refused)} of 2 valid versions do not install {refused}"
    require(not refused, figure)
    return figure


run_check(check)
