"""Answering pulls: manifests and blobs."""

from aiohttp import web

from keelmirror.ecosystems.linked import BLOB, MANIFEST, file_by_digest, version_of
from keelmirror.ecosystems.oci import OCI
from keelmirror.ecosystems.oci.manifests import read_manifest
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refusal, Refused
from keelmirror.machine.oci.names import Repository, repository, required_digest
from keelmirror.machine.oci.routes import OciProblem
from keelmirror.machine.oci.staging import Staging
from keelmirror.machine.registry import Exchange, Problem, json_answer

DIGEST_HEADER = "Docker-Content-Digest"


async def ping(exchange: Exchange) -> web.StreamResponse:
    """Some clients send a password only to a registry that has asked for one here."""
    response = json_answer({})
    response.headers["Docker-Distribution-API-Version"] = "registry/2.0"
    response.headers["WWW-Authenticate"] = 'Basic realm="keel"'
    return response


async def unsupported(exchange: Exchange) -> web.StreamResponse:
    request = exchange.request
    raise OciProblem(404, "UNSUPPORTED", f"this registry has no {request.method} {request.path}")


async def manifest(exchange: Exchange) -> web.StreamResponse:
    place, reference = await repository(exchange), exchange.parts["reference"]
    if ":" not in reference:
        try:
            OCI.check_tag(reference)
        except KeelError as error:
            raise Problem(404, str(error)) from None
        tag = Target(OCI.name, place.project.project, reference)
        reference = (
            await exchange.client.tagged(tag, from_upstream=place.is_upstreams)
        ).version or ""
    file = file_by_digest(place.project, required_digest(reference), MANIFEST)
    if refusals := await _own_refusals(exchange, place, file):
        raise Refused(refusals)
    body = await exchange.content(_with_digest(file))
    headers = {DIGEST_HEADER: reference, "ETag": f'"{reference}"', "Cache-Control": "no-store"}
    headers["Content-Type"] = (found := read_manifest(body)).media_type
    exchange.watch_image(place.project, required_digest(reference), found.contents.parts)
    return web.Response(body=body, headers=headers)


async def blob(exchange: Exchange) -> web.StreamResponse:
    place, digest = await repository(exchange), required_digest(exchange.parts["reference"])
    file, headers = file_by_digest(place.project, digest, BLOB), {DIGEST_HEADER: version_of(digest)}
    if not (refusals := await _own_refusals(exchange, place, file)):
        return await exchange.serve_exactly(_with_digest(file), headers)
    staged = Staging(exchange.home, place.project).find(digest)
    if staged and not await exchange.stops([Target(digest=digest)]):
        if isinstance(staged.source, Target):
            return await exchange.serve_exactly(staged.source, headers)
        headers |= {"Content-Type": "application/octet-stream", "Cache-Control": "no-store"}
        return web.FileResponse(staged.source, headers=headers)
    error = Refused(refusals)
    if error.cause is Cause.REVOKED and exchange.request.method == "HEAD":
        # A push then sends it, and either succeeds or gets an answer that has room for the reason.
        raise Problem(404, str(error))
    raise error


def _with_digest(file: Target) -> Target:
    """So that bytes which the repository lacks are refused as stopped, and not sought upstream."""
    return file.with_digest(required_digest(file.version or ""))


async def _own_refusals(exchange: Exchange, place: Repository, file: Target) -> list[Refusal]:
    """Asking first keeps the company's own names from intake, and pushes from waiting for it."""
    return [] if place.is_upstreams else await exchange.verdicts([_with_digest(file)])
