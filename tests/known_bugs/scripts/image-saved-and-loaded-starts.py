"""A revoked image should not start on a machine that got it by `podman save` and `podman load`, as one job hands an image to the next.

"A stored image does not start once it is revoked" (docs/images.md). spec/containers.md admits that it may.

Trigger: the archive is in Docker's format, which is the default. The image keeps its name and its configuration's digest. It starts even under `--strict`.
Cause: the load writes a new manifest. A revocation leaves a tombstone only for the old one, and StoredImages._stops (agent/stored_images.py) knows
which manifests have a configuration only from this machine's own pulls.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import Repository, catch_up, runnable, started_agent, started_gateway
from outside_kit import in_checkouts_python, podman, runtime_host
from product import Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        started_agent(lab, machine := cluster.client())
        address = started_gateway(lab, cluster.client())[1]
        with runtime_host(lab, machine, "--strict") as (host, _):

            def starts_when_revoked(name, by_archive):
                ours, (content, text), image = (
                    Repository(address, name, write_token(cluster)),
                    runnable(lab),
                    f"{address}/{name}:v1",
                )
                ours.push(content, "v1")
                steps = [("pull", "--tls-verify=false", "--creds", f"me:{cluster.token}", image)]
                steps += [
                    ("save", "-o", archive := host.folder / "image.tar", image),
                    ("rmi", image),
                    ("load", "-i", archive),
                ] * by_archive
                for step in steps:
                    require(
                        not (done := podman(host, *step)).returncode,
                        f"cannot judge: podman {step[0]}: {done.stderr[-300:]}",
                    )
                cluster.revoke(f"{ours}@v1")
                catch_up(machine)
                return text in podman(host, "run", "--rm", "--pull=never", image).stdout

            require(
                not starts_when_revoked("acme/control", False),
                "cannot judge: a pulled image starts too",
            )
            started = starts_when_revoked("acme/app", True)
    require(
        not started,
        "after `podman save` and `podman load`, a revoked image started under --strict, with a healthy agent",
    )
    return "the start is refused"


in_checkouts_python()
run_check(check)
