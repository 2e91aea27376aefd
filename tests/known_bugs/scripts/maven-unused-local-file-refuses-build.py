"""Holds if a revoked file that a build does not use, in a `file:` repository or a flatDir, refuses
nothing.

A shared folder has victim 1.0 and 1.1, and the projects use 1.1. Then 1.0 is revoked. Today
Maven (with the folder as a `file:` repository) and Gradle (with it as a flatDir) are both
refused. docs/maven.md admits it; the brief says that only freshness failures may cause refusals.
Controls: both build before the revocation, and the same projects with 1.0 are refused after it.
"""

import shutil

from lib.ecosystems_kit import (
    GROUP,
    artifact,
    central,
    gradle_project,
    jvm_machine,
    maven_project,
    needs,
    repositories,
    show,
    stop,
)  # fmt: skip
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, shared, flat = central(lab), lab.folder("shared"), lab.folder("flat")
    for version in ("1.0", "1.1"):
        artifact(public.folder, f"victim:{version}")
        shutil.copy(artifact(shared, f"victim:{version}"), flat)

    def builds(version):
        by_maven = maven_project(lab, repositories(shared.as_uri()) + needs(f"victim:{version}"), ["victim"])
        by_gradle = gradle_project(lab, f"flatDir {{ dirs '{flat}' }}", f"{GROUP}:victim:{version}")
        return {
            "Maven": machine.run("mvn", "-B", "-q", "compile", cwd=by_maven),
            "Gradle": machine.run("gradle", "gather", cwd=by_gradle),
        }

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url)
        for name, result in builds("1.1").items():
            result.ok(f"cannot judge: {name} before the revocation")
        stop(cluster, f"pkg:maven/{GROUP}/victim@1.0")
        require(all(it.code for it in builds("1.0").values()), "cannot judge: the revoked version builds")
        refused = [name for name, result in builds("1.1").items() if show(result).code]
    figure = f"{len(refused)} of 2 builds that use only victim 1.1 are refused once 1.0 is revoked {refused}"
    require(not refused, figure)
    return figure


run_check(check)
