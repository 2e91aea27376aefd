"""Python packages: the rules for their names and versions."""

import re
from collections.abc import Callable, Mapping, Sequence
from functools import lru_cache
from pathlib import Path
from typing import IO, TYPE_CHECKING, Any

from keelmirror.ecosystems.base import Ecosystem
from keelmirror.errors import KeelError

if TYPE_CHECKING:
    from keelmirror.ecosystems.listing import Listing, Offer, Page, UpstreamListing
    from keelmirror.ecosystems.manifest import Description, Manifest
    from keelmirror.ecosystems.queries import Query
    from keelmirror.ecosystems.upstream import UpstreamProtocol

_NAME = re.compile(r"[A-Za-z0-9]([A-Za-z0-9._-]{0,248}[A-Za-z0-9])?")
_SEPARATORS = re.compile(r"[-_.]+")
_PLAIN_VERSION = re.compile(
    r"(N(?:\.N)*)((?:(?:a|b|rc)N)?(?:\.postN)?(?:\.devN)?)".replace("N", "(?:0|[1-9][0-9]*)")
)


@lru_cache(maxsize=1 << 14)
def _release_id(version: str) -> str:
    # Most versions are in normal form, which spares a short install the import below.
    if plain := _PLAIN_VERSION.fullmatch(version):
        numbers, rest = plain.groups()
        while numbers.endswith(".0"):
            numbers = numbers[:-2]
        return numbers + rest
    from packaging.utils import canonicalize_version

    return canonicalize_version(version.strip().lower())


class PyPI(Ecosystem):
    name = "pypi"
    pin_separator = "=="
    suffixes = (".whl", ".tar.gz", ".zip", ".tgz")
    zip_suffixes = (".whl",)
    public_hosts = ("pypi.org", "files.pythonhosted.org")
    index = "simple/"
    resolves_by_files = True

    def normalize(self, project: str) -> str:
        if not _NAME.fullmatch(project):
            raise KeelError(f"{project[:300]!r} is not a valid PyPI project name")
        return _SEPARATORS.sub("-", project).lower()

    def release_id(self, version: str) -> str:
        return _release_id(version)

    def version_order(self, version: str) -> Any | None:
        from packaging.version import InvalidVersion, Version

        try:
            return Version(version)
        except InvalidVersion:
            return None

    def read_bundles(self, file: IO[bytes]) -> "Manifest":
        from keelmirror.ecosystems.pypi.archive import read_bundles

        return read_bundles(self, file)

    def upstream(self) -> "UpstreamProtocol":
        from keelmirror.ecosystems.pypi import upstream

        return upstream

    def describe(self, path: Path, filename: str) -> "Description":
        from keelmirror.ecosystems.pypi.archive import describe

        return describe(self, path, filename)

    def render(self, listing: "Listing", base_url: str, accept: str) -> "Page":
        from keelmirror.ecosystems.pypi.simple import project_page

        return project_page(listing, base_url, accept)

    def read_listing(self, project: str, url: str, document: dict[str, Any]) -> "UpstreamListing":
        from keelmirror.ecosystems.pypi.simple import read_listing

        return read_listing(url, document)

    def addresses(self, base_url: str, locked: Sequence[str]) -> "Callable[[Offer], str]":
        from keelmirror.ecosystems.pypi.simple import addresses

        return addresses(base_url, locked)

    def queries(self) -> "Mapping[str, Query]":
        from keelmirror.ecosystems.pypi.queries import QUERIES

        return QUERIES


ECOSYSTEM = PyPI()
