"""The routes of an npm registry."""

from collections.abc import Iterable, Mapping
from typing import Annotated, Any
from urllib.parse import unquote

import msgspec
from aiohttp import web

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.npm import tarball_name
from keelmirror.ecosystems.npm.document import parse_json
from keelmirror.ecosystems.npm.packument import packument
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, Refused
from keelmirror.toolchains.installers.installer import unsafe
from keelmirror.toolchains.npm.registry import older_audits, publishing
from keelmirror.toolchains.registry.interface import (
    BY_ACCEPT,
    MARKED,
    READ,
    Exchange,
    NoRoute,
    PassOn,
    Problem,
    Route,
    json_answer,
    read_json,
)

_NAME = r"(?P<name>@[^/]+/[^/]+|[^/@]+)"
_API = r"(.*/)?-/npm/v1"  # npm joins some of these to its registry's path twice
_ASKS_FOR_JSON = r"application/(vnd\.npm\.[^,]*)?json"
_TARBALLS = (".tgz", ".tar.gz", ".tar")  # npm takes no name that ends so
_Versions = Annotated[list[str], msgspec.Meta(max_length=1000)]
_Installed = Annotated[dict[str, _Versions], msgspec.Meta(max_length=50_000)]


def _package(exchange: Exchange) -> Target:
    return exchange.project(exchange.parts["name"])


async def _packument(exchange: Exchange) -> dict[str, Any]:
    return packument(await exchange.listing(_package(exchange)), exchange.base)


async def _listing(exchange: Exchange) -> web.StreamResponse:
    if not exchange.sure and exchange.parts["name"].endswith(_TARBALLS):
        raise NoRoute  # Yarn 1 asks for tarballs as it does for packuments
    if exchange.request.query.get("write") == "true":
        if exchange.can_pass_on:  # it will upload what it gets, in place of the original
            raise PassOn
        return json_answer(publishing.for_editing(await _packument(exchange)))
    agent, accept = (exchange.request.headers.get(it, "") for it in ("User-Agent", "Accept"))
    if agent.startswith("pnpm/") and exchange.request.method == "HEAD":
        # It looks only for a Last-Modified, and then would not check its versions' own dates.
        return web.Response(status=405, headers={"Allow": "GET"})
    # pnpm asks for the full form to compare provenance, and passes a release where none has any.
    whole = agent.startswith("pnpm/") and "install-v1" not in accept
    return await exchange.serve_listing(_package(exchange), whole=whole)


async def _one_version(exchange: Exchange) -> web.StreamResponse:
    """The document of a version or a tag, which Corepack asks for."""
    asked, before = exchange.parts["version"], exchange.base + exchange.parts["name"]
    if not exchange.sure and before in (it.rstrip("/") for it in await exchange.sources()):
        raise NoRoute  # that is the registry's own path, and a package's name follows it
    for _ in range(2):  # the first listing may be from before its publish
        page = await _packument(exchange)
        if document := page["versions"].get(page["dist-tags"].get(asked, asked)):
            return json_answer(document)
        await exchange.require(Target("npm", _package(exchange).project, asked))
    raise Problem(404, f"{exchange.parts['name']} has no version {asked}")


async def _tags(exchange: Exchange) -> web.StreamResponse:
    return json_answer((await _packument(exchange))["dist-tags"])


async def _tarball(exchange: Exchange) -> web.StreamResponse:
    package = _package(exchange)
    name, filename = package.project, exchange.parts.get("file", "")
    stem = tarball_name(name, "").removesuffix(".tgz")
    version = exchange.parts.get("version") or filename.removeprefix(stem).removesuffix(".tgz")
    usual = tarball_name(name, version)
    if semver.clean(version) == version and filename in ("", usual):
        return await exchange.serve_file([Target("npm", name, version, usual), package])
    return await exchange.serve_file([package])


async def _audit(exchange: Exchange) -> web.StreamResponse:
    return json_answer(await _advisories(exchange, await read_json(exchange.request, _Installed)))


async def _old_audit(exchange: Exchange) -> web.StreamResponse:
    paths = older_audits.paths_in(await read_json(exchange.request, older_audits.Tree))
    return json_answer(older_audits.report(paths, await _advisories(exchange, paths)))


