"""The files that a stop takes out of the installers' private caches."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.pins import digest_of
from keelmirror.ecosystems.targets import Target


class Eviction:
    """Where a cache does not show which package an entry is, the entry counts as stopped."""

    def __init__(self, sizes: Mapping[Target, int], digest_starts: Iterable[bytes]) -> None:
        """A key without a file's name was bundled in another package, or was a local archive."""
        self.files, self._digest_starts = [*sizes], tuple(filter(None, digest_starts))
        self._releases = {it.release.prefix for it in sizes}
        self._sizes = {size for file, size in sizes.items() if file.filename}
        self._may_be_bundled = any(
            ecosystem(it.ecosystem).bundles for it in sizes if not it.filename
        )

    def has(self, release: Target | None) -> bool:
        return bool(release and {release.release.prefix, release.whole.prefix} & self._releases)

    def may_be_in(self, releases: Iterable[Target | None]) -> bool:
        """For an entry that is named after these releases, or after none."""
        named = [it for it in releases if it]
        return self._may_be_bundled or not named or any(map(self.has, named))

    def may_have_size(self, size: int) -> bool:
        return self._may_be_bundled or size in self._sizes

    def has_bytes_of(self, path: Path) -> bool:
        with suppress(FileNotFoundError):
            return digest_of(path).startswith(self._digest_starts)
        return False

    def archives_among(self, paths: Iterable[Path]) -> Iterator[Path]:
        """By their content, since an archive may be cached under any name."""
        for path in paths:
            with suppress(FileNotFoundError):
                is_alike = self.may_have_size(path.stat().st_size)
                if is_alike and (self._may_be_bundled or self.has_bytes_of(path)):
                    yield path


def all_but(folder: Path, *known: str) -> list[Path]:
    """The entries that match none of these glob patterns."""
    return [it for it in folder.glob("*") if not any(map(it.match, known))]
