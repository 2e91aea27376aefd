"""Holds if a Maven snapshot can be revoked while the authority answers, also when no mirror is fresh.

Promise: P2. Trigger: the operator's mirror is down, or has been cut off for longer than `max-age`.
Cause: cli/targets.py, `with_builds`, still needs a fresh beat and a mirror's proofs when the authority can name the builds.
Control: a build is revoked by its own name.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from ecosystems_kit import write, zipped
from product import Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        for name in ("control", "lib"):
            stem = lab.folder() / "com/acme" / name / "1-SNAPSHOT" / f"{name}-1-20240102.030405-1"
            text = f"<project><modelVersion>4.0.0</modelVersion><groupId>com.acme</groupId><artifactId>{name}</artifactId><version>1-SNAPSHOT</version></project>"
            files = write(Path(f"{stem}.pom"), text), zipped(Path(f"{stem}.jar"), {"name": name})
            cluster.try_publish(*files).ok("cannot judge: keel publish")
        cluster.mirrors[0].kill()
        time.sleep(cluster.max_age)
        cluster.try_revoke("pkg:maven/com.acme/control@1-20240102.030405-1").ok(
            "cannot judge: the control"
        )
        said = cluster.try_revoke("pkg:maven/com.acme/lib@1-SNAPSHOT", patience=20)
        state = cluster.admin.keel(
            "review", "--json", "pkg:maven/com.acme/lib@1-20240102.030405-1"
        ).json["targets"][0]["state"]
    require(
        state == "revoked",
        f"the revocation of the snapshot exits {said.code}, and its build is {state}",
    )
    return "it is revoked"


run_check(check, setup=not Path(".venv/bin/keel").exists())
