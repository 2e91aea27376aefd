"""Finding a container's image in containerd's own files, since asking `ctr` takes too long."""

import os
from hashlib import sha256

from keelmirror.containers import bolt
from keelmirror.containers.image import KNOWN, UNREADABLE, Image, UnknownImage, read_json, sha256_of

METADATA = "io.containerd.metadata.v1.bolt/meta.db"
_BLOBS = "io.containerd.content.v1.content/blobs"
_VOLUMES = "/io.containerd.grpc.v1.cri/image-volumes/"


def images_of(bundle: str, home: str, *, running: bool) -> tuple[list[Image], str]:
    """Those that it may be of, and the store. A container has only a name, which may have moved.

    So an image's key has its name, its layers, and when it got that name. The container's image is
    the one of its name and layers that had the name when the container was made.
    """
    root, _, space, container = os.readlink(f"{bundle}/work").rsplit("/", 3)

    def read(*keys: tuple[str, ...]) -> list[bytes]:
        return bolt.values(f"{root}/{METADATA}", [("v1", space, *it) for it in keys])

    fields = "createdat", "image", "snapshotter", "snapshotKey"
    created, *texts = read(*(("containers", container, it) for it in fields))
    name, snapshotter, snapshot = (it.decode() for it in texts)
    if not (name and snapshot):
        raise UnknownImage("containerd has no record of its image")
    now, folder = _named(root, space, name), f"{home}/{KNOWN}"
    for _ in range(2):  # a copy for a user namespace may lie between it and the image's layers
        snapshot = read(("snapshots", snapshotter, snapshot, "parent"))[0].decode()
        start = _key_start(name, snapshot.partition("-")[0])
        named = [it for it in now if it.key.startswith(start)]
        made = start + created.hex()  # Go's binary times sort as bytes
        if named and named[0].key <= made:
            return named, root
        seen = os.listdir(folder) if os.path.isdir(folder) else []
        seen = sorted(it for it in seen if it.startswith(start[:-1]) and not it.endswith(".tmp"))
        earlier = [it for it in seen if it <= made][-1:] or seen[: not running]
        # The agent may have missed a first pull of the image that has the name now.
        if found := [Image(**read_json(folder, it)) for it in earlier] + named[: not running]:
            return found, root
    raise UnknownImage(f"{name} has changed since the container was made")


def volumes_of(bundle: str, root: str) -> list[Image]:
    """Kubernetes's image volumes, which containerd mounts at STATE/image-volumes/POD/DIGEST."""
    sources = (it.get("source", "") for it in read_json(bundle, "config.json").get("mounts") or ())
    below = (it.partition(_VOLUMES)[2].split("/") for it in sources)
    if not (digests := sha256_of([f"sha256:{it}" for parts in below for it in parts[1:2]])):
        return []
    found = [it for it in stored_images(root) if not {*digests}.isdisjoint(it.manifests)]
    # An artifact, or an image that has lost its names, is judged by that digest alone.
    known = {digest for it in found for digest in it.manifests}
    return found + [Image(it, [], [it], []) for it in digests if it not in known]


def stored_images(root: str) -> list[Image]:
    found = []
    for space in bolt.buckets(f"{root}/{METADATA}", ("v1",)):
        for name in bolt.buckets(f"{root}/{METADATA}", ("v1", space, "images")):
            try:
                found += _named(root, space, name)
            except UNREADABLE:  # an artifact's configuration may be anything
                continue
    return found


def _named(root: str, space: str, name: str) -> list[Image]:
    """One for each platform that the store has."""
    keys = [("v1", space, "images", name, *it) for it in (("target", "digest"), ("updatedat",))]
    target, updated = bolt.values(f"{root}/{METADATA}", keys)
    images = platforms(root, target.decode()) if target else []
    for image in images:
        image.key, image.names = _key_start(name, _chain_id(image.layers)) + updated.hex(), [name]
    return images


def platforms(root: str, digest: str) -> list[Image]:
    """Those with the same layers count as one, since a container does not tell them apart."""
    blobs = f"{root}/{_BLOBS}"
    try:
        if "manifests" not in (manifest := read_json(blobs, *digest.split(":"))):
            config = read_json(blobs, *manifest["config"]["digest"].split(":"))
            (image := Image("", [], [], [])).add(digest, manifest)
            image.configure(config)
            return [image]
    except FileNotFoundError:  # another platform's
        return []
    found: dict[tuple[str, ...], Image] = {}
    for image in (it for each in manifest["manifests"] for it in platforms(root, each["digest"])):
        if (first := found.setdefault(tuple(image.layers), image)) is not image:
            first.manifests += image.manifests
            first.indexes += image.indexes
            first.blobs += image.blobs
    for image in found.values():
        image.add(digest, manifest)
    return list(found.values())


def _key_start(name: str, chain: str) -> str:
    return sha256(f"{name}{chain}".encode()).hexdigest() + "-"


def _chain_id(layers: list[str]) -> str:
    chain = ""
    for layer in layers:
        chain = "sha256:" + sha256(f"{chain} {layer}".encode()).hexdigest() if chain else layer
    return chain
