"""Holds if Maven gets no public namesake after the agent has refused it in the name of the team's
repository.

docs/intake.md: the agent compares another index with the catalog, and "refuses if they differ".
A project takes com.acme:billing:1.0 from the team's repository, which is up and is no upstream.
A stranger has the same coordinates on the public upstream. The agent sees that the bytes differ,
and answers 403. Maven then asks its next repository, Central, and today the agent serves the
stranger's jar there: exit 0, and no word. So keel itself causes a dependency confusion that
plain Maven does not have. The build may use the team's jar, or be refused. Control: plain Maven
gets the team's jar.
"""

import zipfile

from lib.ecosystems_kit import Served, artifact, central, jvm_machine, maven_project, needs, repositories, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, team = central(lab), Served(lab)
    artifact(team.folder, "com.acme:billing:1.0", mark="the team's")
    artifact(public.folder, "com.acme:billing:1.0", mark="a stranger's")
    with Cluster(lab, mirrors=1, max_age=90, arguments=["--upstream", f"maven={public.url}"]) as cluster:

        def used(keel: bool) -> list[str]:
            machine = jvm_machine(cluster, public.url)
            project = maven_project(lab, repositories(team.url) + needs("com.acme:billing:1.0"), ["billing"])
            result = show((machine.run if keel else machine.plain)("mvn", "-B", "compile", cwd=project), 3)
            print(*(it for it in result.text.splitlines() if "billing" in it), sep="\n")
            jars = [it for top in (machine.home, machine.keel_home) for it in top.rglob("billing-1.0.jar")]
            return [zipfile.ZipFile(it).read("mark").decode() for it in jars if result.code == 0]

        require(used(keel=False) == ["the team's"], "cannot judge: plain Maven got another jar")
        team.asked.clear()
        marks = used(keel=True)
        print("the team's repository was asked for", [it.rpartition("/")[2] for it in team.asked if "billing" in it])
    figure = f"under keel the build used: {', '.join(marks) or 'no'} jar"
    require("a stranger's" not in marks, figure)
    return figure


run_check(check, setup=False)
