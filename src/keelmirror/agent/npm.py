"""The agent as an npm registry, under /npm/."""

from typing import Annotated

import msgspec
from aiohttp import web

from keelmirror.agent.answers import json_answer, read_json
from keelmirror.agent.files import serve_file
from keelmirror.agent.listings import base_url, unlisted
from keelmirror.agent.requests import SERVICE, project_named
from keelmirror.ecosystems.npm import semver
from keelmirror.ecosystems.npm.packument import dist_tags, packument
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refused
from keelmirror.verify.leaves import Entry

routes = web.RouteTableDef()

# A scoped name comes with its slash escaped or plain. The router has undone other escapes.
NAME = "{name:@[^/%]+(?:/|%2[fF])[^/]+|[^@/][^/]*}"
NOTICES_BEFORE = "_keelNotices"
_Versions = Annotated[list[str], msgspec.Meta(max_length=1000)]
_Installed = Annotated[dict[str, _Versions], msgspec.Meta(max_length=50_000)]


def package_of(request: web.Request) -> Target:
    return project_named("npm", request.match_info["name"])


@routes.get("/npm/-/ping")
async def ping(request: web.Request) -> web.Response:
    await request[SERVICE].client.refresh()
    return json_answer({})


@routes.get(f"/npm/-/package/{NAME}/dist-tags")
async def tags(request: web.Request) -> web.Response:
    listing = await request[SERVICE].listings.listing(package_of(request))
    return json_answer(dist_tags(listing.tags, {offer.entry.version for offer in listing.offers}))


@routes.post("/npm/-/npm/v1/security/advisories/bulk")
async def audit(request: web.Request) -> web.Response:
    """`npm audit`: each revoked or held version is a critical advisory."""
    installed = await read_json(request, _Installed)
    targets = [Target("npm", name, each) for name in installed for each in installed[name]]
    advisories: dict[str, list[dict[str, object]]] = {}
    for refusal in await request[SERVICE].client.verdicts(targets) if targets else ():
        if refusal.cause is Cause.REVOKED:
            target = targets[refusal.position]
            advisories.setdefault(target.project, []).append(
                {
                    "id": int.from_bytes(target.prefix[-6:]),
                    "title": f"{refusal.state}: {refusal.reason}",
                    "severity": "critical",
                    "vulnerable_versions": target.version,
                    "url": f"{base_url(request, 'npm')}{target.project}/{target.version}",
                }
            )
    return json_answer(advisories)


@routes.get(f"/npm/{NAME}/-/{{filename:.+}}")
async def tarball(request: web.Request) -> web.StreamResponse:
    return await serve_tarball(request, package_of(request), request.match_info["filename"])


async def serve_tarball(request: web.Request, package: Target, path: str) -> web.StreamResponse:
    # Some registries repeat the scope before the file name, and lockfiles keep that.
    service, filename = request[SERVICE], path.rpartition("/")[2]
    stem = f"{package.project.rpartition('/')[2]}-"
    version = filename.removeprefix(stem).removesuffix(".tgz")
    if filename == f"{stem}{version}.tgz" and semver.clean(version):
        try:
            target = Target("npm", package.project, version, filename)
            return await serve_file(request, service.client, target)
        except Refused as error:
            if error.cause is not Cause.UNLISTED:
                raise
    # A file published under stated coordinates may have any name.
    for leaf in await service.listings.leaves(package):
        if isinstance(leaf, Entry) and leaf.filename == filename:
            return await serve_file(request, service.client, Target.of(leaf))
    raise unlisted(Target("npm", package.project, version, filename))


@routes.get(f"/npm/{NAME}{{slash:/?}}")
async def listing(request: web.Request) -> web.Response:
    listings, package = request[SERVICE].listings, package_of(request)
    if request.query.get("write") != "true":
        return await listings.serve(request, package)
    # `npm deprecate` sends this back whole. Its own edits can be told from what others have done
    # meanwhile only if the notices that it started from come back too.
    page = packument(await listings.listing(package), base_url(request, "npm"))
    before = {version: each.get("deprecated") for version, each in page["versions"].items()}
    return json_answer(page | {NOTICES_BEFORE: before})


@routes.get(f"/npm/{NAME}/{{version}}")
async def one_version(request: web.Request) -> web.Response:
    """The document of a version or a tag, which corepack asks for."""
    asked = request.match_info["version"]
    return await serve_version(request, package_of(request), asked, base_url(request, "npm"))


async def serve_version(
    request: web.Request, package: Target, asked: str, base: str
) -> web.Response:
    service = request[SERVICE]
    target = Target("npm", package.project, asked)
    for _ in range(2):  # the first listing may be from before its publish
        page = packument(await service.listings.listing(package), base)
        if document := page["versions"].get(page["dist-tags"].get(asked, asked)):
            return json_answer(document)
        await service.client.allowed([target])  # says why, if it is revoked or held
    raise unlisted(target)
