"""Telling from its version that a release is somebody's own build of another."""

import re

# The words of an ordinary version. Go has none of these builds: a fork has a path of its own.
_ORDINARY = frozenset(
    [
        *("a", "b", "c", "m", "rc", "cr", "alpha", "beta", "milestone", "pre", "preview", "dev"),
        *("snapshot", "next", "canary", "nightly", "final", "release", "ga"),
    ]
)
WITH_BUILDS = "pypi", "npm", "maven", "cargo"


def is_build(kind: str, version: str) -> bool:
    """Such as 1.0+patched, 1.0.post1 or 1.0.0-acme.1."""
    words = re.findall("[a-z]+", version.lower())
    return kind in WITH_BUILDS and ("+" in version or not _ORDINARY.issuperset(words))
