"""Six distant regions on one machine: a network namespace each, and routers that delay packets.

The kernel's own TCP and UDP run from end to end, so handshakes, windows and timeouts are real.
No namespace has a way out of the machine.
"""

import ctypes
import fcntl
import heapq
import multiprocessing
import os
import select
import shutil
import socket
import struct
import subprocess
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from itertools import count
from pathlib import Path
from random import Random
from typing import Any

from bench.notes import Routed
from bench.replay.processes import die_with_parent
from bench.replay.schedule import RunClock
from bench.workload import Link
from keelmirror.errors import KeelError

LATE_SECONDS = 0.005
QUEUE_SECONDS = 0.2  # before a slow link, beyond which packets are dropped
_NEW_USER, _NEW_NET = 0x10000000, 0x40000000
_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_TUN_FLAGS = 0x0001 | 0x1000 | 0x4000  # IFF_TUN, IFF_NO_PI and IFF_VNET_HDR
_OFFLOADS = 0x01 | 0x02  # of checksums and segmenting, so that one read takes up to 64 kB
_DESTINATION = slice(10 + 16, 10 + 20)  # in the IPv4 header, which follows virtio's
_PROTOCOL, _FLAGS, _SYN_ACK = 10 + 9, 10 + 20 + 13, 0x12
_CONNECTION = slice(10 + 16, 10 + 24)  # the destination, and TCP's two ports
_SET_UP = """link set lo up
address del 127.0.0.1/8 dev lo
address add 127.0.0.1/32 dev lo
address add {host}/32 dev lo
link set wan up mtu 1500 txqueuelen 20000
route add 127.1.0.0/16 dev wan src {host}
"""


def round_trip(one: int, other: int) -> float:
    """In seconds. The regions lie on a line: neighbours are 30 ms apart, and its ends 200."""
    steps = abs(one - other)
    return steps and 0.03 + 0.0425 * (steps - 1)


def address(region: int, number: int = 0) -> str:
    """A region's own, or that of one of its nodes whose links will change."""
    return f"127.1.{region}.{number + 1}"


def _region(host: str) -> int:
    return int(host.split(".")[2])


def _call(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments):
        raise OSError(number := ctypes.get_errno(), f"{name}: {os.strerror(number)}")


def _become_root() -> None:
    user, group = os.getuid(), os.getgid()
    _call("unshare", _NEW_USER)
    for name, text in (
        ("setgroups", "deny"),
        ("uid_map", f"0 {user} 1"),
        ("gid_map", f"0 {group} 1"),
    ):
        Path("/proc/self", name).write_text(text)


def _enter_new(host: str) -> tuple[int, int]:
    """Gives the descriptors of the namespace and of its one link."""
    _call("unshare", _NEW_NET)
    link = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(link, _TUNSETIFF, struct.pack("16sH22x", b"wan", _TUN_FLAGS))
    fcntl.ioctl(link, _TUNSETOFFLOAD, _OFFLOADS)
    Path("/proc/sys/net/ipv4/conf/wan/route_localnet").write_text("1")
    ip = shutil.which("ip") or "/usr/sbin/ip"
    subprocess.run([ip, "-batch", "-"], input=_SET_UP.format(host=host), text=True, check=True)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY), link


class Limiter:
    """When each packet that one address sends leaves it, under the limits of its links."""

    def __init__(self, limits: Sequence[Link], rng: Random) -> None:
        self._limits, self._rng, self._free_at = limits, rng, dict[bytes, float]()
        self._carried: dict[bytes, int] = {}  # by each limited connection

    def leaves(self, packet: bytes, peer: str, at: float, now: float) -> float | None:
        """None if it is dropped. `at` is the run's time, and `now` that of the answer."""
        sent = now
        for it in self._limits:
            if it.at <= at < it.at + it.seconds and it.peer in ("", peer):
                queue = self._connection(packet, it) if it.connections else b""
                if queue is not None:
                    free_at = self._free_at.get(queue, 0)
                    if not it.bytes_per_s or free_at > now + QUEUE_SECONDS:
                        return None
                    sent = self._free_at[queue] = max(free_at, now) + len(packet) / it.bytes_per_s
        return sent

    def _connection(self, packet: bytes, limit: Link) -> bytes | None:
        """The packet's, if the limit has begun for it."""
        if packet[_PROTOCOL] != socket.IPPROTO_TCP:
            return None
        key = packet[_CONNECTION]
        if packet[_FLAGS] & _SYN_ACK == _SYN_ACK:
            self._carried.pop(key, None)
            if self._rng.random() < limit.connections:
                self._carried[key] = 0
        if key not in self._carried:
            return None
        self._carried[key] += len(packet)
        return key if self._carried[key] > limit.after_bytes else None


def _route(
    host: str, links: Mapping[str, int], limits: Sequence[Link], data: Path, counts: Any
) -> None:
    """Carry what one address sends. The `limits` name their peers by address."""
    die_with_parent()
    os.setsid()
    clock, own, order, limiter = RunClock(data), links[host], count(), Limiter(limits, Random(host))
    ways = {
        socket.inet_aton(other): (link, round_trip(_region(host), _region(other)) / 2, other)
        for other, link in links.items()
    }
    travelling: list[tuple[float, int, int, bytes]] = []
    while True:
        wait = max(0, travelling[0][0] - time.monotonic()) if travelling else None
        packet = os.read(own, 1 << 17) if select.select([own], [], [], wait)[0] else b""
        now, at, way = time.monotonic(), clock.now(), ways.get(packet[_DESTINATION])
        if way and (sent := limiter.leaves(packet, way[2], at, now)):
            heapq.heappush(travelling, (sent + way[1], next(order), way[0], packet))
        while travelling and travelling[0][0] <= now:
            due, _, link, packet = heapq.heappop(travelling)
            with suppress(OSError):  # as good as lost
                os.write(link, packet)
            if at >= 0:
                counts[now - due > LATE_SECONDS] += 1


class Network:
    def __init__(self) -> None:
        self.namespaces: dict[str, int] = {}
        self.counts: list[Any] = []

    def prefix(self, host: str) -> list[str]:
        """Before a command, to run it at this address."""
        return ["nsenter", f"--net=/proc/{os.getpid()}/fd/{self.namespaces[host]}"]

    def routed(self) -> Routed:
        return Routed(sum(map(sum, self.counts)), sum(late for _, late in self.counts))


@contextmanager
def regions(hosts: Iterable[str], limits: Sequence[Link], data: Path) -> Iterator[Network]:
    """This process moves to the first host for good. It must have no threads.

    The `limits` name their nodes and peers by address.
    """
    network, links = Network(), {}
    try:
        _become_root()
        for host in dict.fromkeys(hosts):
            network.namespaces[host], links[host] = _enter_new(host)
        _call("setns", next(iter(network.namespaces.values())), _NEW_NET)
    except (OSError, subprocess.CalledProcessError) as error:
        raise KeelError(f"distance needs user namespaces, /dev/net/tun and ip: {error}") from None
    with ExitStack() as stack:
        for host in links:
            network.counts.append(counts := multiprocessing.RawArray("q", 2))
            arguments = host, links, [it for it in limits if it.node == host], data, counts
            router = multiprocessing.get_context("fork").Process(None, _route, args=arguments)
            router.start()
            stack.callback(router.join)
            stack.callback(router.kill)
        yield network
