"""Telling Maven that a stopped release has no POM.

Maven reads the POMs of versions that it does not choose, and asks for them as for a parent or a
BOM. A 403 fails all of these. After a 404 it fails without a parent or a BOM, and goes on without
a dependency's POM. If it then chooses that version, it is refused the jar.
"""

import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from keelmirror.ecosystems.maven.paths import file_of, path_of
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.toolchains.maven.scan.placed import way_round

if TYPE_CHECKING:  # which would load aiohttp before the agent needs it
    from keelmirror.toolchains.registry.interface import Exchange

_CALLED_ABSENT: dict[str, tuple[Target, float]] = {}  # by the POM's name, and when it last was


def is_vetted_maven(exchange: "Exchange") -> bool:
    """Only under `keel run` is the agent its proxy."""
    request = exchange.request
    is_proxied = request.secure or request.raw_path.startswith("http")
    return is_proxied and request.headers.get("User-Agent", "").startswith("Apache-Maven")


async def refusal_of(exchange: "Exchange", file: Target, refusals: Sequence[Refusal]) -> Refused:
    """A 404 only if all of the release is stopped, or its jar would come without dependencies."""
    error = Refused(_with_way_round(it, file) for it in refusals)
    is_pom = is_vetted_maven(exchange) and file == file_of(file, "pom")
    if is_pom and await exchange.stops([file_of(file, "jar", "any-classifier")]):
        _CALLED_ABSENT[str(file.filename)] = file, time.time()
        error.cause = Cause.UNLISTED  # which sets the status. The refusals keep their cause
    return error


def _with_way_round(refusal: Refusal, file: Target) -> Refusal:
    step = way_round(file)
    return refusal._replace(next_step=step) if refusal.state in ("revoked", "held") else refusal


def without_its_pom(jar: Path, reader_began: Callable[[], float]) -> Refusal | None:
    """Once a hold has ended, a Maven that believes the 404 would take the jar without its
    dependencies. It does for the rest of its build, and without `-U` for a day.
    """
    pom = jar.with_name(f"{jar.parent.parent.name}-{jar.parent.name}.pom")
    file, when = _CALLED_ABSENT.get(pom.name, (None, 0))
    if file and str(pom).endswith(path_of(file)) and (not pom.exists() or reader_began() <= when):
        why = "it would come without its dependencies, since its POM was stopped when Maven asked"
        return Refusal(jar.name, Cause.REVOKED, "unsafe", why, "build again, with `-U`")
    return None
