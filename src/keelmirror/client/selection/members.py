"""A client's mirrors: the configured ones as the catalog amends them, in this machine's order."""

import math
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from keelmirror.client.selection.endpoints import LOCATED_SECONDS, Endpoint, by_distance, spread
from keelmirror.client.selection.regions import Nearest, nearest
from keelmirror.config import JOINED, ClientConfig, Peer
from keelmirror.disk import replace_file, seal, unseal
from keelmirror.errors import KeelError

FORMAT = 1
Peers = tuple[Peer, ...]


class Members:
    def __init__(self, config: ClientConfig, path: Path, machine: str, region: str = "") -> None:
        """`region` has lately been found to be the nearest."""
        self.mirrors = self._configured = config.mirrors
        self._path, self._machine, self._region = path, machine, config.region or region
        # A mirror without a name is the user's own addition, such as a proxy.
        self.keep_order = config.keep_order or not config.mirrors[0].name
        known_until = time.monotonic() + LOCATED_SECONDS if region else 0
        self._measure_at = math.inf if config.region else known_until
        self.by_url: dict[str, Endpoint] = {}
        self.places: list[Endpoint] = []
        if config.learn_mirrors:
            with suppress(OSError, KeelError, msgspec.DecodeError):
                saved = unseal(FORMAT, path.read_bytes(), path)
                configured, learned = msgspec.json.decode(saved, type=tuple[Peers, Peers])
                if configured == config.mirrors:  # else the configuration may be the newer one
                    self.mirrors = learned
        asks = config.learn_mirrors and not any(it.name.startswith(JOINED) for it in self.mirrors)
        # The regions in which it has yet to ask for a referral, and the mirror that it was given.
        self._to_ask = set(config.join_regions if asks else ())
        self._referred: Peer | None = None
        self._arrange()

    def _in_order(self, region: str) -> Sequence[Peer]:
        if self.keep_order:
            return self.mirrors
        mirrors, first = spread(self.mirrors, self._machine, region), self._referred
        return [first, *mirrors] if first and first.region == mirrors[0].region else mirrors

    def _arrange(self) -> None:
        arranged = by_distance(self._in_order(self._region))
        self.places = [self.by_url.get(it.url, it) for it in arranged]
        for place, new in zip(self.places, arranged, strict=True):
            place.is_far = new.is_far
        self.by_url = {place.url: place for place in self.places}

    async def locate(self, spares: int = 0) -> Nearest | None:
        """Prefer the nearest region from now on, unless the configuration decides.

        If it had to measure, it gives the connection that was made first, and any `spares`.
        """
        if self.keep_order:
            return None
        found = await self._measure(spares)
        if (region := self.places[0].region) in self._to_ask:
            from keelmirror.client.selection.referrals import referral

            self._to_ask.remove(region)
            url = await referral([it.url for it in self.places if it.region == region])
            if url and url not in self.by_url:
                self._referred = Peer(url, JOINED, region)
                self._arrange()
        return found

    async def _measure(self, spares: int) -> Nearest | None:
        if time.monotonic() < self._measure_at:
            return None
        self._measure_at = time.monotonic() + LOCATED_SECONDS
        if not any(place.is_far for place in self.places):
            return None
        if found := await nearest(self._in_order(self._region), spares):
            self._region = found.peer.region
            self._arrange()
        return found

    def take_turn(self, seconds: float) -> bool:
        """Whether this home last asked for the list that long ago. A new one does not ask."""
        asked, due = self._path.with_suffix(".asked"), False
        with suppress(OSError):
            with suppress(FileNotFoundError):
                if not (due := abs(time.time() - asked.stat().st_mtime) >= seconds):
                    return False
            asked.touch()
        return due

    def adopt(self, setting: bytes) -> None:
        """Take the catalog's list, in the configured order."""
        listed = {peer.url: peer for peer in msgspec.json.decode(setting, type=Peers)}
        kept = [peer for peer in self._configured if peer.url in listed or not peer.name]
        urls = {peer.url for peer in kept}
        mirrors = [*kept, *(peer for url, peer in listed.items() if url not in urls)]
        if (usual := self._configured[0]).url not in urls:
            mirrors.sort(key=lambda peer: peer.region != usual.region)
        if not mirrors or (tuple(mirrors) == self.mirrors and not self._referred):
            return
        self.mirrors, self._referred, self._to_ask = tuple(mirrors), None, set()
        self._arrange()
        with suppress(OSError):  # it can be learned again
            saved = msgspec.json.encode((self._configured, self.mirrors))
            replace_file(self._path, seal(FORMAT, saved), sync=False)
