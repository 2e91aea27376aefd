"""Finding a container's image in Docker's own files.

A store is named here by its folder of records, ROOT/image/DRIVER. Where Docker keeps its images
in containerd, only the record of the container is Docker's.
"""

import os

from keelmirror.containers import containerd
from keelmirror.containers.image import Image, UnknownBase, UnknownImage, read_json, sha256_of

NAMES = "repositories.json"
_CONFIGS = "imagedb/content/sha256"


def root_of(bundle: str) -> str:
    """Docker's folder, if it has made the container. That has its root and its /etc/hosts."""
    config = read_json(bundle, "config.json")
    paths = config["root"]["path"], *(it.get("source", "") for it in config.get("mounts") or ())
    roots = (it.rsplit("/", 3)[0] for it in paths if it.startswith("/"))
    record = f"containers/{os.path.basename(bundle)}/config.v2.json"
    return next((it for it in roots if os.path.exists(f"{it}/{record}")), "")


def images_of(bundle: str, root: str) -> tuple[list[Image], str]:
    """With their store."""
    record = read_json(root, "containers", os.path.basename(bundle), "config.v2.json")
    if not record["Image"]:  # a step of a build that starts from nothing
        return [], ""
    (digest,), store = sha256_of([record["Image"]]), f"{root}/image/{record['Driver']}"
    if os.path.exists(f"{store}/{_CONFIGS}/{digest}"):
        return [_image(store, digest, _references(store))], store
    store = os.readlink(f"{bundle}/work").rsplit("/", 3)[0]
    platform = sha256_of([(record.get("ImageManifest") or {}).get("digest", "")])
    found = containerd.platforms(store, record["Image"])
    if not (found := [it for it in found if set(platform) <= set(it.manifests)]):
        raise UnknownImage(f"Docker no longer has its image, sha256:{digest}")
    for image in found:
        image.key, image.names = image.config, [in_full(record["Config"]["Image"])]
    return found, store


def is_build_step(bundle: str) -> bool:
    """Of BuildKit, whether in Docker or by itself."""
    above = os.path.basename(os.path.dirname(bundle))
    return above in ("executor", "buildkit") and os.path.exists(f"{bundle}/config.json")


def images_of_step(bundle: str, lower: list[str]) -> tuple[list[Image], str]:
    """The layers of Docker's store that a step's root lies on. `lower` are the folders of its
    overlay. Other drivers and BuildKit's own stores leave no trace of the image.
    """
    root = bundle.rsplit("/", 3)[0]
    layers = f"{(store := f'{root}/image/overlay2')}/layerdb/sha256"
    if not os.path.isdir(store):
        raise UnknownBase
    if not (lower and os.path.isdir(layers)):
        return [], ""
    chains = {_text(f"{layers}/{it}/cache-id"): it for it in os.listdir(layers)}
    folders = (os.path.realpath(os.path.join(root, "overlay2", it)) for it in lower)
    below = [chains[name] for it in folders if (name := it.split("/")[-2]) in chains]
    if not below:
        return [], ""
    image = Image(below[0], ["the base of a build's step"], [], [below[0]])
    image.layers = [_text(f"{layers}/{it}/diff") for it in reversed(below)]
    image.blobs += _as_pulled(store, image.layers)
    return [image], store


def stored_images(store: str) -> list[Image]:
    found, references = [], _references(store)
    for digest in sha256_of([f"sha256:{it}" for it in os.listdir(f"{store}/{_CONFIGS}")]):
        try:
            found.append(_image(store, digest, references))
        except FileNotFoundError:  # it is being removed
            continue
    return found


def _references(store: str) -> dict[str, list[str]]:
    """By image: each NAME:TAG and NAME@DIGEST."""
    found: dict[str, list[str]] = {}
    for repository in read_json(store, NAMES)["Repositories"].values():
        for reference, image in repository.items():
            found.setdefault(image, []).append(reference)
    return found


def _image(store: str, config: str, references: dict[str, list[str]]) -> Image:
    """Docker keeps no manifests, so any digest that it was pulled by may be an index's."""
    names = references.get(f"sha256:{config}", [])
    pulled = list(dict.fromkeys(sha256_of([it.partition("@")[2] for it in names])))
    image = Image(config, [*map(in_full, names)], pulled, [config], [*pulled])
    image.configure(read_json(store, _CONFIGS, config))
    image.blobs += _as_pulled(store, image.layers)
    return image


def _as_pulled(store: str, layers: list[str]) -> list[str]:
    """The digests under which registries have had some unpacked layers."""
    found = []
    for layer in layers:
        try:
            records = read_json(store, "distribution/v2metadata-by-diffid", *layer.split(":"))
            found += [it["Digest"] for it in records]
        except FileNotFoundError:  # it was built here, or loaded
            found.append(layer)
    return list(dict.fromkeys(sha256_of(found)))


def in_full(name: str) -> str:
    first, slash, _ = name.partition("/")
    if not slash:
        return f"docker.io/library/{name}"
    return name if {".", ":"} & {*first} or first == "localhost" else f"docker.io/{name}"


def _text(path: str) -> str:
    try:
        with open(path) as file:
            return file.read().strip()
    except FileNotFoundError:  # the layer is being removed
        return ""
