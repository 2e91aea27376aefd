"""pip, and the programs that have it inside them."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from keelmirror.roots import split_root
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.eviction import Eviction, all_but
from keelmirror.toolchains.installers.installer import (
    NOT_HANDED_OVER,
    AgentAccess,
    Changes,
    Destination,
    Installer,
    Invocation,
    Plan,
    in_front,
)
from keelmirror.toolchains.installers.network import NeedsProxy, Network, usual_network
from keelmirror.toolchains.pypi.installers import common
from keelmirror.toolchains.pypi.installers.embedded import proxy_for_pip
from keelmirror.toolchains.scan.settings_files import stated

PYTHON = r"(python|pypy)[0-9.]*t?"
_REPLACED = ("--cache-dir", "--proxy")
HOOK = Path(__file__).with_name("hook")


class Pip(Installer, NeedsProxy):
    ecosystem = "pypi"
    commands = ("pip", "pip3")
    also_named, suffixes = ("__pip-runner__.py",), ("pyz",)
    valued = (*_REPLACED, "--python", "--log", "--cert")
    downloading = ("download", "wheel", "lock")
    installing = ("install",)
    running = ("download", "wheel", "lock", "uninstall", "show", "help", "config", "index")
    in_shell = {"PIP_UPGRADE_STRATEGY": NOT_HANDED_OVER}  # for a program that imports it
    skips_indexes = True
    cache_keys = "cache[-_]dir"
    source_files = (
        *("/etc/pip.conf", "/etc/xdg/pip/pip.conf", "~/.pip/pip.conf", "~/.config/pip/pip.conf"),
        *("$PIP_CONFIG_FILE", "$VIRTUAL_ENV/pip.conf", "*requirements*.txt", "requirements/*.txt"),
        *("pyproject.toml", "pylock*.toml", "Pipfile", "Pipfile.lock", "pdm.toml", "pdm.lock"),
        "~/.config/pdm/config.toml",
    )

    def caches(self, cache: Path) -> dict[str, Path]:
        return {"PIP_CACHE_DIR": cache / "pip"}

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        for body in stopped.archives_among(cache.glob("pip/http-v2/*/*/*/*/*/*.body")):
            yield from (body.with_suffix(""), body)
        yield from all_but(cache / "pip", "http-v2")

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        """Any value in PYTHONPATH would hide a project's default for it."""
        no_builds = {"PYTHONPATH": in_front(HOOK, env.get("PYTHONPATH", ""))}
        return {
            **(no_builds if env.get("KEEL_PIP_NO_BUILDS") else {}),
            "KEEL_PYTHON_HOOK": str(HOOK / "imports.py"),
            "PIP_PROXY": proxy_for_pip(access.url),
            "PIP_CERT": env["SSL_CERT_FILE"],
            "PIP_DISABLE_PIP_VERSION_CHECK": "1",
        }

    def manages(self, call: Invocation) -> bool:
        """CI must not restore anything into the private cache."""
        return list(call.arguments[:2]) == ["cache", "dir"]

    def downloads_only_packages(self, call: Invocation) -> bool:
        return True

    def may_download(self, call: Invocation) -> bool:
        files = (it for it in self.source_files if it.endswith((".conf", "_FILE")))
        return super().may_download(call) and not common.has_no_index(call, files)

    def network(self, call: Invocation) -> Network:
        words = Words(call.arguments, ["--proxy"])
        variable = None if words.has("--isolated") else call.env.get("PIP_PROXY")
        own = words.value("--proxy") if words.has("--proxy") else variable
        return Network([own]) if own else usual_network(call.env)

    def check_start(self, call: Invocation) -> None:
        if self.may_download(call) and "--no-cache-dir" not in call.arguments:
            common.require_no_foreign_builds(call, "PIP_CACHE_DIR", "wheels/*/*/*/*/*.whl")

    def destinations(self, call: Invocation) -> Iterable[Destination]:
        words = Words(call.arguments, ("--python", "--root"))
        found = common.named_destinations(call, "PIP_TARGET", "PIP_PREFIX")
        found = found or common.environments_of(words.value("--python") or str(call.program), call)
        settings = stated(self.source_files, "target|prefix", call.env, call.cwd)
        own = (it for path, it in settings if path.suffix not in (".toml", ".txt"))
        found += (Destination(call.cwd / it, is_whole=False) for it in own)
        if root := words.value("--root"):
            below = (split_root(str(it.folder))[1].lstrip("/") for it in found)
            return [Destination(call.cwd / root / it) for it in below]
        return found

    def resolves(self, call: Invocation) -> bool:
        return self.verb(call) in self.downloading

    def lists(self, call: Invocation) -> Iterable[str]:
        return common.named_lists(call)

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        if (verb := self.verb(call)) not in ("install", "download", "wheel", "lock"):
            return Plan()
        words = Words(call.arguments, _REPLACED)
        wanted = common.asked_for(call.arguments[call.arguments.index(verb) + 1 :], call)
        named = Words(call.arguments, ["--python"]).value("--python")
        is_folder = named and (call.cwd / named).is_dir()
        folder = call.cwd / named if is_folder else common.likely_environment(call)
        present = common.present_in(folder) if verb == "install" else []
        prefetch = common.to_prefetch(wanted.holdings, present)
        prefetch += [] if words.has("--no-deps") else common.to_explore(wanted, present)
        # On the command line, since --isolated ignores the environment.
        ours = ["--proxy", access.url, "--cert", str(access.ca)]
        arguments = words.rewritten(_REPLACED, ours)
        plan = Plan(arguments=arguments, locked=wanted.holdings, prefetch=prefetch)
        if words.has("-U", "--upgrade"):
            again = words.rewritten(_REPLACED, [*ours, "--force-reinstall"])
            common.upgrade_away(plan, wanted.versions, present, again)
        return plan


class PipCompile(Installer):
    """pip-tools, which uses pip as a library."""

    ecosystem = "pypi"
    commands = ()
    also_named = ("pip-compile", "pip-sync", "piptools")
    skips_indexes = True

    def downloads_only_packages(self, call: Invocation) -> bool:
        return True


class Seeder(Installer):
    """The programs that install a pip which comes with them, or that have one as a library."""

    ecosystem = "pypi"
    commands = ()
    also_named = ("venv", "ensurepip", "virtualenv", "pipenv")
    suffixes = ("pyz",)
