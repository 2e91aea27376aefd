"""Deciding who may talk to the agent, which reads with its user's token and asks for none."""

import asyncio
import re
import socket
import struct
from contextlib import nullcontext
from contextvars import ContextVar
from typing import NamedTuple

Address = tuple[str, int]
# For asking about a connection in another network namespace.
KERNEL: ContextVar[socket.socket | None] = ContextVar("kernel", default=None)

_LOOPBACK_HOST = re.compile(r"(127\.0\.0\.1|localhost)(:[0-9]{1,5})?", re.IGNORECASE)

# From linux/sock_diag.h and linux/inet_diag.h. Asking for one socket takes microseconds, where
# reading /proc/net/tcp walks the kernel's whole table.
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ANY = 0xFFFFFFFF
_TCP_LISTEN = 10
_HEADER = struct.Struct("=IHHII")  # length, type, flags, sequence, sender
_ANSWER = struct.Struct("=xB62xII")  # state, user, inode


def is_loopback_host(host: str) -> bool:
    """Whether a Host header names this machine. A web page's own name may resolve to it too."""
    return _LOOPBACK_HOST.fullmatch(host) is not None


def peer_pid(writer: asyncio.StreamWriter) -> int:
    """Of the process at the other end of a Unix socket."""
    credentials = writer.get_extra_info("socket").getsockopt(
        socket.SOL_SOCKET, socket.SO_PEERCRED, struct.calcsize("3i")
    )
    return int(struct.unpack("3i", credentials)[0])


class PeerSocket(NamedTuple):
    user: int
    inode: int


def peer_user(peer: Address, own: Address) -> int | None:
    return found.user if (found := peer_socket(peer, own)) else None


def peer_socket(peer: Address, own: Address) -> PeerSocket | None:
    """The other end of a loopback connection, or None if the kernel does not say."""
    return _socket_at(peer, own, listens=False)


def listening_socket(address: Address) -> PeerSocket | None:
    """The one that accepts connections to a loopback address."""
    return _socket_at(address, (address[0], 0), listens=True)


def _socket_at(peer: Address, own: Address, *, listens: bool) -> PeerSocket | None:
    family = socket.AF_INET6 if ":" in peer[0] else socket.AF_INET
    hosts = (socket.inet_pton(family, it[0]) for it in (peer, own))
    question = (
        struct.pack("=BBxxI", family, socket.IPPROTO_TCP, _ANY)
        + struct.pack("!HH16s16s", peer[1], own[1], *hosts)
        + struct.pack("=III", 0, _ANY, _ANY)
    )
    header = _HEADER.pack(_HEADER.size + len(question), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0)
    try:
        kind, given = (socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG), KERNEL.get()
        with nullcontext(given) if given else socket.socket(*kind) as kernel:
            kernel.send(header + question)
            answer = kernel.recv(4096)
    except OSError:
        return None
    if _HEADER.unpack_from(answer)[1] != _SOCK_DIAG_BY_FAMILY:
        return None
    state, user, inode = _ANSWER.unpack_from(answer, _HEADER.size)
    # A socket that was closed has no inode, and seems to be root's.
    return PeerSocket(user, inode) if inode and (state == _TCP_LISTEN) == listens else None
