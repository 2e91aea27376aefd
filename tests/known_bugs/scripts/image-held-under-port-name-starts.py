"""A held image should not start, also if its upstream's name has a port and it was pulled through a gateway.

STOP-3, and "a stored image does not start once it is revoked or held" (docs/images.md). Podman takes no colon in a path, so spec/images.md has it
pull GATEWAY/HOST_PORT/NAME.

Trigger: such a pull, then `keel hold pkg:oci/HOST:PORT/NAME@TAG`, then `podman run`, even under `--strict`.
Cause: StoredImages._stops (agent/stored_images.py) asks about the repository HOST_PORT/NAME, which does not exist. Only
`repository` (machine/oci/names.py) knows that spelling.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from images2_kit import catch_up, started_agent, started_gateway
from outside_kit import HOST, Registry, in_checkouts_python, podman, runtime_host
from product import REASON, Cluster, require, run_check


def check(lab):
    registry, hosts = Registry(lab), (HOST, f"{HOST}:5000")
    with Cluster(
        lab,
        mirrors=1,
        max_age=60,
        arguments=[f"--upstream=oci:{it}={registry.url}" for it in hosts],
    ) as cluster:
        started_agent(lab, machine := cluster.client())
        address = started_gateway(lab, cluster.client())[1]
        with runtime_host(lab, machine, "--strict") as (host, _):

            def starts_when_held(upstream, name):
                text, image = (
                    registry.add_runnable(lab, name, "v1"),
                    f"{address}/{upstream.replace(':', '_')}/{name}:v1",
                )
                first = podman(
                    host,
                    "run",
                    "--rm",
                    "--tls-verify=false",
                    "--creds",
                    f"me:{cluster.token}",
                    image,
                )
                require(
                    text in first.stdout,
                    f"cannot judge: a valid image does not run: {first.stderr[-300:]}",
                )
                cluster.admin.keel("hold", f"pkg:oci/{upstream}/{name}@v1", "--reason", REASON).ok(
                    "cannot judge: keel hold"
                )
                catch_up(machine)
                return text in podman(host, "run", "--rm", "--pull=never", image).stdout

            require(
                not starts_when_held(hosts[0], "vendor/control"),
                "cannot judge: it starts also if the upstream has no port",
            )
            started = starts_when_held(hosts[1], "vendor/app")
    require(not started, "Podman started a held image under --strict, with a healthy agent")
    return "the start is refused"


in_checkouts_python()
run_check(check)
