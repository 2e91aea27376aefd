"""Once one platform of an image is revoked and rebuilt, the fixed image should start on the platform that was spared.

IMG-6, IMG-7, P5. Here the old image has been removed from the machine, and the new one is pulled without complaint.

Trigger: a machine has run v1. Another platform of v1 is revoked, which revokes the index. v2 has that platform rebuilt, and this machine's unchanged.
Its start is refused with the digest of v1's index. No command ends that, while a machine that never ran v1 starts it.
Cause: _manifests (agent/stored_images.py) files an index under its platform's configuration, and _stops passes that index's stop to every image
with this configuration. The record in KEEL_HOME/images/known stays until 2,000 others have come.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import Repository, catch_up, image, index, runnable, started_agent
from outside_kit import in_checkouts_python, runtime_host
from product import Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        address = started_agent(lab, machine := cluster.client())
        with runtime_host(lab, machine) as (host, _):
            host.start_containerd()

            def run(reference):
                host.ctr("images", "pull", "--plain-http", reference)
                return host.ctr(
                    "run",
                    "--rm",
                    "--runc-binary",
                    host.settings / "keel-runc",
                    reference,
                    os.urandom(6).hex(),
                    code=None,
                )

            def refusal_of_fix(name, ran_before):
                ours, (spared, text), bad = (
                    Repository(address, name, write_token(cluster)),
                    runnable(lab),
                    image(architecture="s390x"),
                )
                ours.push(index(spared, bad), "v1")
                if ran_before:
                    require(
                        text in run(f"{address}/{name}:v1").stdout,
                        "cannot judge: a valid image does not run",
                    )
                    host.ctr("images", "rm", "--sync", f"{address}/{name}:v1")
                cluster.revoke(bad.digest)
                ours.push(index(spared, image(architecture="s390x")), "v2")
                time.sleep(cluster.max_age)
                catch_up(machine)
                done = run(f"{address}/{name}:v2")
                return "" if text in done.stdout else done.stderr[-400:] or "no output"

            require(
                not (said := refusal_of_fix("acme/control", False)),
                f"cannot judge: where v1 never ran: {said}",
            )
            said = refusal_of_fix("acme/app", True)
    require(
        not said,
        f"the fixed image does not start, although the revoked one has been removed: {said}",
    )
    return "the fixed image starts"


in_checkouts_python()
run_check(check)
