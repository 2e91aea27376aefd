"""One damaged file among a machine's saved stops should not keep the agent from saving the stops of other images.

spec/containers.md: the agent keeps the stops on disk current, and those refuse a start in an outage. This is the lead agent-keeper-dies-unseen.

Trigger: the file of one image's hold is zeroed, and that hold is released. The agent goes on answering, and says nothing. Another image is revoked.
Later the agent is down, and that image starts.
Cause: KnownImages.save (containers/known.py) raises ValueError, which ends keep_current and with it the whole task group of _keep (agent/main.py),
which also listens for beats and erases. Nobody awaits that task.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import Repository, runnable, started_agent
from outside_kit import in_checkouts_python, podman, runtime_host
from product import REASON, Cluster, require, run_check, wait_for


def check(lab):
    with (
        Cluster(lab, mirrors=1) as cluster,
        runtime_host(lab, machine := cluster.client()) as (host, _),
    ):

        def starts_in_outage(name, damage):
            machine.keel("agent", "--stop")
            ours, (content, text) = (
                Repository(started_agent(lab, machine), name, write_token(cluster)),
                runnable(lab),
            )
            ours.push(content, "v1")
            file = (
                machine.keel_home
                / "images/stopped"
                / ours.push(runnable(lab)[0], "other").digest.removeprefix("sha256:")
            )
            command = "run", "--rm", "--tls-verify=false", f"{ours.address}/{name}:v1"
            require(
                text in podman(host, *command).stdout, "cannot judge: a valid image does not run"
            )
            cluster.admin.keel("hold", f"{ours}@other", "--reason", REASON).ok(
                "cannot judge: keel hold"
            )
            wait_for(file.exists, 30, "cannot judge: the hold was not saved")
            if damage:
                file.write_bytes(bytes(file.stat().st_size))
            cluster.admin.keel("release", f"{ours}@other").ok("cannot judge: keel release")
            time.sleep(cluster.max_age)
            cluster.revoke(f"{ours}@v1")
            time.sleep(1.5 * cluster.max_age)
            machine.keel("agent", "--stop").ok("cannot judge: keel agent --stop")
            return text in podman(host, *command).stdout

        require(
            not starts_in_outage("acme/control", False),
            "cannot judge: it starts also with no damaged file",
        )
        started = starts_in_outage("acme/app", True)
    require(
        not started,
        "after another image's stop file was damaged, an image that was revoked later started once the agent was down",
    )
    return "the start is refused"


in_checkouts_python()
run_check(check)
