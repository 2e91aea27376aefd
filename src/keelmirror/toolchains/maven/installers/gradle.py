"""Gradle and its wrapper. They get a home of their own, with the user's settings and an init script
that tells the agent of each repository, and shows the gate each file that a build takes.
"""

import os
import shlex
from collections.abc import Iterable, Mapping
from contextlib import nullcontext, suppress
from hashlib import sha256
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.home import ALLOW_UNKNOWN
from keelmirror.toolchains.installers.eviction import Eviction
from keelmirror.toolchains.installers.installer import (
    GATED,
    AgentAccess,
    Changes,
    Invocation,
    Plan,
    authority,
    own_value,
    past_its_shim,
)
from keelmirror.toolchains.maven.installers import (
    jvm,
)

HOME = "GRADLE_USER_HOME"
HOMES = "gradle-home-"  # how their names start
REPOSITORIES = (
    "KEEL_GRADLE_REPOSITORIES"  # names a file of those that builds have named, one a line
)
_PROPERTY, _REGISTER = "gradle.user.home", "org.gradle.daemon.registry.base"
_OWNERS = "gradle-homes"  # beside all caches: for the name of each home, a link to the user's own
_INIT_SCRIPT = Path(__file__).with_name("keel.init.gradle")
_PLUGIN_PORTAL = "https://plugins.gradle.org/m2"
# What Gradle makes for itself. Of `init.d`, each file is linked.
_NOT_KEPT = "caches", "daemon", "native", "notifications", "workers", ".tmp", "init.d"
_FETCHED = "wrapper", "jdks", "keel-repositories", "CACHEDIR.TAG", "gc.properties"
# What it has parsed out of POMs, and its daemons, which end without their register once idle.
_DERIVED = (
    "caches/modules-*/metadata-*/descriptors/*/*/*/*/*",
    "daemon/**/registry.bin",
)


class Gradle(jvm.JvmInstaller):
    mark = "-Dorg.gradle.appname="
    commands = ("gradle", "gradlew")
    also_named = ("gradle-wrapper", "gradle-launcher", "gradle-gradle-cli-main")
    starts_by_shell = True
    usual_caches = (".gradle/caches",)

    def furnish(self, cache: Path) -> None:
        _furnish(cache / f"{HOMES}plain", None)
        for link in (cache.parents[1] / _OWNERS).glob("*"):
            with suppress(FileNotFoundError):  # another command was quicker
                own = link.readlink()
                _furnish(cache / link.name, own) if os.path.isdir(own.parent) else link.unlink()

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        """One module's metadata may name another's file, which is then cached as its own."""
        for home in cache.glob(f"{HOMES}*"):
            files = home.glob("caches/modules-*/files-*/*/*/*/*/*")
            for path in stopped.archives_among(files):
                if stopped.has_bytes_of(path):  # running builds use the others
                    yield path.parent
            yield from (it for pattern in _DERIVED for it in home.glob(pattern))

    def lasting(self, cache: Path) -> Iterable[Path]:
        return (it for home in cache.glob(f"{HOMES}*") for it in _written_in(home))

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        return _settings(env, access, Path(env[jvm.CACHE]), _own_home(env))

    def installs(self, call: Invocation) -> bool:
        return {"--version", "-v", "--help", "-h", "--stop", "--status"}.isdisjoint(call.arguments)

    def check_start(self, call: Invocation) -> None:
        if self.is_running(call) and self._is_astray(call, " ".join(call.arguments)):
            raise past_its_shim("Gradle", "it has a home of its own, or has lost keel's options")

    def needs_launcher(self, call: Invocation) -> bool:
        """Its script, where `check_start` would refuse the JVM."""
        return not self.is_running(call) and self._is_astray(call, call.env.get("GRADLE_OPTS", ""))

    def _is_astray(self, call: Invocation, options: str) -> bool:
        """It would lack the init script, or hand its build to a daemon from outside the gate."""
        named = jvm.take_option(call.arguments, "-g", "--gradle-user-home")[0]
        is_lacking = _REGISTER not in options or bool(named and not _is_vetted(named))
        return GATED in call.env and self.installs(call) and is_lacking

    def sources(self, call: Invocation) -> Iterable[str]:
        if not (REPOSITORIES in call.env and any("gradle-" in it for it in call.arguments)):
            return ()
        with suppress(OSError):
            return [
                _PLUGIN_PORTAL,
                *Path(call.env[REPOSITORIES]).read_text().split(),
            ]
        return [_PLUGIN_PORTAL]

    def asks_for_packages(self, call: Invocation, user_agent: str, host: str) -> bool:
        return user_agent.startswith("Gradle/") and host in map(authority, self.sources(call))

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        from keelmirror.toolchains.maven.installers.gradle_build import read_build
        from keelmirror.toolchains.maven.installers.graph import Wanted

        named, arguments = jvm.take_option(call.arguments, "-g", "--gradle-user-home")
        own = call.cwd / named if named and not _is_vetted(named) else _own_home(call.env)
        env = _settings(call.env, access, cache, own)
        # Nothing counts before this home, and no other script runs before this one.
        first = ["--gradle-user-home", env[HOME] or "", "--init-script", str(_INIT_SCRIPT)]
        plan = jvm.JvmPlan(wanted=Wanted(), env=env, arguments=[*first, *arguments])
        with suppress(*READ_ERRORS):
            start = call.cwd / jvm.take_option(arguments, "-p", "--project-dir")[0]
            plan.locked, plan.wanted = read_build(start)
        return plan


