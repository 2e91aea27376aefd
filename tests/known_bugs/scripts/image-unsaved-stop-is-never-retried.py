"""A stop of a stored image that the agent could not write at once should be written when the disk works again.

spec/containers.md: the agent keeps the stops on disk current, and those refuse a start in an outage.

Trigger: one sync fails with ENOSPC just as a revocation arrives. The disk is then well for many beats. Later the agent is down, and the image starts.
Cause: StoredImages._stops (agent/stored_images.py) only logs the OSError, so keep_current counts the digest as judged, and never asks again.
"""

import errno
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from disk_kit import Disk
from images2_kit import Repository, runnable, started_agent
from outside_kit import in_checkouts_python, podman, runtime_host
from product import Cluster, require, run_check


def check(lab):
    disk = Disk(lab)
    with (
        Cluster(lab, mirrors=1) as cluster,
        runtime_host(lab, machine := cluster.client()) as (host, _),
    ):

        def starts_in_outage(name, fail):
            machine.keel("agent", "--stop")
            ours, (content, text) = (
                Repository(started_agent(lab, machine, disk.env), name, write_token(cluster)),
                runnable(lab),
            )
            ours.push(content, "v1")
            command = "run", "--rm", "--tls-verify=false", f"{ours.address}/{name}:v1"
            require(
                text in podman(host, *command).stdout, "cannot judge: a valid image does not run"
            )
            time.sleep(cluster.max_age / 2)
            if fail:
                disk.fail_once(machine.keel_home / "images/*/*", code=errno.ENOSPC)
            cluster.revoke(f"{ours}@v1")
            time.sleep(1.5 * cluster.max_age)
            require(disk.has_struck() == fail, "cannot judge: no sync has failed")
            machine.keel("agent", "--stop").ok("cannot judge: keel agent --stop")
            return text in podman(host, *command).stdout

        require(
            not starts_in_outage("acme/control", False),
            "cannot judge: it starts also after no fault of the disk",
        )
        started = starts_in_outage("acme/app", True)
    require(
        not started,
        "after one failed sync and 15 s with a sound disk, a revoked image started once the agent was down",
    )
    return "the start is refused"


in_checkouts_python()
run_check(check)
