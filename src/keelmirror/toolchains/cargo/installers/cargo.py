"""Cargo. Its settings stay as they are, and the agent is its proxy."""

import shlex
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path

from keelmirror.toolchains.cargo.installers.home import home_for, link_new_settings
from keelmirror.toolchains.cargo.installers.kept_addresses import note_own, put_back
from keelmirror.toolchains.installers.eviction import Eviction
from keelmirror.toolchains.installers.installer import (
    LAUNCHER,
    NOT_HANDED_OVER,
    AgentAccess,
    Changes,
    Installer,
    Invocation,
    Plan,
)

CACHE = "KEEL_CARGO_CACHE"
_ACCOUNTS = ("login", "logout", "owner", "search", "yank", "uninstall", "config")
_IDLE = ("", "help", "version", "new", "init", "clean", "fmt", "locate-project", *_ACCOUNTS)


class CargoCli(Installer):
    ecosystem = "cargo"
    commands = ("cargo",)
    valued = ("-C", "-Z", "--config", "--color", "--explain")
    without_library = {
        "CARGO_HTTP_LOW_SPEED_LIMIT": NOT_HANDED_OVER,
        "CARGO_BUILD_JOBS": NOT_HANDED_OVER,
    }

    def caches(self, cache: Path) -> dict[str, Path]:
        return {CACHE: cache}

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        """The index stays, so that Cargo asks for the crate and is told why it is gone."""
        from keelmirror.ecosystems.cargo.names import release_named

        for path in (*cache.glob("src/*/*"), *cache.glob("cache/*/*")):
            if stopped.may_be_in([release_named(path.name.removesuffix(".crate"))]):
                yield path

    def furnish(self, cache: Path) -> None:
        from keelmirror.toolchains.cargo.installers.damage import remove_damaged

        remove_damaged(cache)

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        """These variables come before the settings of Cargo and of git."""
        network = {"CARGO_HTTP_PROXY": access.url, "CARGO_HTTP_CAINFO": env["SSL_CERT_FILE"]}
        return home_for(env, None, Path(env[CACHE])) | network

    def tidy(self, env: Mapping[str, str]) -> None:
        put_back(env)

    def verb(self, call: Invocation) -> str:
        return next((it for it, _ in self.plain_words(call) if not it.startswith("+")), "")

    def installs(self, call: Invocation) -> bool:
        """A command that keel does not know may, since it can be an alias or a plug-in."""
        only_lists = {"install": "--list", "metadata": "--no-deps"}.get(verb := self.verb(call))
        return verb not in _IDLE and only_lists not in call.arguments

    def manages(self, call: Invocation) -> bool:
        return self.starts_with_verb(call) and (self.verb(call) in _ACCOUNTS or self._uploads(call))

    def _uploads(self, call: Invocation) -> bool:
        return self.verb(call) == "publish" and {"--dry-run", "-n"}.isdisjoint(call.arguments)

    def downloads_only_packages(self, call: Invocation) -> bool:
        return False  # it fetches from git as well

    def asks_for_packages(self, call: Invocation, user_agent: str, authority: str) -> bool:
        """Any index may name a further registry, and a host for its downloads."""
        return call.name == "cargo" and self.installs(call)

    def check_start(self, call: Invocation) -> None:
        link_new_settings(call.env, call.cwd)
        note_own(call.env)

    def needs_launcher(self, call: Invocation) -> bool:
        from keelmirror.toolchains.cargo.installers.plan import misses_users_cache

        return CACHE in call.env and misses_users_cache(
            call, self.verb(call), Path(call.env[CACHE])
        )

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        from keelmirror.toolchains.cargo.installers.plan import plan

        note_own(call.env)
        if self._uploads(call) and {"--no-verify", "--help", "-h"}.isdisjoint(call.arguments):
            return _verified_first(call)
        return Plan() if self.manages(call) else plan(call, self.verb(call), access, cache)


def _verified_first(call: Invocation) -> Plan:
    """An upload keeps the user's own network. So it builds nothing, and a dry run does that."""
    at = call.arguments.index("publish") + 1
    start, rest = [str(call.program), *call.arguments[:at]], call.arguments[at:]
    verify = shlex.join([sys.executable, "-IS", str(LAUNCHER), *start, "--dry-run", *rest])
    arguments = ["-c", f'{verify} && exec "$@"', "sh", *start, "--no-verify", *rest]
    return Plan(program=Path("/bin/sh"), arguments=arguments)
