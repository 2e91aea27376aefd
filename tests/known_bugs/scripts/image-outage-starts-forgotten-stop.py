"""An image that was revoked while the machine's agent was running should not start in a later outage.

"A stored image does not start once it is revoked" (docs/images.md). spec/containers.md admits that without `--strict` it may.

Trigger: the image was pulled through a gateway, and has not been started yet. It is revoked, and much later the agent is down.
Cause: StoredImages.keep_current (agent/stored_images.py) watches only what came through this agent or was started, and never reads the runtime's store.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import Repository, runnable, started_agent, started_gateway
from outside_kit import in_checkouts_python, podman, runtime_host
from product import Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        agent, gateway = (
            started_agent(lab, machine := cluster.client()),
            started_gateway(lab, cluster.client())[1],
        )
        with runtime_host(lab, machine) as (host, _):
            images = {}
            for name, address in ("acme/control", agent), ("acme/app", gateway):
                ours, (content, text), image = (
                    Repository(gateway, name, write_token(cluster)),
                    runnable(lab),
                    f"{address}/{name}:v1",
                )
                ours.push(content, "v1")
                done, images[image] = (
                    podman(
                        host, "pull", "--tls-verify=false", "--creds", f"me:{cluster.token}", image
                    ),
                    text,
                )
                require(not done.returncode, f"cannot judge: podman pull: {done.stderr[-300:]}")
                cluster.revoke(f"{ours}@v1")
            time.sleep(1.5 * cluster.max_age)
            machine.keel("agent", "--stop").ok("cannot judge: keel agent --stop")
            control, started = (
                text in podman(host, "run", "--rm", "--pull=never", it).stdout
                for it, text in images.items()
            )
    require(not control, "cannot judge: an image that was pulled through the agent starts too")
    require(
        not started,
        "an image that was pulled through a gateway, and revoked while the agent ran, started once the agent was down",
    )
    return "the start is refused"


in_checkouts_python()
run_check(check)
