"""What the agent must know of a go command's sources. It travels in hex, in the agent's address."""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

from keelmirror.ecosystems.golang import AGENT_HOST

PROXY = f"http://{AGENT_HOST}"
_START = f"{PROXY}/@private/"


class Routing(NamedTuple):
    direct: str = ""  # the patterns of the modules that come from their repositories
    secret: str = ""  # of further ones that no upstream may hear of
    # Not empty if the address is there only to keep other modules from `direct`.
    closed: str = ""
    first: str = ""  # the `file:` proxies that the user has put before all others

    @property
    def address(self) -> str:
        text = "\n".join(self).rstrip("\n")
        return _START + text.encode(errors="replace").hex() if text else PROXY

    @classmethod
    def decoded(cls, text: str) -> "Routing":
        return cls(*bytes.fromhex(text).decode(errors="replace").split("\n")[:4])

    @classmethod
    def among(cls, addresses: Iterable[str]) -> "Routing":
        found = (cls.decoded(it.removeprefix(_START)) for it in addresses if it.startswith(_START))
        return next(found, cls())


def folders_among(addresses: Iterable[str]) -> list[Path]:
    return [Path(unquote(urlsplit(it).path)) for it in addresses if it.startswith("file:")]
