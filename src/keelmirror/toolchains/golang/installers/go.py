"""The go command. The agent answers for its module proxies, and it gets a vetted module cache."""

import re
from collections.abc import Iterable, Mapping
from pathlib import Path

from keelmirror.toolchains.golang.installers.settings import (
    MODULES,
    GoSettings,
    entries_of,
    is_anothers,
)
from keelmirror.toolchains.installers.eviction import Eviction
from keelmirror.toolchains.installers.installer import (
    AgentAccess,
    Changes,
    Installer,
    Invocation,
    Plan,
)

_PASSIVE = {"", "bug", "clean", "env", "fmt", "help", "telemetry", "version"}
_PASSIVE |= {"mod edit", "mod init", "work edit", "work init", "work use", "** telemetry **"}


class Go(Installer):
    ecosystem = "golang"
    commands = ("go",)
    # It is a static program. From 1.21 on, it hands over to the toolchain that it is told to use.
    stand_in = "go1.999.0-needs-keel-run"
    in_shell = {"GOTOOLCHAIN": f"{stand_in}+path"} | dict.fromkeys(
        ("GOTOOLCHAIN_INTERNAL_SWITCH_VERSION", "GOTOOLCHAIN_INTERNAL_SWITCH_COUNT")
    )
    is_static = True
    usual_caches = ("go/pkg/mod",)

    def answers_to(self, name: str) -> bool:
        return name == "go" or (name.startswith("go1.") and bool(re.fullmatch(r"[\w.]+", name)))

    def caches(self, cache: Path) -> dict[str, Path]:
        return {"GOMODCACHE": cache / MODULES}

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        """Go takes a module's folder for unfinished once the hash of its zip is gone."""
        from keelmirror.ecosystems.golang.paths import DOWNLOADS, escape, path_of

        for file in stopped.files:
            path = cache / MODULES / DOWNLOADS / path_of(file)
            if path.suffix == ".zip":
                yield path.with_suffix(".ziphash")
                yield cache / MODULES / escape(f"{file.project}@{file.version}")
            yield path

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        settings = GoSettings(env, Path("/", env.get("PWD", "")))
        return settings.proxies() | settings.with_saved_cache() | settings.without_exemptions()

    def verb(self, call: Invocation) -> str:
        words = call.arguments[2 * (call.arguments[:1] == ["-C"]) :]
        words = [it for it in words if not it.startswith("-")]
        return " ".join(words[: 1 + (words[:1] in (["mod"], ["work"]))])

    def installs(self, call: Invocation) -> bool:
        return self.verb(call) not in _PASSIVE

    def downloads_only_packages(self, call: Invocation) -> bool:
        return False  # it also asks where a private module's repository is

    def sources(self, call: Invocation) -> Iterable[str]:
        if not self.answers_to(call.name):
            return ()
        settings = GoSettings(call.env, call.cwd)
        named = (*settings.own_proxies, *entries_of(settings.get("GOPROXY")))
        others = (it for it in named if is_anothers(it) or it.startswith("file:"))
        return [settings.routing.address, *others]

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        from keelmirror.toolchains.golang.installers.plan import plan

        return plan(call, self.verb(call), cache / MODULES)
