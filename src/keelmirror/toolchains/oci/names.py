"""The repository and the digest that a request means."""

from typing import NamedTuple

from keelmirror.ecosystems.linked import digest_in
from keelmirror.ecosystems.oci import OCI, namesakes, with_port
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError, Refusal, Refused
from keelmirror.toolchains.oci.routes import OciProblem
from keelmirror.toolchains.registry.interface import Exchange, Problem
from keelmirror.verify.leaves import Leaf, Project


class Repository(NamedTuple):
    project: Target
    is_upstreams: bool


async def repository(exchange: Exchange, name: str = "", *, to_read: bool = True) -> Repository:
    """containerd puts the host in `ns`. One that is no upstream's is a name for this registry."""
    name, host = name or exchange.parts["name"], exchange.request.query.get("ns", "").lower()
    hosts = await _upstream_hosts(exchange, host or with_port(name).partition("/")[0])
    if host in hosts:
        name = f"{host}/{name}"
    elif with_port(name).partition("/")[0] in hosts:
        name = with_port(name)
    try:
        if OCI.normalize(name) != name:
            raise KeelError(f"{name!r} is not in lower case")
    except KeelError as error:
        raise OciProblem(400, "NAME_INVALID", error) from None
    host, _, rest = name.partition("/")
    project = Target(OCI.name, name)
    if to_read:
        await exchange.require_readable(project)
    return Repository(project, bool(rest) and host in hosts)


async def _upstream_hosts(exchange: Exchange, sought: str) -> set[str]:
    """Those that were last proved will do, unless they lack what may be a host."""
    await (upstream := exchange.client.upstream).learn([OCI.name])
    known = await upstream.proved_addresses([OCI.name]) if OCI.name in upstream.ecosystems else ()
    if {".", ":"} & {*sought} and all(it.source != sought for it in known):
        known = [it for node in await upstream.announcements() for it in node.upstreams]
    return {it.source for it in known if it.ecosystem == OCI.name}


async def leaves_of(exchange: Exchange, *targets: Target) -> list[Leaf]:
    """No upstream hears of them."""
    found = await exchange.client.lookup(targets, from_upstream=False) if targets else []
    return [leaf for each in found for leaf in each]


async def refuse_namesake(exchange: Exchange, project: Target) -> None:
    """Of an upstream's tags. Intake does so too, but a tag that it took earlier needs no intake."""
    # With a version, the proof has the project's own leaf and not all its images.
    names = (Target(OCI.name, it, "latest") for it in namesakes(project.project)[1:])
    for leaf in await leaves_of(exchange, *names):
        if type(leaf) is Project and not leaf.upstream:
            why = "is published here, so it is never taken from upstream"
            raise Problem(404, f"{Target.of(leaf)} {why}")


async def sure_refusals(exchange: Exchange, target: Target) -> list[Refusal]:
    """Whatever says that something is not there asks here, since a mirror may lag.

    Raises Refused where it is unlisted in a catalog that is not known to have every saved write.
    """
    refusals = await exchange.client.verdicts([target], insist=True)
    if any(it.cause not in (Cause.UNLISTED, Cause.REVOKED) for it in refusals):
        raise Refused(refusals)
    return refusals


def required_digest(text: str) -> bytes:
    if not (digest := digest_in(text)):
        raise OciProblem(400, "DIGEST_INVALID", f"{text[:200]!r} is not sha256: and 64 hex digits")
    return digest
