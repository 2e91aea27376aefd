"""Under `--strict`, no mount of a revoked image should start (P3, and "Podman's mounts of images" in docs/images.md).

Trigger: `podman run --mount type=image,source=REVOKED,subpath=/bin`, or a build's `RUN --mount=type=bind,from=REVOKED,rw`.
Cause: `images_of` (containers/podman.py) knows a mount only if its source or its lowerdir is in the store, or, in a build, is a bind
mount of that. Both of these reach the image through a mount of Podman's own, and what is not recognised counts as no image.
Control: the same two mounts without `subpath` and without `rw` are refused.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import Repository, catch_up, runnable, started_agent
from outside_kit import in_checkouts_python
from product import REASON, Cluster, require, run_check


def check(lab):
    from tests.support.containers import container_host

    with Cluster(lab, mirrors=1, max_age=20) as cluster, container_host(lab.folder("host")) as host:
        address = started_agent(lab, machine := cluster.client())
        machine.keel(
            "setup", "--containers", host.settings, "--strict", env={"PATH": host.env["PATH"]}
        ).ok("cannot judge: keel setup")

        def run(*words):
            return host.podman("run", "--rm", *words, code=None)

        def build(name, *steps):
            (folder := lab.folder("build")).joinpath("Containerfile").write_text("\n".join(steps))
            (folder / "file").write_text(name)
            return host.podman("build", "--network=host", "-t", name, folder, code=None)

        (bad, text), (good, goods_text) = runnable(lab), runnable(lab)
        for name, content in ("bad", bad), ("good", good):
            Repository(address, f"acme/{name}", write_token(cluster)).push(content, "v1")
            require(
                not run(f"{address}/acme/{name}:v1").returncode,
                "cannot judge: a valid image does not run",
            )
        tools, base = f"{address}/acme/bad:v1", f"{address}/acme/good:v1"
        cluster.revoke("pkg:oci/acme/bad@v1")
        catch_up(machine)

        def step(name, option):
            return build(
                name,
                f"FROM {base}",
                f'RUN --mount=type=bind,from={tools},target=/m{option} ["/m/bin/cat", "/m/text"]',
            )

        controls = (
            run("--mount", f"type=image,source={tools},dst=/m", base, "/m/bin/cat", "/text"),
            step("control", ""),
        )
        require(
            all(REASON in it.stderr for it in controls),
            "cannot judge: the plain mounts are not refused either",
        )
        part, writable = (
            run(
                "--mount", f"type=image,source={tools},dst=/m,subpath=/bin", base, "/m/cat", "/text"
            ),
            step("rw", ",rw"),
        )
    ran = ["`podman run --mount type=image,subpath=/bin`"] * (goods_text in part.stdout)
    ran += ["a build's `RUN --mount=from=IMAGE,rw`"] * (text in writable.stdout)
    require(not ran, f"under --strict, {' and '.join(ran)} ran a revoked image's program")
    require(
        all("keel" in it.stderr for it in (part, writable)),
        f"cannot judge: {part.stderr[-200:]} {writable.stderr[-200:]}",
    )
    return "both mounts are refused"


in_checkouts_python()
run_check(check)
