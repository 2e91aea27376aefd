"""The images that this machine has pulled or started, in KEEL_HOME."""

import os
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from keelmirror.containers.bundles import last_change, stored_images
from keelmirror.containers.image import (
    ALLOWED,
    DOUBT_BYTES,
    DOUBTED,
    KNOWN,
    SETTINGS,
    STORES,
    UNREADABLE,
    Image,
    UnknownImage,
    parse_json,
    read_json,
    sha256_of,
)
from keelmirror.disk import replace_file

MAX_IMAGES = 2000
MAX_ALLOWED = 10_000
MAX_DOUBTS = 1 << 18


def remember(home: Path, image: Image) -> None:
    """Beyond MAX_IMAGES, the longest unused is forgotten. A full disk fails no pull or start."""
    path, data = home / KNOWN / image.key, image.encoded()
    with suppress(OSError):
        if (
            same := path
            if path.exists() and path.read_bytes() == data
            else _pulled_before(path, image)
        ):
            same.touch()
            return
        path.parent.mkdir(parents=True, exist_ok=True)
        replace_file(path, data, sync="-" in image.key)  # the store cannot tell that again
        _trim(path.parent, MAX_IMAGES)


def note_use(home: Path, image: Image) -> None:
    with suppress(OSError):
        os.utime(home / KNOWN / image.key)


def remember_served(
    home: Path, repository: str, manifest: bytes, blobs: Sequence[bytes], config: bytes
) -> None:
    """With its unpacked layers, since BuildKit builds on images that no store ever has."""
    image = Image(manifest.hex(), [repository], [manifest.hex()], [it.hex() for it in blobs])
    with suppress(*UNREADABLE):
        earlier = Image(**read_json(str(home / KNOWN), image.key))
        if earlier.blobs == image.blobs:
            earlier.names = sorted({*earlier.names, repository})
            image = earlier
    with suppress(*UNREADABLE, RecursionError):  # an artifact's configuration may be anything
        (configured := Image(**vars(image))).configure(parse_json(config))
        if len(sha256_of(configured.layers)) == len(configured.layers):
            image = configured
    remember(home, image)


def remember_allowed(home: Path, configs: Mapping[str, bool]) -> None:
    """So that a fix which is built on a stopped image still starts in an outage."""
    with suppress(OSError):
        new = [it for it in configs if configs[it] and not (home / ALLOWED / it).exists()]
        if new:
            (home / ALLOWED).mkdir(parents=True, exist_ok=True)
        for config, is_allowed in configs.items():
            if is_allowed:
                (home / ALLOWED / config).touch()
            else:
                (home / ALLOWED / config).unlink(missing_ok=True)
        if new:
            _trim(home / ALLOWED, MAX_ALLOWED)


def _trim(folder: Path, limit: int) -> None:
    if len(files := _files(folder)) > limit:
        for old in sorted(files, key=lambda it: it.stat().st_mtime)[:-limit]:
            os.unlink(old)


def _pulled_before(path: Path, image: Image) -> Path | None:
    """Each pull by containerd has a new key. Gives the last one's record, if it is the same."""
    start, dash, _ = image.key.partition("-")
    keys = (it.name for it in _files(path.parent)) if dash else ()
    if key := max((it for it in keys if it.startswith(start) and it < image.key), default=""):
        with suppress(*UNREADABLE):
            if read_json(str(path.parent), key) == vars(image) | {"key": key}:
                return path.with_name(key)
    return None


def remember_store(home: Path, store: str = "") -> None:
    """Without one, only that this machine runs containers."""
    with suppress(OSError):
        (home / STORES).mkdir(parents=True, exist_ok=True)
        if store:
            (home / STORES / sha256(os.fsencode(store)).hexdigest()).symlink_to(store)


def remember_settings(home: Path, settings: bytes) -> None:
    """If this machine runs containers."""
    with suppress(OSError):
        path = home / SETTINGS
        if (home / STORES).exists() and not (path.exists() and path.read_bytes() == settings):
            replace_file(path, settings)


def _files(folder: Path) -> list[os.DirEntry[str]]:
    try:
        return [it for it in os.scandir(folder) if not it.name.endswith(".tmp")]
    except FileNotFoundError:
        return []


class KnownImages:
    def __init__(self, home: Path) -> None:
        self._home = home
        self._read: dict[tuple[str, int], Image] = {}
        self._stored: dict[Path, tuple[int, list[Image]]] = {}  # by store, with its last change
        self._doubted: dict[bytes, None] = {}
        self._saved = b""
        with suppress(OSError):
            data = self._saved = (home / DOUBTED).read_bytes()
            self._doubted = {
                data[at : at + DOUBT_BYTES]: None for at in range(0, len(data), DOUBT_BYTES)
            }

    def read_stores(self) -> None:
        """Those that the hook has named and the usual ones, as far as this user may read them."""
        if not (folder := self._home / STORES).exists():
            return
        data = Path(os.environ.get("XDG_DATA_HOME") or os.path.expanduser("~/.local/share"))
        stores = {Path("/var/lib/containerd"), *map(Path.readlink, folder.iterdir())}
        for each in (data, Path("/var/lib")):
            with suppress(OSError):
                stores.update(each.glob("containers/storage/*-images"))
                stores.update(each.glob("docker/image/*"))
        for store in stores:
            with suppress(OSError, UnknownImage):
                if (changed := last_change(str(store))) != self._stored.get(store, (0,))[0]:
                    old = {it.key for it in self._stored.get(store, (0, []))[1]}
                    self._stored[store] = changed, (images := stored_images(str(store)))
                    # A base or a container may outlive its image.
                    for image in [it for it in images if it.key not in old][-MAX_IMAGES // 2 :]:
                        remember(self._home, image)

    def note_doubts(self, doubted: Iterable[bytes], judged: Iterable[str]) -> None:
        """They stand in for the stops of images that the agent has not met."""
        if (self._home / STORES).exists():
            self._doubted |= dict.fromkeys(doubted)
            for digest in judged:
                self._doubted.pop(bytes.fromhex(digest)[:DOUBT_BYTES], None)
            if len(self._doubted) > MAX_DOUBTS:
                self._doubted = dict.fromkeys([*self._doubted][-MAX_DOUBTS:])
            if (data := b"".join(self._doubted)) != self._saved:
                replace_file(self._home / DOUBTED, data)
                self._saved = data

    def images(self) -> list[Image]:
        found = {}
        for file in _files(self._home / KNOWN):
            with suppress(*UNREADABLE):  # a power cut may have emptied it
                key = file.name, file.stat().st_mtime_ns
                found[key] = self._read.get(key) or Image(**read_json(file.path))
        self._read = found
        stored = (it for _, images in self._stored.values() for it in images)
        return list({it.key: it for it in (*found.values(), *stored)}.values())
