"""Finding a container's images in containers/storage, the store of Podman, Buildah and CRI-O.

A store is named here by its folder of images, STORE/DRIVER-images.
"""

import os
from binascii import b2a_base64

from keelmirror.containers.image import UNREADABLE, Image, MadeFromFolder, UnknownImage, read_json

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
    root, paths = _sources(bundle)
    mounts = _mounts()
    if not _is_build(bundle):
        found = _made_from(bundle, root, mounts)
    elif not (found := _images_behind([root], mounts)):
        raise UnknownImage("the build's root is in no store")
    found += _images_behind(paths, mounts)
    return _images(found), found[0][0]


def images_in_folder(bundle: str, home: str) -> tuple[list[Image], str]:
    """As `images_of`, for a container that was made from a folder.

    Its own are those that the folder has all the files of, less the bases of others among them,
    and less those that only add settings to an allowed one. Raises MadeFromFolder if the folder
    has other files too.
    """
    from keelmirror.containers.folders import copied_files, has_only

    root, paths = _sources(bundle)
    driver = bundle.rsplit("/", 2)[0].removesuffix("-containers")
    store, copied, known = f"{driver}-images", [], set[str]()
    parents = {it["id"]: it.get("parent") for it in _records([f"{driver}-layers/layers.json"])}
    for record in _records([f"{store}/images.json"]):
        try:
            if files := copied_files(root, _layers(driver, record.get("layer"), parents)):
                copied.append(_image(store, record))
                known |= files
        except (*UNREADABLE, UnknownImage):  # it is being pulled or removed
            continue
    bases = {tuple(it.layers[:count]) for it in copied for count in range(len(it.layers))}
    tops = [it for it in copied if tuple(it.layers) not in bases]
    allowed = [it for it in tops if it.was_allowed(home)]
    own = [it for it in tops if not it.only_configures(allowed)]
    images = own + _images(_images_behind(paths, _mounts()))
    if not has_only(root, known):
        raise MadeFromFolder(images, store)
    return images, store


def has_empty_root(bundle: str) -> bool:
    """As a pod's own container has, which runs only what it mounts."""
    from keelmirror.containers.folders import has_only

    return has_only(_sources(bundle)[0], set())


def _layers(driver: str, top: str | None, parents: dict[str, str | None]) -> list[str]:
    """Their folders, the top one first."""
    if driver.endswith("/vfs"):  # whose layers are whole copies
        return [f"{driver}/dir/{top}"]
    layers: list[str] = []
    while top and len(layers) < len(parents):
        layers.append(f"{driver}/{top}/diff")
        top = parents[top]
    return layers


def _sources(bundle: str) -> tuple[str, list[str]]:
    """The paths of its root, and of what it mounts."""
    config, paths = read_json(bundle, "config.json"), []
    for mount in config.get("mounts") or ():
        paths += [mount.get("source", ""), *_lower_folders(mount.get("options") or [])]
    return os.path.normpath(config["root"]["path"]), paths


def _images(found: list[tuple[str, str]]) -> list[Image]:
    wanted = [it for it in dict.fromkeys(found) if it[1]]  # a build may start from no image
    return [_image(store, _record([f"{store}/images.json"], it)[1]) for store, it in wanted]


def _made_from(bundle: str, root: str, mounts: list[list[str]]) -> list[tuple[str, str]]:
    store, folder, container, _ = bundle.rsplit("/", 3)
    # The bundle may be in the store's volatile half. The root is at STORE/DRIVER/LAYER/merged.
    stores = store, root.rsplit("/", 3)[0]
    lists = [path for it in stores for path in _lists(f"{it}/{folder}")]
    if image_id := _record(lists, container)[1].get("image"):
        folder = folder.removesuffix("containers") + "images"
        # An additional store has the layers below the root, at STORE/DRIVER/LAYER/diff.
        below = (os.path.realpath(it).rsplit("/", 3)[0] for it in lower_folders_at(root))
        lists = [f"{it}/{folder}/images.json" for it in dict.fromkeys((*stores, *below))]
        return [(_record(lists, image_id)[0], image_id)]
    if not (found := _images_behind([root], mounts)):
        raise MadeFromFolder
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
    """The device, the folder within it, the mount point and then the options of each."""
    with open("/proc/self/mountinfo", "rb") as file:
        rows = [it[2:5] + it[-1].split(b",") for it in map(bytes.split, file)]
    return [
        [os.fsdecode(it.decode("unicode_escape").encode("latin-1")) for it in row] for row in rows
    ]


def _lower_folders(options: list[str]) -> list[str]:
    """Of an overlay."""
    lists = (it.partition("=")[2] for it in options if it.startswith(("lowerdir=", "lowerdir+=")))
    return [path for it in lists for path in it.split(":")]


def lower_folders_at(point: str) -> list[str]:
    """Of the overlay that is mounted there, the top one first."""
    return next((_lower_folders(it[3:]) for it in reversed(_mounts()) if it[2] == point), [])


def _images_behind(paths: list[str], mounts: list[list[str]]) -> list[tuple[str, str]]:
    """As `_images_at`, through any chain of the bind mounts and overlays that Podman makes."""
    found, waiting, seen = [], [*paths], set()
    for path in waiting:
        if path in seen or not path.startswith("/"):
            continue
        seen.add(path)
        if images := _images_at(path):
            found += images
            continue
        waiting.append(os.path.realpath(path))
        for device, folder, _, *options in (it for it in mounts if it[2] == path):
            waiting += _lower_folders(options)[:1]  # in a store, the others are its bases' layers
            for _, top, point, *_ in (it for it in mounts if it[0] == device):
                if f"{folder}/".startswith((top := top.rstrip("/")) + "/"):
                    waiting.append(point.rstrip("/") + folder[len(top) :])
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
        image.configure(read(config))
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