async def _advisories(exchange: Exchange, installed: Mapping[str, Iterable[str]]) -> dict[str, Any]:
    """Upstream's, and a critical one for each version that is revoked or held."""
    targets = [Target("npm", name, each) for name in installed for each in installed[name]]
    stops = await exchange.stops(targets)
    closed = {it.position for it in stops if it.is_restricted}  # which are each named below
    readable = [it for at, it in enumerate(targets) if at not in closed]
    installing = exchange.request.headers.get("npm-command", "audit") != "audit"
    try:
        said = await exchange.ask_upstream("advisories", readable, optional=installing)
    except Refused as error:
        if error.cause is not Cause.UNAVAILABLE:
            raise
        known = "".join(f"; {it.package} is {it.state} ({it.reason})" for it in stops[:20])
        raise Problem(503, f"the audit is incomplete: {error.refusals[0].reason}{known}") from None
    advisories = parse_json(said or b"{}")
    for refusal in stops:
        target = targets[refusal.position]
        advisories.setdefault(target.project, []).append(
            {
                "id": int.from_bytes(target.prefix[-6:]),
                "title": f"{refusal.state}: {refusal.reason}",
                "severity": "critical",
                "vulnerable_versions": target.version,
                "url": f"{exchange.base}{target.project}/{target.version}",
                "cwe": [],
            }
        )
    return advisories


async def _keys(exchange: Exchange) -> web.StreamResponse:
    if (keys := await exchange.ask_upstream("keys")) is None:
        raise Problem(404, "no upstream registry has signing keys")
    return json_answer(keys)


async def _attestations(exchange: Exchange) -> web.StreamResponse:
    release = Target("npm", _package(exchange).project, unquote(exchange.parts["version"]))
    if stops := await exchange.stops([release]):
        raise Refused(stops)
    if (attestations := await exchange.ask_upstream("attestations", [release])) is None:
        raise Problem(404, f"{release} has no attestations")
    return json_answer(attestations)


async def _ping(exchange: Exchange) -> web.StreamResponse:
    await exchange.ping()
    return json_answer({})


async def _whoami(exchange: Exchange) -> web.StreamResponse:
    return json_answer({"username": await exchange.whoami()})


async def _replace_elsewhere(exchange: Exchange) -> web.StreamResponse:
    why = "it may put the catalog's listing in place of that registry's own"
    raise unsafe(exchange.request.path, why, "run that command without `keel run`")


async def _search(exchange: Exchange) -> web.StreamResponse:
    """It is not passed on, since a dependency's address could end so too."""
    raise unsafe(exchange.request.path, "keel answers no search", "search without `keel run`")


_EDIT = ("PUT", "DELETE")
ROUTES = [
    Route(["POST"], f"{_API}/security/advisories/bulk/?", _audit, MARKED),
    Route(["POST"], f"{_API}/security/audits(/quick)?", _old_audit, MARKED),
    Route(READ, f"{_API}/keys", _keys, MARKED),
    Route(READ, f"{_API}/attestations/{_NAME}@(?P<version>[^/]+)", _attestations, MARKED),
    Route(READ, "-/ping", _ping, MARKED),
    Route(READ, "-/v1/search", _search, MARKED),
    Route(READ, "-/whoami", _whoami),
    Route(READ, f"-/package/{_NAME}/dist-tags", _tags, MARKED),
    Route(_EDIT, f"-/package/{_NAME}/dist-tags/(?P<tag>[^/]+)", publishing.set_tag),
    Route(_EDIT, f"{_NAME}/-rev/[^/]+", publishing.unpublish),
    Route(_EDIT, f"{_NAME}/-rev/[^/]+", _replace_elsewhere, MARKED),
    Route(["PUT"], f"{_NAME}/?", publishing.put_package),
    # Some registries put the scope or the version before the file name, and GitLab's own address
    # has a `/-/` too.
    Route(READ, rf"{_NAME}/-/(?!.*/-/)(.+/)?(?P<file>[^/]+\.tgz)", _tarball, MARKED),
    Route(READ, f"{_NAME}/-/(?P<file>[^/]+)", _tarball),
    Route(READ, f"download/{_NAME}/(?P<version>[^/]+)/[0-9a-f]{{40,}}", _tarball, MARKED),
    Route(READ, rf"{_NAME}/(?P<version>latest|\d+\.\d+\.[^/]+)", _one_version, BY_ACCEPT),
    Route(READ, f"{_NAME}/?", _listing, BY_ACCEPT, _ASKS_FOR_JSON),
    Route(READ, f"{_NAME}/(?P<version>[^/]+)", _one_version),
]
