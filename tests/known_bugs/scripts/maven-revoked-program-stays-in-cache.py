"""A build should fail if it takes a revoked Maven artifact, also one that is no archive (P3, RUN-2, GATE-1).

The trigger: a build depends on a native program, as on `com.google.protobuf:protoc` of type `exe`, or on a jar that starts with a launch script.
It has been run once under `keel run`. After the revocation, Maven takes that file from keel's own cache and exits 0, and the program can run below
the gate. 0.4.0 exits 3.
The cause: a stopped package now stays in the private caches (`agent/caches.py`, `vet`), but the gate knows a Maven file only if it is a POM
(`machine/maven/unpacked.py`) or starts as an archive does (`GateJudge.magics`).
Control: the same build with that release's jar exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from ecosystems_kit import artifact, central, jvm_machine, maven_project, stop, tag
from gate2_kit import RAN, control, ran, show, verdict
from product import Cluster, run_check

LAUNCH = b'#!/bin/sh\nexec java -jar "$0"\n'


def check(lab):
    upstream = central(lab)
    artifact(upstream.folder, "tool:1.0").with_suffix(".exe").write_text(f"#!/bin/sh\necho {RAN}\n")
    (jar := artifact(upstream.folder, "tool:1.0")).with_name("tool-1.0-exec.jar").write_bytes(
        LAUNCH + jar.read_bytes()
    )
    needs = (
        tag("dependency", "tool:1.0", it)
        for it in ("", "<type>exe</type>", "<classifier>exec</classifier>")
    )
    with_jar, with_exe, with_launch = (
        maven_project(lab, f"<dependencies>{it}</dependencies>") for it in needs
    )
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={upstream.url}"]) as cluster:
        machine = jvm_machine(cluster, upstream.url)
        for project in (with_jar, with_exe, with_launch):
            machine.run("sh", "-ec", "mvn -B compile; rm -r target", cwd=project).ok(
                "cannot judge: Maven while it is allowed"
            )
        stop(cluster, "pkg:maven/org.example/tool@1.0")
        control("its jar", machine.run("mvn", "-B", "compile", cwd=with_jar))
        result = show("its program", machine.run("mvn", "-B", "compile", cwd=with_exe))
        second = show(
            "its jar with a launch script", machine.run("mvn", "-B", "compile", cwd=with_launch)
        )
        runs = any(ran(machine.run("sh", it)) for it in machine.keel_home.rglob("tool-1.0.exe"))
    faults = [
        f"Maven took the revoked program with exit 0{', and that file runs below the gate' * runs}"
    ] * (result.code == 0)
    return verdict(
        faults + ["it compiled with the revoked jar that has a launch script"] * (second.code == 0),
        "both were refused",
    )


run_check(check, setup=False, limit=175)
