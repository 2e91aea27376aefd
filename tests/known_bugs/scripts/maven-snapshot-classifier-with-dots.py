"""Holds if a snapshot's file whose classifier has dots can be used once `mvn deploy` has put it
into keel.

Eclipse's platforms are classifiers such as `gtk.linux.x86_64`. Maven uploads metadata that says
where the classifier ends. Today the agent drops that, and guesses from the file's name:
classifier `gtk`, extension `linux.x86_64.jar`. So the deploy exits 0, and no Maven build ever
finds the file.
Controls: the same deploy and build work with a plain repository, and with keel for the
classifier `linux-x86_64`.
"""

import os
from pathlib import Path

from lib.ecosystems_kit import (
    Served,
    central,
    deploys_to,
    jvm_machine,
    maven_project,
    repositories,
    tag,
    token_of,
    write,
)  # fmt: skip
from lib.product import Cluster, Lab, require, run_check

DOTTED, USUAL = "gtk.linux.x86_64", "linux-x86_64"


def check(lab: Lab) -> str:
    public, plain = central(lab), Served(lab)

    def library(url: str) -> Path:
        project = maven_project(lab, deploys_to(url), coordinates="widgets:1.0-SNAPSHOT")
        write(project / "src/main/java/lib/widgets.java", "package lib; public class widgets {}")
        runs = "".join(
            f"<execution><id>{it}</id><goals><goal>jar</goal></goals>"
            f"<configuration><classifier>{it}</classifier></configuration></execution>"
            for it in (DOTTED, USUAL)
        )
        plugin = f"<plugin><artifactId>maven-jar-plugin</artifactId><executions>{runs}</executions></plugin>"
        text = (project / "pom.xml").read_text()
        write(project / "pom.xml", text.replace("</build>", f"<plugins>{plugin}</plugins></build>"))
        return project

    def user(url: str, classifier: str) -> Path:
        needed = tag("dependency", "widgets:1.0-SNAPSHOT", f"<classifier>{classifier}</classifier>")
        return maven_project(lab, f"{repositories(url)}<dependencies>{needed}</dependencies>", ["widgets"])

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        author, other = jvm_machine(cluster, public.url, token_of(cluster)), jvm_machine(cluster, public.url)
        deploy, build = ("mvn", "-B", "-q", "deploy"), ("mvn", "-B", "-q", "compile")
        author.plain(*deploy, cwd=library(plain.url)).ok("cannot judge: a deploy to a plain repository")
        other.plain(*build, cwd=user(plain.url, DOTTED)).ok("cannot judge: a build from a plain repository")
        author.run(*deploy, cwd=library(f"{author.agent_url}/maven/")).ok("cannot judge: the deploy to keel")
        url = f"{other.agent_url}/maven/"
        other.run(*build, cwd=user(url, USUAL)).ok("cannot judge: a classifier without dots")
        result = other.run(*build, cwd=user(url, DOTTED))
        print(*[it[:300] for it in result.text.splitlines() if "widgets" in it][:3], sep="\n")
    figure = f"the deploy exits 0, and a build that needs the classifier {DOTTED} exits {result.code}"
    require(result.code == 0, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
