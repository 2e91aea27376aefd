"""What is known of the image that a container was made from."""

import os
from _json import encode_basestring_ascii, make_scanner
from binascii import crc32

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

# What reading another program's files may raise, where they are not as expected.
UNREADABLE = (OSError, ValueError, LookupError, TypeError, AttributeError)
KNOWN = "images/known"  # in KEEL_HOME: an `Image` under each key
STORES = "images/stores"  # there too: a link to each runtime's store that the hook has read
ALLOWED = "images/allowed"  # an empty file for the configuration of each that the catalog allows
DOUBTED = (
    "images/doubted"  # the starts of the digests that beats have doubted, and nobody has judged
)
DOUBT_BYTES = 8  # as in `verify.records`, which takes too long to import
SETTINGS = "images/settings.json"  # the configuration by which the hook asks without an agent
VERDICT_SECONDS = 30  # for which a start waits for mirrors that are busy, or with --strict
SOCKET = "starts"  # at which the agent answers the hook
COMMANDS = "podman", "docker"  # which copy from images without a container
SHIM = "containerd-shim-"  # how the names of containerd's shims start


class UnknownImage(Exception):
    """The message says why it cannot be told."""


class UnknownBase(UnknownImage):
    def __init__(self) -> None:
        super().__init__("it is a step of BuildKit outside Docker's overlay2 store")


class MadeFromFolder(UnknownImage):
    def __init__(self, images: "list[Image] | None" = None, store: str = "") -> None:
        super().__init__("it was made from a folder")
        self.images, self.store = images or [], store  # that it has the files of, or mounts


class Image:
    """Digests are SHA-256, in hex."""

    def __init__(
        self,
        key: str,
        names: list[str],
        manifests: list[str],
        blobs: list[str],
        indexes: list[str] | None = None,
        layers: list[str] | None = None,
        steps: list[str] | None = None,
        inherited: list[str] | None = None,
    ) -> None:
        self.key = key  # by which it is remembered
        self.names = names  # as the runtime has them, with host and tag
        self.manifests = manifests  # its indexes too
        self.blobs = blobs  # its configuration, and then its layers
        # Earlier releases did not say which of several manifests are indexes.
        self.indexes = manifests * (len(manifests) > 1) if indexes is None else indexes
        self.layers = layers or []  # unpacked, as its configuration lists them
        self.steps = steps or []  # checksums of its history. One that made a layer starts with +
        self.inherited = inherited or []  # the names of the settings that a build on it keeps

    def configure(self, config: "Any") -> None:
        self.layers = list((config.get("rootfs") or {}).get("diff_ids") or ())
        self.steps = [
            "+" * (not it.get("empty_layer")) + f"{crc32(ascii(it.get('created_by')).encode()):x}"
            for it in config.get("history") or ()
            if it
        ]
        variables = (config.get("config") or {}).get("Env") or ()
        self.inherited = [it.partition("=")[0] + "=" for it in variables if it]
        self.inherited += ["created"] * bool(config.get("created"))

    def add(self, digest: str, manifest: "Any") -> None:
        self.manifests += sha256_of([digest])
        self.indexes += sha256_of([digest] * ("manifests" in manifest))
        parts = [manifest.get("config"), *(manifest.get("layers") or ())]
        self.blobs += sha256_of([it["digest"] for it in parts if it])

    @property
    def config(self) -> str:
        return self.blobs[0] if self.blobs else ""

    @property
    def digests(self) -> list[str]:
        return list(dict.fromkeys(self.manifests + self.blobs))

    @property
    def own_digests(self) -> list[str]:
        """Without its indexes, of which one may be stopped for another platform's sake."""
        return [it for it in self.digests if it not in self.indexes]

    def has_layers_of(self, other: "Image") -> bool:
        return bool(other.layers) and self.layers[: len(other.layers)] == other.layers

    def only_configures(self, images: "list[Image]") -> bool:
        """Whether it is built on one of these, and adds no layer."""
        same = (it for it in images if it.layers == self.layers)
        return any(self.is_built_on(it) and not it.is_built_on(self) for it in same)

    def was_allowed(self, home: str) -> bool:
        return os.path.isfile(f"{home}/{ALLOWED}/{self.config}")

    def is_built_on(self, other: "Image") -> bool:
        """Whether it starts with the other's layers, and nothing shows that it came first or went
        another way. A step such as ENV makes no layer, so layers alone do not tell.
        """
        if not self.has_layers_of(other):
            return False
        if self.steps == other.steps:  # some tools record none
            return set(self.inherited) >= set(other.inherited)
        layered = [at + 1 for at, it in enumerate(other.steps) if it.startswith("+")]
        is_rewritten = not layered or self.steps[: layered[-1]] != other.steps[: layered[-1]]
        return is_rewritten or self.steps[: len(other.steps)] == other.steps

    @property
    def depth(self) -> tuple[int, ...]:
        return len(self.layers), len(self.steps), 0 if self.steps else len(self.inherited)

    def bases_among(self, images: "list[Image]") -> "list[list[Image]]":
        """Those that it stops with, in groups that are equally near, the nearest first.

        Having an image's layers is enough, since nothing tells what that was stopped for.
        """
        groups: dict[tuple[int, ...], list[Image]] = {}
        for base in filter(self.has_layers_of, images):
            depth = base.depth if self.is_built_on(base) else (len(base.layers), -1)
            groups.setdefault(depth, []).append(base)
        return [groups[it] for it in sorted(groups, reverse=True)]

    def encoded(self) -> bytes:
        quoted = encode_basestring_ascii
        lists = {name: it for name, it in vars(self).items() if name != "key"}
        fields = (f'"{name}":[{",".join(map(quoted, it))}]' for name, it in lists.items())
        return f'{{"key":{quoted(self.key)},{",".join(fields)}}}'.encode()


def sha256_of(digests: list[str]) -> list[str]:
    """In hex, and without those of other kinds."""
    found = (it[7:] for it in digests if it.startswith("sha256:"))
    return [it for it in found if len(it) == 64 and not it.strip("0123456789abcdef")]


class _Defaults:
    strict, object_hook, object_pairs_hook = True, None, None
    parse_int, parse_float, parse_constant = int, float, float


def parse_json(data: bytes) -> "Any":
    """With the parser of `json` alone, since importing the rest would double the hook's time."""
    try:
        return make_scanner(_Defaults())(data.decode().lstrip(), 0)[0]  # type: ignore[arg-type]
    except (StopIteration, SystemError):  # the latter if it cannot import its own error
        raise ValueError("it is not JSON") from None


def read_json(*path: str) -> "Any":
    with open(os.path.join(*path), "rb") as file:
        return parse_json(file.read())
