"""Holds if a build that takes an artifact from its own private repository never gets a public
namesake.

A Gradle build ties the group com.acme to the team's repository (`exclusiveContent`), and asks
for `billing:1.+`. That repository has 1.0, and is no upstream. A stranger has put billing 1.99
on the public upstream. Without keel the build gets the team's 1.0. docs/intake.md says that the
agent compares another index's listing with the catalog's, and refuses if they differ. So it may
build with 1.0, or be refused. Today the agent lists the public versions in the private
repository's name, takes that repository's 404 for "cannot be reached", and serves the stranger's
jar: exit 0. It also does so for the pinned version 1.0 whenever the private repository answers
503.
Control: plain Gradle gets the team's jar.
"""

from lib.ecosystems_kit import Served, artifact, gradle_project, jvm_machine, marks, remote, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, team = Served(lab), Served(lab)
    artifact(team.folder, "com.acme:billing:1.0", mark="the team's")
    artifact(public.folder, "com.acme:billing:1.99", mark="a stranger's")
    artifact(team.folder, "com.acme:ledger:1.0", mark="the team's")
    artifact(public.folder, "com.acme:ledger:1.0", mark="a stranger's")
    only = f"forRepository {{ {remote(team.url)} }}; filter {{ includeGroup 'com.acme' }}"
    sources = f"{remote(public.url)}\nexclusiveContent {{ {only} }}"
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine, wrong = jvm_machine(cluster, public.url), []
        project = gradle_project(lab, sources, "com.acme:billing:1.+")
        machine.plain("gradle", "--no-daemon", "gather", cwd=project).ok("cannot judge: plain Gradle")
        require(marks(project / "out") == ["the team's"], "cannot judge: plain Gradle got another jar")
        for case, wanted, status in (("a range", "billing:1.+", 0), ("a 503", "ledger:1.0", 503)):
            project, team.status = gradle_project(lab, sources, f"com.acme:{wanted}"), status
            show(machine.run("gradle", "gather", cwd=project))
            wrong += [case] * ("a stranger's" in marks(project / "out"))
    figure = f"{len(wrong)} of 2 builds got a stranger's jar in place of their private repository's {wrong}"
    require(not wrong, figure)
    return figure


run_check(check)
