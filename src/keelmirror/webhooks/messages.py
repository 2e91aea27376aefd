"""What is posted: text for a chat, fields for a program, and a Standard Webhooks signature."""

import base64
import hmac
import html
from collections import Counter
from collections.abc import Iterable, Mapping
from hashlib import sha256
from typing import Any

import msgspec

from keelmirror.catalog.view import View
from keelmirror.errors import inert
from keelmirror.node.stop_log import stops_from
from keelmirror.wire.incidents import utc

MAX_EVENTS = 20  # in one message. The rest are counted
MAX_TARGETS = 20  # of one event
SPELLED_OUT = 3  # of those, in the text
MAX_LINE = 700
_VERBS = {"revoke": "revoked", "hold": "held", "release": "released", "warn": "warns of"}

Event = dict[str, Any]


class Notification(msgspec.Struct):
    events: list[Event] = []
    counts: Counter[str] = msgspec.field(default_factory=Counter)  # by type, listed or not

    def add(self, event: Event) -> None:
        self.counts[event["type"]] += 1
        if not self.full:
            self.events.append(event)

    @property
    def full(self) -> bool:
        return len(self.events) == MAX_EVENTS

    def add_alarms(self, kind: str, texts: Iterable[str]) -> None:
        for text in texts:
            self.add({"type": kind, "text": text})

    async def add_stops(self, view: View, after: int, page: str) -> None:
        """Those in the versions after this one."""
        async for stop in stops_from(view, (after + 1).to_bytes(8)):
            if self.full and stop.action == "revoke":  # which matters more than any other event
                others = [at for at, it in enumerate(self.events) if it["type"] != "revoke"]
                if others:
                    del self.events[others[-1]]
            if self.full:
                self.counts[stop.action] += 1
                continue
            targets, count = await stop.subjects(view, MAX_TARGETS)
            event = {
                "type": stop.action,
                "id": stop.first.hex(),
                "version": stop.version,
                "time": utc(stop.time),
                "who": stop.who,
                "reason": stop.reason,
                "count": count,
                "targets": sorted(targets),
                "url": f"{page}#stop={stop.first.hex()}",
            }
            self.add(event)

    def body(self, replica: str, page: str, now: float) -> bytes:
        lines = [f"keelmirror, from {replica}:", *map(_line, self.events)]
        if rest := self.counts - Counter(event["type"] for event in self.events):
            counted = ", ".join(f"{number:,} of the type {kind}" for kind, number in rest.items())
            lines.append(f"There are more events: {counted}. {page}")
        # With these three characters escaped, no text can mention people or disguise a link.
        chat = {"text": html.escape("\n".join(lines), quote=False), "mrkdwn": False}
        fields = {"replica": replica, "time": utc(now), "events": self.events}
        return msgspec.json.encode(chat | fields | {"counts": dict(self.counts)})


def _line(event: Event) -> str:
    if "text" in event:
        return f"{event['type'].capitalize()}: {inert(event['text'])[:MAX_LINE]}"
    named = event["targets"][:SPELLED_OUT]
    rest = f" and {event['count'] - len(named):,} more" * (event["count"] > len(named))
    reason = event["reason"] and f": {inert(event['reason'])[:MAX_LINE]}"
    what = f"{_VERBS[event['type']]} {', '.join(named)[:MAX_LINE]}{rest}"
    return f"{inert(event['who'])} {what}{reason} {event['url']}"


def signed_headers(key: bytes, body: bytes, now: float) -> Mapping[str, str]:
    identity, stamp = f"msg_{sha256(body).hexdigest()[:32]}", str(int(now))
    signature = hmac.digest(key, f"{identity}.{stamp}.".encode() + body, "sha256")
    return {
        "Content-Type": "application/json",
        "webhook-id": identity,
        "webhook-timestamp": stamp,
        "webhook-signature": f"v1,{base64.b64encode(signature).decode()}",
    }
