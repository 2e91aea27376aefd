"""Having intake admit only what is locked or installed, so that no stranger takes a team's name."""

import base64
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from keelmirror.client.upstream import admitting_only
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import integrity_hashes, usable_hashes
from keelmirror.errors import Cause, KeelError, Refused
from keelmirror.toolchains.scan.installed_files import Files
from keelmirror.wire.wants import OTHER_BYTES, START_BYTES, Condition

MAX_MEMBERS = 5000
_WITH_ALL_HASHES = "pypi", "npm", "cargo"  # whose pins leave no file of a release out


def of_pins(pins: Iterable[Pin], file: Target) -> Condition | None:
    """By a lockfile's hashes of its release."""
    hashes = list[tuple[str, bytes]]()
    for pin in pins if file.ecosystem in _WITH_ALL_HASHES else ():
        if pin.release and pin.release.release == file.release:
            others = usable_hashes(integrity_hashes(pin.integrity))
            hashes += [("sha256", it) for it in pin.digests]
            hashes += [(name, bytes.fromhex(it)) for name, it in others.items()]
    return Condition.locked(hashes)


def of_files(files: Files, *, may_add: bool) -> Condition:
    """By an installed package's files, less those that installers rewrite."""
    plain = [(path, [*it]) for path, it in files.items() if len(it) == 1][:MAX_MEMBERS]
    digests = (
        (path, base64.urlsafe_b64decode(it.partition("=")[2] + "=")) for path, (it,) in plain
    )
    names = ((path.encode(errors="replace").decode(), it) for path, it in digests)
    return Condition(members=tuple((it[:START_BYTES], path * may_add) for path, it in names))


@contextmanager
def as_locked(files: Iterable[tuple[Target, Iterable[tuple[str, bytes]]]]) -> Iterator[None]:
    """For an install of some files, each with its locked hashes."""
    hashes = defaultdict[Target, list[tuple[str, bytes]]](list)
    for file, own in files:
        hashes[file] += own
    try:
        with admitting_only(lambda it: Condition.locked(hashes.get(it, ()))):
            yield
    except Refused as error:
        other = next((it for it in error.refusals if it.reason == OTHER_BYTES), None)
        if other and error.cause is not Cause.REVOKED:
            raise KeelError(
                f"{other.package} does not match the lockfile's hash: {OTHER_BYTES}. If it is your"
                " own package, publish it, or make its registry an upstream"
            ) from None
        raise
