"""Stopping the builds that an upstream has made of a snapshot so far, and not its later ones.

The catalog has not seen them all. So a build numbered 0, which no deploy makes, stands for every
build up to its timestamp.
"""

import re
import time
from collections.abc import Iterable

from keelmirror.ecosystems.maven import SO_FAR
from keelmirror.ecosystems.maven.metadata import builds_in
from keelmirror.ecosystems.targets import Target

_STAMP = re.compile(r"(\d{8}\.\d{6})-\d+$")


def _stamp(release: Target) -> str:
    """Empty for a build without one, which so counts as earlier than all."""
    return found[1] if (found := _STAMP.search(release.version or "")) else ""


def so_far(snapshot: Target, page: bytes, now: float) -> list[Target]:
    """The builds that upstream's page names, and the one that stands for all until now. Nothing if
    they have no timestamps. A deploy's clock may be ahead.
    """
    named = [Target("maven", snapshot.project, it) for it in sorted(builds_in(snapshot, page))]
    if not named or not all(map(_stamp, named)):
        return []
    stamp = max(time.strftime("%Y%m%d.%H%M%S", time.gmtime(now)), *map(_stamp, named))
    start = (snapshot.version or "").removesuffix("SNAPSHOT")
    return [*named, Target("maven", snapshot.project, f"{start}{stamp}-0")]


def stands_for_others(build: Target) -> bool:
    return bool(re.fullmatch(SO_FAR, build.version or ""))


def standing_for(build: Target, known: Iterable[Target]) -> list[Target]:
    return [it for it in known if stands_for_others(it) and _stamp(it) >= _stamp(build)]
