"""With the settings that `keel setup --containers --strict` prints, Podman should run no stored image that is revoked.

docs/images.md makes an exception only for Docker and BuildKit. But `podman build` runs its steps through Buildah, which
has hook folders of its own (containers/buildah, pull request 4071), and takes a stored base image without a pull.

Trigger: `podman build` with FROM a revoked image that the machine has, and a RUN step.
Cause: Buildah does not read `hooks_dir` of containers.conf, the only place that cli/containers.py `set_up` names. Nor
would containers/bundles.py `image_of` know a bundle of Buildah's. This also passes if both the command and
docs/images.md say what `podman build` needs, or that it is not covered.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from outside_kit import Registry, in_checkouts_python, podman, revoked, runtime_host, site
from product import REASON, require, run_check


def check(lab):
    registry = Registry(lab)
    text, image = (
        registry.add_runnable(lab, "vendor/base", "v1"),
        f"{registry.address}/vendor/base:v1",
    )
    with (
        site(lab, registry, registry.address) as (cluster, machine),
        runtime_host(lab, machine, "--strict") as (host, printed),
    ):
        first = podman(host, "run", "--rm", image)
        require(
            text in first.stdout, f"cannot judge: a valid image does not run: {first.stderr[-300:]}"
        )
        revoked(cluster, machine, registry.address, "vendor/base", "v1")
        control = podman(host, "run", "--rm", image)
        require(REASON in control.stderr, "cannot judge: `podman run` is not refused either")
        (folder := lab.folder("build")).joinpath("Containerfile").write_text(
            f'FROM {image}\nRUN ["/bin/cat", "/text"]\n'
        )
        built = podman(host, "build", "--network=host", "-t", "child", folder)
        print(built.stdout, built.stderr[-600:])
        child = podman(host, "run", "--rm", "--pull=never", "localhost/child")
    if all("podman build" in it for it in (printed, Path("docs/images.md").read_text())):
        return "the command and the guide speak of `podman build`"
    require(
        text not in built.stdout,
        f"`podman build` ran the revoked image's program and exited {built.returncode}"
        + ", and the image that it built starts too" * (text in child.stdout),
    )
    require(
        "keel" in built.stderr, f"cannot judge: the build failed otherwise: {built.stderr[-300:]}"
    )
    return "the build is refused"


in_checkouts_python()
run_check(check)