def _is_vetted(home: str) -> bool:
    return f"/maven/{HOMES}" in home


def _own_home(env: Mapping[str, str]) -> Path:
    own = own_value(env, HOME) if _is_vetted(env.get(HOME, "")) else env.get(HOME)
    options = env.get("JAVA_OPTS", ""), env.get("GRADLE_OPTS", "")
    return Path(env.get("PWD", "/"), own) if own else jvm.user_home(env, *options) / ".gradle"


def _settings(env: Mapping[str, str], access: AgentAccess, cache: Path, own: Path) -> Changes:
    home = _home_for(own, cache)
    properties = jvm.properties(env, access) | {_PROPERTY: str(home)}
    if env.get(GATED):  # a daemon from outside the gate would open any file for this build
        kind = "unknown-files" if env.get(ALLOW_UNKNOWN) == "1" else "gated"  # which it keeps
        properties[_REGISTER] = str(home / "daemon" / kind)
    words = [shlex.quote(f"-D{name}={value}") for name, value in properties.items()]
    return {
        HOME: str(home),
        "GRADLE_OPTS": jvm.with_options(env.get("GRADLE_OPTS", ""), words),
        REPOSITORIES: str(home / "keel-repositories"),
        "GRADLE_RO_DEP_CACHE": None,
    }


def _home_for(own: Path, cache: Path) -> Path:
    """Also for one that is empty or missing, since a script may yet put settings there."""
    home = cache / f"{HOMES}{sha256(bytes(own)).hexdigest()[:16]}"
    if os.path.isdir(own.parent):
        with nullcontext() if _kept_in(own) else suppress(OSError):  # a full disk
            _link(cache.parents[1] / _OWNERS / home.name, own)
            _furnish(home, own)
            return home
    return cache / f"{HOMES}plain"


def _kept_in(own: Path) -> list[Path]:
    return [*(it for it in own.glob("*") if it.name not in _NOT_KEPT), *own.glob("init.d/*")]


def _written_in(home: Path) -> list[Path]:
    """The settings that a user or a script has saved in one of keel's homes."""
    return [it for it in _kept_in(home) if not (it.is_symlink() or it.name in _FETCHED)]


def _modified(path: Path) -> int:
    with suppress(OSError):
        return path.stat().st_mtime_ns
    return 0


def _furnish(home: Path, own: Path | None) -> None:
    """With links to the user's settings, and to those that were saved in this home's counterpart
    in another set of caches. The newest counts. Gradle does not work if its caches are a link.
    """
    sets = (it for it in home.parents[2].iterdir() if not it.is_symlink())
    alike = (it / home.parent.name / home.name for it in sets)
    found = [(home / it.relative_to(top), it) for top in alike for it in _written_in(top)]
    found += [(home / it.relative_to(own), it) for it in _kept_in(own)] if own else []
    links = dict(sorted(found, key=lambda it: _modified(it[1])))
    for link, target in (links | {home / "init.d/0-keel.gradle": _INIT_SCRIPT}).items():
        _link(link, target)
    for link in (*home.iterdir(), *(home / "init.d").iterdir()):
        if link.is_symlink() and not link.exists():
            link.unlink(missing_ok=True)


def _link(link: Path, target: Path) -> None:
    with suppress(OSError):
        if link.readlink() == target:
            return
        link.unlink()
    link.parent.mkdir(parents=True, exist_ok=True)
    with suppress(FileExistsError):  # Gradle has made its own, or another command was quicker
        link.symlink_to(target)
