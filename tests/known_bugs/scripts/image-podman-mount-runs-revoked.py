"""With the settings of `keel setup --containers --strict`, Podman should not run the programs of a revoked image that it mounts.

P3, and "a stored image does not start once it is revoked" (docs/images.md). Image volumes are how tools and plugins are given to a container.

Trigger: `podman run --mount type=image,source=REVOKED,destination=/tools VALID /tools/bin/cat ...`.
Cause: image_of (containers/podman.py) reads only the container's own image, and not the mounts of its config.json.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from outside_kit import Registry, in_checkouts_python, podman, revoked, runtime_host, site
from product import REASON, require, run_check


def check(lab):
    registry = Registry(lab)
    text, _ = (registry.add_runnable(lab, f"vendor/{it}", "v1") for it in ("tools", "app"))
    tools, app = (f"{registry.address}/vendor/{it}:v1" for it in ("tools", "app"))
    command = (
        "run",
        "--rm",
        "--mount",
        f"type=image,source={tools},destination=/tools",
        app,
        "/tools/bin/cat",
        "/tools/text",
    )
    with (
        site(lab, registry, registry.address) as (cluster, machine),
        runtime_host(lab, machine, "--strict") as (host, _),
    ):
        podman(host, "pull", tools)
        first = podman(host, *command)
        require(
            text in first.stdout,
            f"cannot judge: a valid image cannot be mounted: {first.stderr[-300:]}",
        )
        revoked(cluster, machine, registry.address, "vendor/tools", "v1")
        require(
            REASON in podman(host, "run", "--rm", tools).stderr,
            "cannot judge: the image itself starts too",
        )
        ran = text in podman(host, *command).stdout
    require(
        not ran, "under --strict, a container ran a program of a revoked image that it had mounted"
    )
    return "the start is refused"


in_checkouts_python()
run_check(check)
