"""Receiving a file that is to be published: only whole, and only as its request describes it."""

import hashlib
from base64 import b64decode
from collections.abc import Iterator
from pathlib import Path

from aiohttp import web

from keelmirror.toolchains.registry.problems import Problem

_ALGORITHMS = {"md5": "md5", "sha": "sha1", "sha-256": "sha256", "sha-512": "sha512"}
_BY_HEX_DIGITS = {
    2 * hashlib.new(it, usedforsecurity=False).digest_size: it for it in _ALGORITHMS.values()
}
# With each of these, the body is only a part of a file, or is not to be stored as it is.
_NOT_WHOLE = "Content-Range", "Range", "Upload-Offset", "X-Update-Range", "X-Explode-Archive"


async def receive(request: web.Request, path: Path, limit: int) -> None:
    """Write a request's body to a file. A version is taken for good, so any doubt is a Problem."""
    _require_plain_body(request)
    too_large = Problem(413, f"the file is over the limit of {limit >> 20:,} MiB")
    if (request.content_length or 0) > limit:
        raise too_large
    try:
        stated = list(_checksums(request))
    except (ValueError, KeyError):
        raise Problem(400, "a checksum in the request's headers cannot be read") from None
    hashes = {name: hashlib.new(name, usedforsecurity=False) for _, name, _ in stated}
    with path.open("wb") as spool:
        async for chunk in request.content.iter_any():
            if spool.tell() + spool.write(chunk) > limit:
                raise too_large
            for each in hashes.values():
                each.update(chunk)
    for header, name, digest in stated:
        if hashes[name].digest() != digest:
            raise Problem(400, f"the body does not have the checksum in its {header}")


def _require_plain_body(request: web.Request) -> None:
    headers = request.headers
    if headers.get("X-Checksum-Deploy", "false").lower() != "false":
        raise Problem(404, "no file is published by its checksum alone: send its bytes")
    if name := next((it for it in _NOT_WHOLE if headers.get(it, "false") != "false"), None):
        raise Problem(400, f"an upload takes no {name}: send the whole file in one request")
    if headers.get("Upload-Complete", "?1") != "?1":
        raise Problem(400, "an upload cannot be resumed: send the whole file in one request")
    if any(it.lower() not in ("", "identity") for it in headers.getall("Content-Encoding", ())):
        raise Problem(415, "an upload takes no Content-Encoding: send the file as it is")
    if headers.get("Transfer-Encoding", "chunked").lower() != "chunked":
        raise Problem(400, "an upload takes no Transfer-Encoding but chunked")
    if request.content_type.startswith("multipart/"):
        raise Problem(415, "the body must be the file itself and no form, as with `curl -T FILE`")
    if request.content_length is None and "Transfer-Encoding" not in headers:
        raise Problem(411, "the request has no body: send the file, as with `curl -T FILE`")


def _checksums(request: web.Request) -> Iterator[tuple[str, str, bytes]]:
    """Each with its header and its algorithm."""
    for name in ("", *_ALGORITHMS.values()):
        for text in request.headers.getall(header := f"X-Checksum-{name.title()}".rstrip("-"), ()):
            if text:
                yield header, name or _BY_HEX_DIGITS[len(text)], bytes.fromhex(text)
    for text in request.headers.getall("Content-MD5", ()):
        yield "Content-MD5", "md5", b64decode(text, validate=True)
    for header in ("Content-Digest", "Repr-Digest", "Digest"):
        for text in request.headers.getall(header, ()):
            fields = (it.partition(";")[0].strip().split("=", 1) for it in text.split(","))
            known = [(name.lower(), it) for name, it in fields if name.lower() in _ALGORITHMS]
            if not known:
                raise Problem(400, f"the {header} must have one of {', '.join(_ALGORITHMS)}")
            for name, value in known:
                yield header, _ALGORITHMS[name], b64decode(value.strip(":"), validate=True)
