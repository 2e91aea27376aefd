"""Telling whether a zip in Yarn's cache was made from a tarball, or from a folder or a commit."""

import re
from contextlib import suppress
from hashlib import sha512
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS, file_reader
from keelmirror.toolchains.npm.scan.specs import GIT, local_tarball

_EITHER = re.compile(r"-(?:file|https?)-([0-9a-f]{10})[-.]")
_RESOLUTION = re.compile(r'^  resolution: "(?:@([^/"]++)/)?([^@"]++)@((?:file|https?):.*)"$', re.M)


def is_from_tarball(path: Path, cwd: Path) -> bool:
    """Its name has the hash of its locator. It counts as a source only if a lockfile says so."""
    if not (named := _EITHER.search(path.name)):
        return False
    for folder in (*path.parents, cwd, *cwd.parents):
        with suppress(*READ_ERRORS):
            if named[1] in _sources_in(folder / "yarn.lock"):
                return False
    return True


@file_reader
def _sources_in(lockfile: str) -> set[str]:
    return {
        _hash(_hash(scope + name) + reference)[:10]
        for scope, name, reference in _RESOLUTION.findall(lockfile)
        if GIT.match(reference)
        or (reference.startswith("file:") and not local_tarball(re.split("#|::", reference)[0]))
    }


def _hash(text: str) -> str:
    return sha512(text.encode()).hexdigest()
