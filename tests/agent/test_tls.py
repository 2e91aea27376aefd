"""The agent's end of an installer's TLS, against Python's own client."""

import asyncio
import random
import socket
import ssl

import pytest

from keelmirror.agent.base import ca
from keelmirror.agent.front import _context, _hand_over

HOST = "registry.npmjs.org"


@pytest.fixture(scope="module")
def pem():
    return ca.create()


def trusting(pem):
    return ssl.create_default_context(cadata=pem.partition(b"-----BEGIN PRIVATE")[0].decode())


def serve(pem, handler):
    """The other end of a connection, and the task that shakes hands on it."""
    ours, theirs = socket.socketpair()
    ours.setblocking(False)

    async def accept():
        with ours:
            protocol = asyncio.StreamReaderProtocol(asyncio.StreamReader(), handler)
            await _hand_over(ours, lambda: protocol, _context(pem, HOST))

    return theirs, asyncio.create_task(accept())


async def echo(reader, writer):
    while data := await reader.read(1 << 20):
        writer.write(data)
        await writer.drain()
    writer.close()


async def test_bytes_of_any_amount_pass_both_ways_beside_a_silent_caller(pem):
    silent, waiting = serve(pem, echo)
    sock, _accepting = serve(pem, echo)
    reader, writer = await asyncio.open_connection(
        sock=sock, ssl=trusting(pem), server_hostname=HOST
    )
    rng = random.Random(1)
    for size in (1, 16384, 16385, 8 << 20, *(rng.randrange(1, 1 << 17) for _ in range(20))):
        writer.write(data := rng.randbytes(size))
        assert await reader.readexactly(size) == data
    writer.close()
    await writer.wait_closed()
    silent.close()
    with pytest.raises(ConnectionResetError):
        await waiting


@pytest.mark.parametrize("is_whole", [True, False], ids=["closed", "aborted"])
async def test_a_caller_can_tell_a_cut_answer_from_a_whole_one(pem, is_whole):
    async def answer(reader, writer):
        writer.write(await reader.readline())
        writer.close() if is_whole else writer.transport.abort()

    def ask():
        options = {"server_hostname": HOST, "suppress_ragged_eofs": False}
        with trusting(pem).wrap_socket(sock, **options) as tls:
            tls.sendall(b"asked\n")
            try:
                return tls.makefile("rb").read()
            except ssl.SSLError:
                return None

    sock, _accepting = serve(pem, answer)
    assert await asyncio.to_thread(ask) == (b"asked\n" if is_whole else None)


async def test_a_garbled_handshake_ends_the_connection(pem):
    sock, accepting = serve(pem, echo)
    with sock:
        sock.sendall(b"\x16\x03\x01\x00\x04\x01\x00\x00\x00")
        with pytest.raises(ssl.SSLError):
            await accepting
        assert await asyncio.to_thread(sock.recv, 1) in (b"", b"\x15")  # with an alert or without
