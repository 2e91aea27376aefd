"""Turning away clients that are older than the operator allows."""

from contextlib import suppress
from functools import lru_cache

import msgspec
from aiohttp import web
from packaging.version import InvalidVersion, Version

from keelmirror.config import CLUSTER_SETTINGS
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.wire.census import OLDEST_CLIENT_SETTING
from keelmirror.wire.http import RELEASE_HEADER

_UNSAID = "0.4.0"  # the last release that did not send the header


def require_release(signed_catalog: SignedCatalog, request: web.Request, said: str = "") -> None:
    """Without beats such a client cannot install from its cache either."""
    if refusal := release_refusal(signed_catalog, release_of(request, said)):
        raise web.HTTPUpgradeRequired(text=refusal)


def release_of(request: web.Request, said: str = "") -> str:
    return request.headers.get(RELEASE_HEADER, said or _UNSAID)[:40]


def release_refusal(signed_catalog: SignedCatalog, release: str) -> str:
    setting = signed_catalog.view().setting(CLUSTER_SETTINGS, OLDEST_CLIENT_SETTING)
    return _refusal(bytes(setting), release) if setting else ""


@lru_cache(64)
def _refusal(setting: bytes, release: str) -> str:
    with suppress(InvalidVersion, msgspec.DecodeError):
        oldest = msgspec.json.decode(setting, type=str | None)
        if oldest and Version(release) < Version(oldest):
            return f"keel {release} is too old: the operator requires {oldest}. Upgrade keel"
    return ""
