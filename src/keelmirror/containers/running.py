"""The containers that are running on this machine, found by the process that watches over each."""

import os
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from keelmirror.containers.bundles import bases_of, images_of
from keelmirror.containers.image import Image, UnknownImage


def running_containers(home: Path) -> tuple[dict[str, list[Image]], list[Image], dict[str, str]]:
    """Their images by their ids, what those are built on, and why the others' cannot be told."""
    bundles, images, unknown = dict[str, Path](), {}, {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            with suppress(FileNotFoundError, ProcessLookupError):  # it has ended
                bundles.update(_watched_by(process))
        except PermissionError:
            unknown[f"of process {process.name}"] = "it is another user's: check as root"
        except UnknownImage as error:
            unknown[f"of process {process.name}"] = str(error)
    stores = defaultdict[str, list[str]](list)
    for container, bundle in sorted(bundles.items()):
        try:
            images[container], store = images_of(str(bundle), str(home), running=True)
            stores[store].append(container)
        except UnknownImage as error:
            unknown[container] = str(error)
    bases = []
    for store, containers in stores.items():
        try:
            bases += bases_of([it for each in containers for it in images[each]], store)
        except UnknownImage as error:
            unknown |= dict.fromkeys(containers, str(error))
    return images, bases, unknown


def _watched_by(process: Path) -> Iterator[tuple[str, Path]]:
    words = os.fsdecode((process / "cmdline").read_bytes()).split("\0")
    program = os.path.basename(words[0])
    if program == "conmon" and "-b" in words and "-e" not in words:  # that is for an exec
        bundle = Path(words[words.index("-b") + 1])
        yield bundle.parent.name[:12], bundle
    elif program == "conmonrs":
        raise UnknownImage("keel cannot tell which containers conmon-rs watches")
    elif program.startswith("containerd-shim"):
        # One serves a whole pod, and works in its first container's bundle.
        bundles = (process / "cwd").readlink().parent
        if not (bundles.exists() and bundles.samefile(process / "cwd/..")):
            raise UnknownImage("its runtime is itself in a container: check there")
        for bundle in bundles.iterdir():
            if not _has_ended(bundle):
                yield f"{bundle.parent.name}/{bundle.name}", bundle


def _has_ended(bundle: Path) -> bool:
    try:
        return not Path("/proc", (bundle / "init.pid").read_text()).exists()
    except FileNotFoundError:  # other runtimes than runc need not write that
        return not bundle.exists()
