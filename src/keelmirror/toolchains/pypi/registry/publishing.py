"""Taking the upload form of twine, uv and Poetry."""

from hashlib import sha256
from pathlib import Path

from aiohttp import BodyPartReader, web

from keelmirror.toolchains.registry.interface import Exchange, Problem

MAX_UPLOAD = 16 << 30
_STEP = 1 << 20


async def upload(exchange: Exchange) -> web.Response:
    async with exchange.publisher() as publisher:
        return await publisher.publish(await _receive_form(exchange.request, publisher.path))


async def _receive_form(request: web.Request, path: Path) -> str:
    """Save the file of an upload form, and give its name."""
    if request.content_type != "multipart/form-data":
        raise Problem(400, "an upload is a multipart form")
    filename, stated, digest = None, None, sha256()
    try:
        async for part in await request.multipart():
            if not isinstance(part, BodyPartReader):
                raise ValueError("it is nested")
            if part.name == "sha256_digest":
                stated = (await part.text()).strip().lower()
            elif part.name == "content":
                if filename:
                    raise ValueError("it has two files")
                filename = part.filename
                with path.open("wb") as file:
                    while chunk := await part.read_chunk(_STEP):
                        digest.update(chunk)
                        file.write(chunk)
                        if file.tell() > MAX_UPLOAD:
                            raise Problem(413, f"the file is over {MAX_UPLOAD >> 30} GiB")
    except ValueError as error:
        raise Problem(400, f"the upload form cannot be read: {error}") from None
    if not filename:
        raise Problem(400, "the upload form has no file under `content`")
    if stated and stated != digest.hexdigest():
        raise Problem(400, f"{filename} does not match the sha256_digest that came with it")
    return filename
