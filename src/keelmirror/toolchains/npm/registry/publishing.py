"""Taking what `npm publish`, `npm deprecate` and `npm dist-tag` send."""

import asyncio
from typing import Any

import msgspec
from aiohttp import web

from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.registry.interface import Exchange, Problem, json_answer, read_json
from keelmirror.wire.writes import Notice, Tag

MAX_REQUEST = 256 << 20  # npm sends the tarball inside JSON, so it is held in memory
_UNTOUCHED = "\N{ZERO WIDTH SPACE}"
_NOTICES_BEFORE = "_keelNotices"


class _Attachment(msgspec.Struct):
    data: bytes


class _Version(msgspec.Struct):
    deprecated: str | None = None


class _Packument(msgspec.Struct):
    versions: dict[str, _Version]
    tags: dict[str, str] = msgspec.field(name="dist-tags", default_factory=dict)
    attachments: dict[str, _Attachment] = msgspec.field(name="_attachments", default_factory=dict)
    before: dict[str, str | None] = msgspec.field(name=_NOTICES_BEFORE, default_factory=dict)


def for_editing(page: dict[str, Any]) -> dict[str, Any]:
    """`npm deprecate` sends this back whole. Its own edits can be told from what others have done
    meanwhile only if the notices that it started from come back too.

    Each notice gets a mark, which is gone if the user has stated the same one again.
    """
    versions = {
        version: each | {"deprecated": each["deprecated"] + _UNTOUCHED}
        if isinstance(each.get("deprecated"), str)
        else each
        for version, each in page["versions"].items()
    }
    before = {version: each.get("deprecated") for version, each in versions.items()}
    return page | {"versions": versions, _NOTICES_BEFORE: before}


def _is_stated(sent: _Packument, version: str, notice: str | None) -> bool:
    wanted = sent.versions[version].deprecated
    return wanted != sent.before[version] if version in sent.before else (wanted or None) != notice


async def put_package(exchange: Exchange) -> web.Response:
    """`npm publish`, or without a tarball, `npm deprecate`."""
    package = exchange.project(exchange.parts["name"])
    async with exchange.publisher() as publisher:
        sent = await read_json(exchange.request, _Packument, MAX_REQUEST)
        if not sent.attachments:
            ops = [
                Notice("npm", package.project, offer.entry.version, wanted.deprecated or None)
                for offer in (await exchange.listing(package)).offers
                if (wanted := sent.versions.get(offer.entry.version))
                and _is_stated(sent, offer.entry.version, offer.notice)
            ]
            return await publisher.write(ops) if ops else json_answer({})
        tarballs = [each.data for name, each in sent.attachments.items() if name.endswith(".tgz")]
        if len(tarballs) != 1 or len(sent.versions) != 1 or len(sent.tags) > 1:
            raise Problem(400, "a publish has one version, one tarball and at most one tag")
        await asyncio.to_thread(publisher.path.write_bytes, tarballs[0])
        stated = Target("npm", package.project, next(iter(sent.versions)))
        return await publisher.publish("package.tgz", stated, next(iter(sent.tags), ""))


async def set_tag(exchange: Exchange) -> web.Response:
    request, package = exchange.request, exchange.project(exchange.parts["name"])
    async with exchange.publisher() as publisher:
        version = await read_json(request, str) if request.method == "PUT" else None
        return await publisher.write([Tag("npm", package.project, exchange.parts["tag"], version)])


async def unpublish(exchange: Exchange) -> web.Response:
    raise Problem(405, "nothing is unpublished here: use `keel revoke` or `keel hold`")
