"""The proxy that an installer would use, which a script may have changed since keel set it."""

import fnmatch
import re
from abc import ABC, abstractmethod
from collections.abc import Collection, Mapping
from typing import NamedTuple

from keelmirror.toolchains.installers.installer import Invocation


class Network(NamedTuple):
    proxies: Collection[str]  # each that it may use. An empty one stands for none
    exemptions: Collection[str] = ()  # lists such as NO_PROXY
    by_host: Collection[tuple[str, str]] = ()  # Yarn's: a pattern of hosts, and their proxy


class NeedsProxy(ABC):
    """An installer that can install a download without caching it where the gate would vet it."""

    @abstractmethod
    def network(self, call: Invocation) -> Network: ...


def usual_network(env: Mapping[str, str]) -> Network:
    """By the variables that most programs read, in either case."""

    def values(name: str) -> list[str]:
        return [env[it] for it in (name, name.upper()) if it in env]

    proxies = [it for scheme in ("http", "https") for it in values(f"{scheme}_proxy") or [""]]
    return Network(proxies, values("no_proxy"))


def may_match(pattern: str, hosts: Collection[str]) -> bool:
    """For one of `Network.by_host`. Any group but one plain list in braces may match anything."""
    listed = re.fullmatch(r"([^{]*)\{([^{},]*,[^{}]*)\}(.*)", pattern)
    choices = [listed[1] + it + listed[3] for it in listed[2].split(",")] if listed else [pattern]
    globs = (re.sub(r"[@+?!]?[{(].*[})]", "*", it) for it in choices)
    globs = (re.sub(r"\[.*\[:\w+:\].*\]", "*", it).replace("[^", "[!") for it in globs)
    return pattern.startswith("!") or any(fnmatch.filter(hosts, it) for it in globs)
