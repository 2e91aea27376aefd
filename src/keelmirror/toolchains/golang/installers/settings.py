"""The go command's settings, and those that lead it to the agent instead."""

import re
from collections.abc import Mapping
from contextlib import suppress
from functools import cached_property
from ipaddress import ip_address
from itertools import takewhile
from pathlib import Path
from urllib.parse import urlsplit

from keelmirror.config import user_folder
from keelmirror.ecosystems.golang import GOLANG
from keelmirror.ecosystems.pins import Unreadable, read_bytes
from keelmirror.toolchains.golang.proxies import Routing
from keelmirror.toolchains.installers.installer import KEPT, NO_HOST, Changes, own_value

MODULES = "mod"  # the module cache, in the ecosystem's folder

NONE = "none"
_GIVEN = "KEEL_GOPROXY"  # what keel has put into GOPROXY, which a script may have replaced since


class GoSettings:
    def __init__(self, env: Mapping[str, str], cwd: Path) -> None:
        self.env, self._cwd = dict(env), cwd

    @cached_property
    def written(self) -> bytes:
        """By `go env -w`."""
        usual = user_folder(self.env, "XDG_CONFIG_HOME", ".config") / "go/env"
        with suppress(OSError, Unreadable):
            if (named := self.env.get("GOENV")) != "off":
                return read_bytes(self._cwd / named if named else usual)
        return b""

    def _saved(self, name: str) -> str:
        values = re.findall(f"^{name}=(.*)", self.written.decode(errors="replace"), re.MULTILINE)
        return "".join(values[-1:]).strip()

    def get(self, name: str) -> str:
        return self.env.get(name) or self._saved(name)

    @property
    def _own_variable(self) -> str:
        stated = self.env.get("GOPROXY", "")
        return own_value(self.env, "GOPROXY") or "" if stated == self.env.get(_GIVEN) else stated

    @cached_property
    def own_proxies(self) -> list[str]:
        """Those that it would ask without keel."""
        return entries_of(self._own_list)

    @property
    def _own_list(self) -> str:
        return self._own_variable or self._saved("GOPROXY")

    @property
    def optional(self) -> list[str]:
        """Those after which it goes on whatever the error."""
        return entries_of(",".join(re.findall(r"([^,|]+)\|", self._own_list)))

    @cached_property
    def routing(self) -> Routing:
        stated = self.env.get("GONOPROXY")
        stated = own_value(self.env, "GONOPROXY") if stated == NO_HOST else stated
        direct = stated or self._saved("GONOPROXY") or self.get("GOPRIVATE")
        direct = "" if direct == NONE else direct
        secret = "" if self.get("GOPRIVATE") in (direct, NONE) else self.get("GOPRIVATE")
        first = takewhile(lambda it: it.startswith("file:"), self.own_proxies)
        return Routing(direct, secret, first=",".join(first))

    def proxies(self) -> Changes:
        """Another's proxy keeps its address, so that the agent can compare it with the catalog.

        The agent is asked about private modules too, so that it can refuse a stopped one.
        """
        agent = Routing(self.routing.direct, self.routing.secret)
        folders = [it for it in self.own_proxies if it.startswith("file:")]
        remote = (it for it in self.own_proxies if it not in folders)
        asked = [_proxied(it) if is_anothers(it) else agent.address for it in remote]
        asked = asked or [agent.address]
        if agent.direct and agent.address not in asked:
            asked.append(agent._replace(closed="closed").address)
        value = ",".join(dict.fromkeys([*asked, *folders, *["direct"] * bool(agent.direct)]))
        return {"GOPROXY": value, _GIVEN: value, f"GOPROXY{KEPT}": self._own_variable or None}

    def with_saved_cache(self) -> Changes:
        """The baseline names the usual GOCACHE, which would count before one in the user's file."""
        own = self.env | {"XDG_CACHE_HOME": own_value(self.env, "XDG_CACHE_HOME") or ""}
        usual = user_folder(own, "XDG_CACHE_HOME", ".cache") / "go-build"
        saved = self._saved("GOCACHE")
        return {"GOCACHE": saved} if saved and self.env.get("GOCACHE") == str(usual) else {}

    def without_exemptions(self) -> Changes:
        return {"GONOPROXY": NO_HOST} if self.routing.direct else {}


def entries_of(proxies: str) -> list[str]:
    """Of a GOPROXY, up to the last that the go command reads."""
    entries: list[str] = []
    for entry in filter(None, map(str.strip, re.split("[,|]", proxies))):
        if entry in ("direct", "off"):
            return [*entries, entry]
        entries.append(entry if ":/" in entry else f"https://{entry}")
    return entries


def _host(entry: str) -> str:
    with suppress(ValueError):
        return urlsplit(entry).hostname or ""
    return ""


def is_anothers(entry: str) -> bool:
    """Whether it is a proxy on the web whose modules may be other than the catalog's."""
    return entry.startswith(("http:", "https:")) and _host(entry) not in GOLANG.public_hosts


def is_unproxied(entry: str) -> bool:
    """Whether the go command reaches it by itself, whatever its HTTP proxy is."""
    with suppress(ValueError):
        return ip_address(_host(entry)).is_loopback
    return _host(entry) == "localhost" or entry == "direct" or entry.startswith("file:")


def _proxied(entry: str) -> str:
    """With a final dot, the go command does not take a host for this machine."""
    if not is_unproxied(entry):
        return entry
    return re.sub(r"(//(?:[^/]*@)?)(\[.*?\]|[^:/]*)", _dotted, entry, count=1)


def _dotted(found: re.Match[str]) -> str:
    return f"{found[1]}{'localhost' if found[2].startswith('[') else found[2]}."
