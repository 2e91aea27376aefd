"""Holds if a snapshot installs whose upstream names its builds by a commit, as JitPack does.

Its maven-metadata.xml has the commit's hash where the timestamp usually is, and Gradle then asks
for main-SNAPSHOT/widgets-main-4be1c07a93-1.jar. Today the agent passes that metadata on, but
takes only eight digits, a dot and six digits for a build. So it answers 404 for the very files
that it has just named, and never asks upstream.
Controls: plain Gradle builds with it, and keel with a snapshot of the same upstream that has a
timestamp.
"""

import os

from lib.ecosystems_kit import (
    Served,
    gradle_project,
    jvm_machine,
    marks,
    pom,
    remote,
    tag,
    write,
    zipped,
)  # fmt: skip
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = Served(lab)
    for name, stamp in (("dated", "20260102.030405"), ("widgets", "4be1c07a93")):
        folder = public.folder / f"org/example/{name}/main-SNAPSHOT"
        write(folder / f"{name}-main-{stamp}-1.pom", pom(f"{name}:main-SNAPSHOT"))
        zipped(folder / f"{name}-main-{stamp}-1.jar", {"mark": name})
        build = f"<snapshot><timestamp>{stamp}</timestamp><buildNumber>1</buildNumber></snapshot>"
        write(folder / "maven-metadata.xml", tag("metadata", f"{name}:main-SNAPSHOT", f"<versioning>{build}</versioning>"))
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url)

        def gather(name: str, how=machine.run):
            project = gradle_project(lab, remote(public.url), f"org.example:{name}:main-SNAPSHOT")
            return how("gradle", "gather", cwd=project, timeout=300), marks(project / "out")

        require(gather("widgets", machine.plain)[1] == ["widgets"], "cannot judge: plain Gradle")
        require(gather("dated")[1] == ["dated"], "cannot judge: a snapshot with a timestamp")
        result, got = gather("widgets")
        print(*[it[:300] for it in result.text.splitlines() if "widgets" in it][:4], sep="\n")
    figure = f"a build with a snapshot that is named by its commit exits {result.code}"
    require(got == ["widgets"], figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
