"""Holds if `keel run -- ./mvnw` builds with no revoked Maven from the wrapper's cache of downloads
(P3, RUN-2).

Maven itself is an artifact, org.apache.maven:apache-maven, and a wrapper keeps what it has
downloaded in ~/.m2/wrapper/dists. That version is revoked. Today a fresh checkout is built by
it, with exit 0 and no word, though its JVM waits at keel's checkpoint. docs/maven.md admits it.
A revoked Yarn or pnpm in Corepack's cache is refused. The wrapper here is a short script with
the real one's files and folders, and the distribution is the checkout's own Maven.
Controls: it builds before the revocation, and afterwards `keel fetch` refuses that file.
"""

import shutil
from pathlib import Path

from lib.ecosystems_kit import artifact, central, jvm_machine, maven_project, show, stop, write
from lib.product import REVOKED, Cluster, Lab, require, run_check

WRAPPER = """#!/bin/sh
url=$(sed -n 's/^distributionUrl=//p' .mvn/wrapper/maven-wrapper.properties)
name=$(basename "$url" -bin.zip)
home="${MAVEN_USER_HOME:-$HOME/.m2}/wrapper/dists/$name/$(echo "$url" | cksum | cut -d' ' -f1)"
if [ ! -d "$home" ]; then
    set -e
    work=$(mktemp -d)
    curl -sS -f -o "$work/maven.zip" "$url"
    unzip -q "$work/maven.zip" -d "$work"
    mkdir -p "$(dirname "$home")"
    mv "$work/$name" "$home"
fi
exec "$home/bin/mvn" "$@"
"""


def check(lab: Lab) -> str:
    tools = lab.checkout / ".venv/mvn/env"
    core = next(tools.rglob("lib/maven-core-*.jar"))
    version, company = core.stem.rpartition("-")[2], central(lab)
    release = artifact(company.folder, f"org.apache.maven:apache-maven:{version}", "<packaging>pom</packaging>")
    shutil.copytree(core.parents[1], (packed := lab.folder()) / f"apache-maven-{version}")
    archive = Path(shutil.make_archive(f"{release.with_suffix('')}-bin", "zip", packed))
    purl = f"pkg:maven/org.apache.maven/apache-maven@{version}"

    def checkout() -> Path:
        write((project := maven_project(lab, "")) / "mvnw", WRAPPER)
        url = f"{company.url}/{archive.relative_to(company.folder)}"
        write(project / ".mvn/wrapper/maven-wrapper.properties", f"distributionUrl={url}\n")
        return project

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={company.url}"]) as cluster:
        machine = jvm_machine(cluster, company.url)
        machine.env["JAVA_HOME"] = str(next(tools.rglob("lib/jvm/bin/java")).parents[1])
        fetch = ["fetch", f"{purl}?file_name={archive.name}", "--to"]
        machine.keel(*fetch, lab.folder()).ok("cannot judge: a fetch of Maven")
        machine.plain("./mvnw", "--version", cwd=checkout()).ok("cannot judge: the wrapper's download")
        machine.run("./mvnw", "-B", "-q", "compile", cwd=checkout()).ok("cannot judge: before the revocation")
        stop(cluster, purl)
        machine.keel(*fetch, lab.folder()).expect(REVOKED, "cannot judge: a fetch of the revoked Maven")
        result = show(machine.run("./mvnw", "-B", "-q", "compile", cwd=(project := checkout())))
    built = (project / "target/classes/App.class").exists()
    figure = f"the wrapper exits {result.code}; the revoked Maven has built the project: {built}"
    require(not built, figure)
    return figure


run_check(check, setup=False)
