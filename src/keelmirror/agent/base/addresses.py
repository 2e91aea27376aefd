"""Which file is at which address, as listings and lockfiles have told the agent."""

import re
from collections import deque
from collections.abc import Iterable
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

from keelmirror.ecosystems import ecosystem
from keelmirror.ecosystems.listing import Listing, Offer
from keelmirror.ecosystems.pins import Pin
from keelmirror.ecosystems.targets import Target

REMEMBERED = 100_000
_PORTS = {"http": 80, "https": 443}

Host = tuple[str, int]
Address = tuple[Host, str]


@lru_cache(maxsize=256)
def address_of(url: str) -> Address:
    """The same for all spellings of a URL. Its host is ("", 0) unless it is one of the web."""
    try:
        parts = urlsplit(url)
        return (parts.hostname or "", parts.port or _PORTS[parts.scheme]), unquote(parts.path)
    except (ValueError, KeyError):
        return ("", 0), ""


def is_below(address: Address, url: str) -> bool:
    host, path = address_of(url)
    return address[0] == host and re.sub("/+", "/", address[1]).startswith(f"{path.rstrip('/')}/")


class Witness(IntEnum):
    """Who says that a file is at an address. All but the last may be wrong."""

    LOCKFILE = 0  # or another index's listing, with no hash that the catalog has
    LISTING = 1  # one that the agent has served
    HOST = 2  # in its own listing


class Given(NamedTuple):
    """The addresses in a listing."""

    upstream: Host | None
    files: list[tuple[Address, Target]]
    unproved: frozenset[str] = frozenset()  # as in the listing

    @classmethod
    def by(cls, listing: Listing) -> "Given":
        offers = (it for it in listing.offers if it.address)
        files = [(address_of(it.address), Target.of(it.entry)) for it in offers]
        host = address_of(listing.upstream.url)[0] if listing.upstream else None
        return cls(host, files, listing.unproved)


class Addresses:
    def __init__(self) -> None:
        self._hosts: set[Host] = set()
        self._files: dict[Address, tuple[Witness, Target]] = {}
        self.uploads: deque[tuple[int, Address]] = deque(maxlen=1000)  # each with its process
        self.redirects: deque[tuple[int, Host]] = deque(maxlen=1000)  # by sources, likewise
        self._locked: dict[Target, dict[str, None]] = {}

    def is_source(self, host: str, port: int) -> bool:
        """Whether packages come from there, so that the agent must answer in its name."""
        return (host.lower(), port) in self._hosts

    def file_at(self, address: Address, least: Witness = Witness.LOCKFILE) -> Target | None:
        """On the word of the best witness, if that is good enough."""
        witness, file = self._files.get(address, (least, None))
        return file if witness >= least else None

    def learn(self, pins: Iterable[Pin]) -> None:
        """Keep what a lockfile says, so that it installs and locking again does not change it."""
        if len(self._locked) > REMEMBERED:
            self._locked.clear()
        for pin in pins:
            for url in pin.urls:
                if pin.release and (address := address_of(url))[0][0]:
                    self._remember(address, Witness.LOCKFILE, pin.release)
                    urls = self._locked.setdefault(pin.release.whole, {})
                    urls[url] = urls.pop(url, None)  # the latest lockfile has the last word

    def changes(self, project: Target) -> int:
        """Differs once a lockfile has changed what `place` gives."""
        return hash(tuple(self._locked.get(project, ())))

    def place(self, listing: Listing, project: Target, base: str) -> Listing:
        """A listing for an installer that asked another host, with the addresses that it would
        get there, as far as they are known. They end up in its lockfile.
        """
        kind, asked = ecosystem(project.ecosystem), address_of(base)[0]
        at_upstream = listing.upstream and address_of(listing.upstream.url)[0] == asked
        public = asked[0] in kind.public_hosts
        locked = [
            url
            for url in list(self._locked.get(project, ()))
            if (address_of(url)[0][0] in kind.public_hosts) == public
        ]
        guess = kind.addresses(base, locked)

        def address(offer: Offer) -> str:
            stated = offer.record.url if offer.record else ""
            host = address_of(stated)[0][0]
            if host and (at_upstream or (public and host in kind.public_hosts)):
                return stated
            return guess(offer)

        return listing._replace(offers=[it._replace(address=address(it)) for it in listing.offers])

    def remember(self, given: Given) -> None:
        for address, file in given.files:
            witness = Witness.HOST if address[0] == given.upstream else Witness.LISTING
            if file.filename in given.unproved:
                witness = Witness.LOCKFILE
                self._files.pop(address, None)
            self._remember(address, witness, file)

    def _remember(self, address: Address, witness: Witness, file: Target) -> None:
        if len(self._files) > REMEMBERED:
            self._files.clear()
        if witness >= self._files.get(address, (witness,))[0]:
            self._files[address] = witness, file
        self._hosts.add(address[0])
