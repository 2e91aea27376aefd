"""TLS between peers. Each makes up a certificate, and is introduced by the hash of that."""

import asyncio
import ipaddress
import socket
import ssl
import tempfile
from functools import cache
from hashlib import sha256

from keelmirror.errors import BadAnswer
from keelmirror.wire.calls import addresses
from keelmirror.wire.site import WORD, Address

BUFFER_BYTES = 2 << 20
PEER_FAILURES = (OSError, EOFError, BadAnswer)  # all that a slow, dead or lying peer can cause


def new_identity() -> tuple[ssl.SSLContext, bytes]:
    """A server's context, and the hash of its certificate."""
    from keelmirror.trust import certificates  # slow to import

    pem = certificates.issue(certificates.new_ca(dated=False), "peer", "peer", dated=False)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version, context.num_tickets = ssl.TLSVersion.TLSv1_3, 0
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(pem)
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    return context, sha256(ssl.PEM_cert_to_DER_cert(certificates.public_part(pem))).digest()


@cache
def _client_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # `dial` compares the hash
    return context


async def host_towards(url: str) -> str:
    """This machine's address on its way to a mirror. Nothing is sent."""
    error = OSError(f"{url} has no address")
    for family, where in sorted(await addresses(url)):
        try:
            with socket.socket(family, socket.SOCK_DGRAM) as probe:
                probe.connect(where)
                return str(probe.getsockname()[0])
        except OSError as failure:
            error = failure
    raise error


def may_dial(host: str, own: str) -> bool:
    """Peers name their own addresses, which must not lead to this machine's private services."""
    try:
        other, mine = ipaddress.ip_address(host), ipaddress.ip_address(own)
    except ValueError:
        return False
    other = getattr(other, "ipv4_mapped", None) or other
    is_special = other.is_link_local or other.is_multicast or other.is_unspecified
    return other.is_loopback == mine.is_loopback and not is_special


async def dial(address: Address) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    reader, writer = await asyncio.open_connection(
        address.host, address.port, ssl=_client_context(), limit=BUFFER_BYTES
    )
    tls = writer.get_extra_info("ssl_object")
    if sha256((tls and tls.getpeercert(True)) or b"").digest() != address.certificate:
        writer.transport.abort()
        raise BadAnswer("another machine has that address")
    return reader, writer


async def read_word(reader: asyncio.StreamReader) -> int:
    return int.from_bytes(await reader.readexactly(WORD.size))


def send(writer: asyncio.StreamWriter, *parts: bytes) -> None:
    """Whoever reads from that connection notices if it has ended."""
    if not writer.is_closing():
        writer.writelines(parts)
