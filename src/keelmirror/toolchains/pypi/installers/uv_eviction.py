"""Taking releases out of a cache of uv's, from which other programs may be running."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from packaging.version import Version

from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.ecosystems.pypi.filenames import release_of
from keelmirror.toolchains.installers.eviction import Eviction, all_but
from keelmirror.toolchains.pypi.scan import holdings

_BUCKETS = "archive wheels sdists environments builds simple interpreter git python binaries files"
# The notes by which it finds its builds and local archives again. A running build keeps its
# folder, unless that is from git and so has no note.
_DERIVED = (
    *(f"sdists-v*/{'*/' * depth}revision.*" for depth in (2, 3, 4)),
    *("sdists-v*/git", "wheels-v*/*/*/*/*.rev"),
)


def evict_from_cache(cache: Path, stopped: Eviction) -> Iterator[Path]:
    for project in {it.project for it in stopped.files}:
        for place in ("wheels-v*/pypi", "wheels-v*/*/*", "sdists-v*/pypi", "sdists-v*/index/*"):
            for entry in cache.glob(f"{place}/{project}/*"):
                if _may_be_stopped(project, entry.name.partition("-")[0], stopped):
                    yield entry
                    if entry.is_symlink():  # to the wheel, whatever that calls itself
                        yield from cache.glob(f"archive-v*/{entry.readlink().name}")
    for unpacked in ("archive-v*/*", "[ae]*-v*/*/lib/*/site-packages"):  # wheels, environments
        for info in cache.glob(f"{unpacked}/*.dist-info"):
            with suppress(FileNotFoundError):
                if any(stopped.has(it.release) for it in holdings.installed(info)):
                    yield cache.joinpath(*info.relative_to(cache).parts[:2])
    yield from (it for pattern in _DERIVED for it in cache.glob(pattern))
    yield from all_but(cache, ".*", "CACHEDIR.TAG", *(f"{it}-v*" for it in _BUCKETS.split()))


def _may_be_stopped(project: str, version: str, stopped: Eviction) -> bool:
    """uv cuts a long version short, so its local label does not count."""
    with suppress(*READ_ERRORS):
        ours = (it for it in stopped.files if it.project == project)
        return Version(version).public in [Version(it.version or "").public for it in ours] or (
            stopped.has(release_of(project, version))
        )
    return True
