"""The user's proxy as a second way to a node, for a machine that has no other way out.

It carries TLS from end to end, and so is trusted with nothing.
"""

import asyncio
import os
import socket
from base64 import b64encode
from collections.abc import Callable
from urllib.parse import SplitResult, unquote, urlsplit

from keelmirror.errors import BadAnswer
from keelmirror.wire import calls
from keelmirror.wire.names import resolve
from keelmirror.wire.no_proxy import is_exempt
from keelmirror.wire.replies import Reply

_VARIABLES = "https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"  # in curl's order
_KEPT = 3
_others: dict[tuple[str, str], None] = {}  # the latest commands' settings, the oldest first


def _settings(value: Callable[[str], str | None]) -> tuple[str, str]:
    """The proxy, and the hosts that are exempt from it."""
    exempt = value("no_proxy")
    exempt = value("NO_PROXY") if exempt is None else exempt
    return next(filter(None, map(value, _VARIABLES)), ""), exempt or ""


def adopt(value: Callable[[str], str | None]) -> None:
    """For the agent, whose own variables are only those of the command that started it."""
    if (settings := _settings(value))[0]:
        _others.pop(settings, None)
        _others[settings] = None
        while len(_others) > _KEPT:
            del _others[next(iter(_others))]


def named_for(host: str, port: int) -> list[str]:
    """The URLs of the proxies for TLS with a host."""
    named = (it for it in (*_others, _settings(os.environ.get)) if it[0])
    usable = [it for it, exempt in named if not is_exempt(f"{host}:{port}", exempt)]
    if not usable or calls.is_loopback(host):
        return []
    return [*dict.fromkeys(it if "://" in it else f"http://{it}" for it in usable)]


def authorization(proxy: SplitResult) -> bytes:
    secret = unquote(f"{proxy.username}:{proxy.password or ''}").encode()
    return b"Proxy-Authorization: Basic " + b64encode(secret)


async def connect(url: str, host: str, port: int) -> socket.socket:
    """Raises ConnectionError, which names the proxy without its login."""
    from keelmirror.wire import socks

    name = url.rpartition("@")[2]
    try:
        if (proxy := urlsplit(url)).scheme in socks.SCHEMES:
            return await socks.connect(proxy, host, port)
        if proxy.scheme != "http":
            raise ConnectionError("only an http or socks5 proxy leads to keel's nodes")
        return await _tunnel(proxy, f"[{host}]:{port}" if ":" in host else f"{host}:{port}")
    except ValueError:  # whose text may have a part of the password
        raise ConnectionError(f"the address of the proxy {name} is no URL") from None
    except (OSError, BadAnswer) as error:
        raise ConnectionError(f"through the proxy {name}: {error}") from None


async def _tunnel(proxy: SplitResult, target: str) -> socket.socket:
    from aiohappyeyeballs import start_connection

    lines = [f"CONNECT {target} HTTP/1.1".encode(), f"Host: {target}".encode()]
    lines += [authorization(proxy)] if proxy.username else []
    loop, reply = asyncio.get_running_loop(), Reply(lambda: None, has_body=False)
    places = await resolve(proxy.hostname, proxy.port or 80, type=socket.SOCK_STREAM)
    sock = await start_connection(places)
    try:
        await loop.sock_sendall(sock, b"\r\n".join([*lines, b"", b""]))
        while not reply.status:  # a byte at a time, since a refusal has a page after its head
            if not (byte := await loop.sock_recv(sock, 1)):
                raise ConnectionError("it has closed the connection")
            reply.feed(byte)
        if reply.status // 100 != 2:
            raise ConnectionError(f"HTTP {reply.status}")
    except BaseException:
        sock.close()
        raise
    return sock
