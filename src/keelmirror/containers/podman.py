"""Finding a container's images in containers/storage, the store of Podman, Buildah and CRI-O.

A store is named here by its folder of images, STORE/DRIVER-images.
"""

import os
from binascii import b2a_base64

from keelmirror.containers.image import Image, UnknownImage, layers_in, read_json

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any


def is_bundle(bundle: str) -> bool:
    """That is STORE/DRIVER-containers/ID/userdata, or the temporary folder of a build's step."""
    parts = ["", "", *bundle.split("/")]
    return (parts[-1] == "userdata" and parts[-3].endswith("-containers")) or _is_build(bundle)


def _is_build(bundle: str) -> bool:
    return os.path.basename(bundle).startswith("buildah")


def images_of(bundle: str) -> tuple[list[Image], str]:
    """Its own and then those that it mounts, with their store."""
    config = read_json(bundle, "config.json")
    root, paths = config["root"]["path"], []
    for mount in config.get("mounts") or ():
        lower = (it[9:] for it in mount.get("options") or () if it.startswith("lowerdir="))
        paths += [mount.get("source", ""), *(path for it in lower for path in it.split(":"))]
    if _is_build(bundle):
        mounts = _mounts()
        if not (found := [it for path in _same_folders(root, mounts) for it in _images_at(path)]):
            raise UnknownImage("the build's root is in no store")
        paths = [it for path in paths for it in _same_folders(path, mounts)]
    else:
        found = _made_from(bundle, root)
    found += [it for path in paths for it in _images_at(path)]
    wanted = [it for it in dict.fromkeys(found) if it[1]]  # a build may start from no image
    return [_image(store, _record([f"{store}/images.json"], it)[1]) for store, it in wanted], found[
        0
    ][0]


def _made_from(bundle: str, root: str) -> list[tuple[str, str]]:
    store, folder, container, _ = bundle.rsplit("/", 3)
    # The bundle may be in the store's volatile half. The root is at STORE/DRIVER/LAYER/merged.
    stores = store, root.rsplit("/", 3)[0]
    lists = [path for it in stores for path in _lists(f"{it}/{folder}")]
    if image_id := _record(lists, container)[1].get("image"):
        folder = folder.removesuffix("containers") + "images"
        return [(_record([f"{it}/{folder}/images.json" for it in stores], image_id)[0], image_id)]
    if not (found := _images_at(root)):
        raise UnknownImage("it was made from a folder")
    return found


def _images_at(path: str) -> list[tuple[str, str]]:
    """The stores and ids of the images whose files are at a path, as an image's or a container's.

    That is in STORE/DRIVER/LAYER, or with some drivers one folder further down.
    """
    parts, found = path.split("/"), []
    for at in (at for at, it in enumerate(parts) if len(it) == 64):
        for driver in ("/".join(parts[:at]), "/".join(parts[: at - 1])):
            images, layer = f"{driver}-images", parts[at]
            for it in _records([f"{images}/images.json"]):
                found += [(images, it["id"])] * (
                    layer in (it.get("layer"), *it.get("mapped-layers", ()))
                )
            for it in _records(_lists(f"{driver}-containers")):
                found += [(images, it.get("image", ""))] * (it.get("layer") == layer)
    return found


def _mounts() -> list[list[str]]:
    """The device, the folder within it, and the mount point of each."""
    with open("/proc/self/mountinfo", "rb") as file:
        rows = [line.split()[2:5] for line in file]
    return [
        [os.fsdecode(it.decode("unicode_escape").encode("latin-1")) for it in row] for row in rows
    ]


def _same_folders(path: str, mounts: list[list[str]]) -> list[str]:
    """Buildah gives the runtime only bind mounts of its own, so this finds where they lead."""
    found, path = [path], os.path.realpath(path)
    for device, folder, _ in (it for it in mounts if it[2] == path):
        for _, top, point in (it for it in mounts if it[0] == device):
            if f"{folder}/".startswith((top := top.rstrip("/")) + "/"):
                found.append(point.rstrip("/") + folder[len(top) :])
    return found


def stored_images(store: str) -> list[Image]:
    found = []
    for record in read_json(store, "images.json"):
        try:
            found.append(_image(store, record))
        except (FileNotFoundError, UnknownImage):  # it is being pulled or removed
            continue
    return found


def _image(store: str, record: "Any") -> Image:
    names = [*record.get("names", ()), *record.get("names-history", ())]
    image = Image(record["id"], list(dict.fromkeys(names)), [], [])

    def read(item: str) -> "Any":
        return read_json(store, image.key, "=" + b2a_base64(item.encode(), newline=False).decode())

    for item in (items := record.get("big-data-names", ())):
        if item.startswith("manifest-"):
            image.add(item.removeprefix("manifest-"), read(item))
    if not image.manifests:
        raise UnknownImage("its image has no manifest")
    if (config := f"sha256:{image.config}") in items:
        image.layers = layers_in(read(config))
    return image


def _lists(containers: str) -> list[str]:
    return [f"{containers}/{kind}containers.json" for kind in ("volatile-", "")]


def _records(lists: list[str]) -> "list[Any]":
    return [record for path in filter(os.path.exists, lists) for record in read_json(path)]


def _record(lists: list[str], wanted: str) -> tuple[str, "Any"]:
    """With the folder of the list that has it."""
    for path in lists:
        for record in _records([path]):
            if record["id"] == wanted:
                return os.path.dirname(path), record
    raise UnknownImage(f"{lists[-1]} does not list {wanted}")
