"""Answering Cargo's requests."""

import asyncio
import json
import re
from contextlib import suppress

from aiohttp import web
from msgspec.structs import replace

from keelmirror.ecosystems.cargo.names import (
    file_of,
    filename_of,
    release_of,
    releases_in,
    whole_filename,
)
from keelmirror.ecosystems.documents import Table
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import MALFORMED
from keelmirror.errors import Cause, KeelError, Refused
from keelmirror.toolchains.cargo.installers import kept_addresses
from keelmirror.toolchains.registry.interface import (
    Exchange,
    NoRoute,
    Problem,
    json_answer,
)
from keelmirror.wire.writes import MAX_FILE_BYTES, Notice

MAX_DETAILS = 16 << 20  # the JSON before a published file, which has its whole README
_PATIENCE = 2.0  # seconds
_NAMES_ITS_CRATE = re.compile(
    r"https?://([^{]*|.*/\{crate\}(/\{version\}/download|-\{version\}\.crate)"
    r"|(?=[^?]*\{crate\})(?=[^?]*\{version\})[^?]*\{sha256-checksum\}.*)"
)
_CRATES_IO = {"dl": "https://static.crates.io/crates", "api": "https://crates.io"}


async def _require_cargo(exchange: Exchange) -> None:
    """Other registries may have paths of the same shape."""
    is_cargos = exchange.sure or "cargo-protocol" in exchange.request.headers
    if not (is_cargos or await exchange.is_at_upstream()):  # pnpm fetches crates too
        raise NoRoute


async def config(exchange: Exchange) -> web.StreamResponse:
    await _require_cargo(exchange)
    if exchange.request.url.host == "index.crates.io":
        return json_answer(_CRATES_IO)
    await exchange.require_login()
    base = exchange.base
    settings: Table = {
        "dl": base + kept_addresses.DOWNLOADS,
        "api": base.rstrip("/"),
    }
    settings |= {} if exchange.sure else await _own_addresses(exchange, settings["dl"])
    if "Authorization" in exchange.request.headers:
        settings["auth-required"] = True
    return json_answer(settings)


async def _own_addresses(exchange: Exchange, instead: str) -> Table:
    """Cargo keeps these in the user's home, where a run without keel uses them too. So it gets the
    index's own, if that answers at once and they show which crate each download is.
    Otherwise they are put back once its command has ended.
    """
    usable, answered = Table(), asyncio.Event()

    async def ask(_: object) -> None:
        with suppress(KeelError, *MALFORMED):
            _, page = await exchange.hosts_page(needed=False, may_be_source=False)
            if _NAMES_ITS_CRATE.fullmatch((own := json.loads(page))["dl"]):
                usable.update({key: own[key] for key in ("dl", "api") if key in own})
            kept_addresses.remember(instead, page)
        answered.set()

    exchange.in_background(ask)
    with suppress(TimeoutError):
        async with asyncio.timeout(_PATIENCE):
            await answered.wait()
    return usable


async def index_file(exchange: Exchange) -> web.StreamResponse:
    await _require_cargo(exchange)
    return await exchange.serve_listing(exchange.project(exchange.parts["name"]))


def _release(exchange: Exchange) -> Target:
    if not (release := release_of(exchange.parts["name"], exchange.parts["version"])):
        raise Problem(404, "that is no crate's name and version")
    return release


async def download(exchange: Exchange) -> web.StreamResponse:
    digest = bytes.fromhex(exchange.parts.get("digest", ""))
    return await _serve(exchange, _release(exchange), digest)


async def other_download(exchange: Exchange) -> web.StreamResponse:
    """A git index is passed on, so its own `dl` puts name, version and checksum in any order."""
    if exchange.sure or not exchange.request.headers.get("User-Agent", "").startswith("cargo"):
        raise NoRoute
    guesses, digest = releases_in(exchange.parts["path"])
    files = [file_of(it).with_digest(digest) for it in guesses]  # a deleted one is still known
    refusals = await exchange.client.verdicts(files, installed=True) if files else []
    unknown = {it.position for it in refusals if it.cause is Cause.UNLISTED}
    known = [it for at, it in enumerate(guesses) if at not in unknown]
    # Only a checksum makes it safe to take a guess from upstream.
    if not (likely := known or (guesses if digest else [])):
        raise NoRoute
    exchange.guessed = True
    for guess in likely[:-1]:
        try:
            return await _serve(exchange, guess, digest)
        except Refused as error:
            if error.cause is not Cause.UNLISTED:
                raise
    return await _serve(exchange, likely[-1], digest)


async def _serve(exchange: Exchange, release: Target, digest: bytes) -> web.StreamResponse:
    files, known = [file_of(release)], []
    with suppress(Refused):  # asking for the file will say why
        known = await exchange.builds(release.whole)  # of a project, all its releases
    if sum(filename_of(it) == files[0].filename for it in known) > 1:
        files.insert(0, replace(files[0], filename=whole_filename(release)))
    return await exchange.serve_file([it.with_digest(digest) for it in files])


async def publish(exchange: Exchange) -> web.StreamResponse:
    """The details come first, and are passed over: the file's own Cargo.toml is what counts."""
    body = exchange.request.content

    async def length(limit: int) -> int:
        if (size := int.from_bytes(await body.readexactly(4), "little")) > limit:
            raise Problem(413, f"a part of the request is over the limit of {limit >> 20} MiB")
        return size

    async with exchange.publisher() as publisher:
        try:
            await body.readexactly(await length(MAX_DETAILS))
            size = await length(MAX_FILE_BYTES)
            with publisher.path.open("wb") as file:
                while left := size - file.tell():
                    await asyncio.to_thread(file.write, await body.readexactly(min(left, 1 << 20)))
        except asyncio.IncompleteReadError:
            raise Problem(400, "the request is shorter than it says") from None
        return await publisher.publish("package.crate")


async def yank(exchange: Exchange) -> web.StreamResponse:
    release, text = _release(exchange), "yanked" if exchange.request.method == "DELETE" else None
    async with exchange.publisher() as publisher:
        return await publisher.write(
            [Notice("cargo", release.project, release.version or "", text)]
        )
