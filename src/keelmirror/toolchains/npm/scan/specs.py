"""What npm's ways of naming a dependency point at: a release, a local tarball or git."""

import platform
import re
import sys
from base64 import b64decode
from urllib.parse import unquote

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.pins import GIT_ARCHIVE
from keelmirror.ecosystems.targets import Target

GIT = re.compile(rf"{GIT_ARCHIVE}|[^#]*\.git(#|$)")
# Git, and folders on this machine: what comes from them is no registry's file.
SOURCE_TREE = re.compile(
    r"(git(\+\w+|hub|lab)?|bitbucket|gist|ssh|file|link|portal|workspace|exec):"
    r"|git@|\.\.?$|~/|[^:/]*+/[^:#]*+(#|$)",
    re.I,
)
_TARBALL_URL = re.compile(r"/((?:@[^/]++/)?([^/]++))/-/(?:@[^/]++/)?\2-([^/]+)\.tgz(?:[#?]|$)")
_LOCAL = re.compile(
    r"(?:@?[^@:]+@(?=file:|[./~]))?(?:file:(?://)?)?([^:]+\.(?:tgz|tar\.gz|tar))", re.I
)
_ALIAS = re.compile(r"npm:((?:@[^/@]+/)?[^/@]+)(?:@(.*))?")
_CPU = {"x86_64": "x64", "aarch64": "arm64"}.get(platform.machine(), platform.machine())


def release_in_url(url: str) -> Target | None:
    """The release whose tarball a registry keeps at this URL."""
    named = _TARBALL_URL.search(unquote(url))
    version = named and semver.clean(named[3])
    return Target("npm", named[1], version) if named and version else None


def aliased(name: str, spec: str) -> tuple[str, str]:
    """The real name and its range, where the spec may be `npm:real@range`."""
    if alias := _ALIAS.fullmatch(spec):
        return alias[1], alias[2] or ""
    return name, spec


def local_tarball(spec: str) -> str | None:
    """The path in `x.tgz`, `file:x.tgz` or `name@file:x.tgz`."""
    named = _LOCAL.fullmatch(spec)
    return named[1] if named else None


def sha256_in(integrity: str) -> tuple[bytes, ...]:
    """Those of a Subresource Integrity string."""
    return tuple(map(b64decode, re.findall(r"\bsha256-([A-Za-z0-9+/]{43}=)", integrity)))


def suits_this_machine(systems: object, processors: object) -> bool:
    """Whether a package's `os` and `cpu` fields may admit this machine."""
    return all(
        not listed or ours in str(listed) or "!" in str(listed)
        for listed, ours in ((systems, sys.platform), (processors, _CPU))
    )
