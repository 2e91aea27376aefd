"""The repository and the digest that a request means."""

from typing import NamedTuple

from keelmirror.ecosystems.linked import digest_in
from keelmirror.ecosystems.oci import OCI, with_port
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError
from keelmirror.machine.oci.routes import OciProblem
from keelmirror.machine.registry import Exchange
from keelmirror.verify.leaves import Leaf


class Repository(NamedTuple):
    project: Target
    is_upstreams: bool


async def repository(exchange: Exchange, name: str = "") -> Repository:
    """containerd puts the host in `ns`. One that is no upstream's is a name for this registry."""
    name, hosts = name or exchange.parts["name"], await _upstream_hosts(exchange)
    if (host := exchange.request.query.get("ns", "").lower()) in hosts:
        name = f"{host}/{name}"
    elif with_port(name).partition("/")[0] in hosts:
        name = with_port(name)
    try:
        if OCI.normalize(name) != name:
            raise KeelError(f"{name!r} is not in lower case")
    except KeelError as error:
        raise OciProblem(400, "NAME_INVALID", error) from None
    host, _, rest = name.partition("/")
    return Repository(Target(OCI.name, name), bool(rest) and host in hosts)


async def _upstream_hosts(exchange: Exchange) -> set[str]:
    await (upstream := exchange.client.upstream).learn([OCI.name])
    known = await upstream.proved_addresses([OCI.name]) if OCI.name in upstream.ecosystems else ()
    return {it.source for it in known}


async def leaves_of(exchange: Exchange, *targets: Target) -> list[Leaf]:
    """No upstream hears of them."""
    found = await exchange.client.lookup(targets, from_upstream=False) if targets else []
    return [leaf for each in found for leaf in each]


def required_digest(text: str) -> bytes:
    if not (digest := digest_in(text)):
        raise OciProblem(400, "DIGEST_INVALID", f"{text[:200]!r} is not sha256: and 64 hex digits")
    return digest
