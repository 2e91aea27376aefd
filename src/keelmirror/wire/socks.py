"""Connecting through a user's SOCKS 5 proxy (RFC 1928), with its login if any (RFC 1929)."""

import asyncio
import socket
from contextlib import suppress
from ipaddress import ip_address
from urllib.parse import SplitResult, unquote_to_bytes

import aiohappyeyeballs

from keelmirror.wire.names import resolve

SCHEMES = ("socks5", "socks5h")  # the proxy resolves names for both
_PORT = 1080
_VERSION, _CONNECT = 5, 1
_NO_LOGIN, _PASSWORD, _PASSWORD_VERSION = 0, 2, 1
_IPV4, _NAME, _IPV6 = 1, 3, 4


async def connect(proxy: SplitResult, host: str, port: int) -> socket.socket:
    places = await resolve(proxy.hostname, proxy.port or _PORT, type=socket.SOCK_STREAM)
    connection = await aiohappyeyeballs.start_connection(places)
    try:
        await _log_in(connection, proxy)
        request = bytes([_VERSION, _CONNECT, 0]) + _address(host) + port.to_bytes(2)
        _, failure, _, kind = await _ask(connection, request, 4)
        if failure:
            raise ConnectionError(f"it has not reached {host} (SOCKS error {failure})")
        length = {_IPV4: 4, _IPV6: 16}.get(kind) or (await _ask(connection, b"", 1))[0]
        await _ask(connection, b"", length + 2)  # the address and port that it has bound
    except BaseException:
        connection.close()
        raise
    return connection


async def _log_in(connection: socket.socket, proxy: SplitResult) -> None:
    offered = bytes([_NO_LOGIN, _PASSWORD] if proxy.username else [_NO_LOGIN])
    version, method = await _ask(connection, bytes([_VERSION]) + _counted(offered), 2)
    if version != _VERSION or method not in offered:
        raise ConnectionError("it is no SOCKS 5 proxy, or wants another kind of login")
    if method == _PASSWORD:
        login = (_counted(unquote_to_bytes(it or "")) for it in (proxy.username, proxy.password))
        if (await _ask(connection, bytes([_PASSWORD_VERSION]) + b"".join(login), 2))[1]:
            raise ConnectionError("it has refused the login")


async def _ask(connection: socket.socket, message: bytes, length: int) -> bytes:
    """It reads no more than that, since what follows is the server's."""
    loop, answer = asyncio.get_running_loop(), b""
    await loop.sock_sendall(connection, message)
    while len(answer) < length:
        if not (more := await loop.sock_recv(connection, length - len(answer))):
            raise ConnectionError("it has closed the connection")
        answer += more
    return answer


def _address(host: str) -> bytes:
    with suppress(ValueError):
        address = ip_address(host)
        return bytes([_IPV4 if address.version == 4 else _IPV6]) + address.packed
    return bytes([_NAME]) + _counted(host.encode())


def _counted(field: bytes) -> bytes:
    return bytes([len(field)]) + field
