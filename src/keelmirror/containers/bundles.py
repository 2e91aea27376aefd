"""From the folder that a runtime is given for a container, its bundle, to its images."""

import os

from keelmirror.containers.image import (
    UNREADABLE,
    Image,
    MadeFromFolder,
    UnknownBase,
    UnknownImage,
    read_json,
)

_NOTE = "keel-image.json"  # in containerd's bundle, which lasts as long as the container runs


def images_of(
    bundle: str, home: str, *, running: bool = False, by_files: bool = False
) -> tuple[list[Image], str]:
    """Its own and those that it mounts, with the store that has them. Raises UnknownImage.

    With `by_files`, one that Podman made from a folder is of the images that it is a copy of.
    """
    bundle = os.path.realpath(bundle)
    try:
        os.listdir(bundle)  # so that a lack of rights is named as such
        if os.path.islink(f"{bundle}/work"):
            return _of_containerd(bundle, home, running)
        from keelmirror.containers import podman

        if not podman.is_bundle(bundle):
            return _of_another(bundle)
        try:
            return podman.images_of(bundle)
        except MadeFromFolder:
            if not (by_files or podman.has_empty_root(bundle)):
                raise
        return podman.images_in_folder(bundle, home)
    except UNREADABLE as error:
        raise UnknownImage(f"{type(error).__name__}: {error}") from None


def _of_another(bundle: str) -> tuple[list[Image], str]:
    from keelmirror.containers import docker, podman

    if not docker.is_build_step(bundle):
        raise UnknownImage("none of Podman, containerd and Docker has made it")
    return docker.images_of_step(bundle, podman.lower_folders_at(f"{bundle}/rootfs"))


def _of_containerd(bundle: str, home: str, running: bool) -> tuple[list[Image], str]:
    from keelmirror.containers import containerd, docker

    if root := docker.root_of(bundle):
        return docker.images_of(bundle, root)
    if docker.is_build_step(bundle):
        raise UnknownBase
    if running and os.path.exists(f"{bundle}/{_NOTE}"):
        store = os.readlink(f"{bundle}/work").rsplit("/", 3)[0]
        return [Image(**read_json(bundle, _NOTE)), *containerd.volumes_of(bundle, store)], store
    images, store = containerd.images_of(bundle, home, running=running)
    if not running:
        try:
            with open(f"{bundle}/{_NOTE}", "wb") as note:
                note.write(images[0].encoded())
        except OSError:
            pass  # only `keel check` needs it, and says so
    return images + containerd.volumes_of(bundle, store), store


def stored_images(store: str) -> list[Image]:
    """All that a store has. Raises UnknownImage."""
    from keelmirror.containers import containerd, docker, podman

    try:
        if os.path.exists(f"{store}/{containerd.METADATA}"):
            return containerd.stored_images(store)
        if os.path.exists(f"{store}/{docker.NAMES}"):
            return docker.stored_images(store)
        return podman.stored_images(store)
    except UNREADABLE as error:
        raise UnknownImage(f"{type(error).__name__}: {error}") from None


def last_change(store: str) -> int:
    """When its list of images was written."""
    from keelmirror.containers import containerd, docker

    lists = [f"{store}/{it}" for it in (containerd.METADATA, docker.NAMES, "images.json")]
    return os.stat(next(filter(os.path.exists, lists), lists[0])).st_mtime_ns


def bases_of(images: list[Image], store: str) -> list[Image]:
    if not images:
        return []
    keys = {it.key for it in images}
    others = (it for it in stored_images(store) if it.key not in keys)
    return [it for it in others if any(image.has_layers_of(it) for image in images)]
