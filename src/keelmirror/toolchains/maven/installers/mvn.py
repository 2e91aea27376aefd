"""Maven and its wrapper. Their settings stay as they are, and the agent is their proxy."""

import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING

from keelmirror.toolchains.installers.eviction import Eviction
from keelmirror.toolchains.installers.installer import (
    AgentAccess,
    Changes,
    Invocation,
    Plan,
    past_its_shim,
    unsafe,
    without_spaces,
)
from keelmirror.toolchains.maven.installers import jvm

if TYPE_CHECKING:
    from keelmirror.toolchains.maven.installers.mvn_build import Build

_RESOLVER = {
    "aether.connector.http.useSystemProperties": "true",
    "aether.transport.apache.useSystemProperties": "true",
    # It would warn of that at every download.
    "org.slf4j.simpleLogger.log.org.eclipse.aether.transport.http.HttpTransporter": "error",
    # The agent is on this machine, and the private cache may lack what the user's has.
    "aether.offline.protocols": "http,https",
    "aether.connector.resumeDownloads": "false",  # or builds would share their partial files
    "http.agent": "Apache-Maven",  # Maven 3.8 does not otherwise name itself to a proxy
}
EXTENSION = Path(__file__).with_name("extension") / "keel-maven.jar"
_EXTENSIONS = "maven.ext.class.path"
_MAIN_CLASSES = ".classworlds.launcher.Launcher", ".MavenWrapperMain"


class Mvn(jvm.JvmInstaller):
    mark = "-Dmaven.multiModuleProjectDirectory="
    commands = ("mvn", "mvnw")
    also_named = ("plexus-classworlds", "maven-wrapper")
    starts_by_shell = True

    def evict(self, cache: Path, stopped: Eviction) -> Iterable[Path]:
        """With the copy that a snapshot's build has under the snapshot's own name."""
        for file in stopped.files:
            group, _, artifact = file.project.partition("/")
            folder = cache / "downloads" / group.replace(".", "/") / artifact
            versions = {file.version, (file.series or file).version}
            paths = (it for each in versions for it in (folder / str(each)).glob(f"{artifact}-*"))
            yield from stopped.archives_among(paths)

    def baseline(self, env: Mapping[str, str], access: AgentAccess) -> Changes:
        """Without `-U` it keeps a list of versions, or a 404, for a day after a stop or its end."""
        words = env.get("MAVEN_ARGS", "")
        updating = {"MAVEN_ARGS": words if "-U" in words.split() else f"-U {words}".strip()}
        return _options(env, _properties(env, access)) | updating

    def installs(self, call: Invocation) -> bool:
        return {"-v", "--version", "-version", "-h", "--help"}.isdisjoint(call.arguments)

    def sources(self, call: Invocation) -> Iterable[str]:
        return _build(call).repositories if self.is_running(call) else ()

    def asks_for_packages(self, call: Invocation, user_agent: str, host: str) -> bool:
        """Any POM may name a further repository, so that is every host."""
        return bool(re.fullmatch(r"Apache-Maven(/.*)?", user_agent))

    def check_start(self, call: Invocation) -> None:
        """A proxy would lead it past the catalog. Without keel's extension, a build that is up to
        date opens no jar, and so passes for a stopped one.
        """
        if not (self.installs(call) and self.is_running(call)):
            return
        if (build := _build(call)).has_proxy():
            raise past_its_shim("Maven", "its settings name a proxy")
        # A plug-in may pass Maven's properties on to a JVM that is no Maven.
        if any(it.endswith(_MAIN_CLASSES) for it in call.arguments):
            if not (lists := _lists_in(build.options)):
                step = "start it as `mvn`, and let no mavenrc replace MAVEN_DEBUG_OPTS"
                raise unsafe("this Maven", "its JVM has lost keel's options", step)
            if not _loads_all(lists):
                raise past_its_shim("Maven", f"it has a {_EXTENSIONS} of its own")

    def needs_launcher(self, call: Invocation) -> bool:
        """Its script, where `check_start` would refuse the JVM. Old wrappers pass on only
        MAVEN_OPTS.
        """
        if self.is_running(call):
            return False
        build, is_replaced = _build(call), jvm.START not in call.env.get("MAVEN_OPTS", "")
        return is_replaced or build.has_proxy() or not _loads_all(_lists_in(build.options))

    def plan(self, call: Invocation, access: AgentAccess, cache: Path) -> Plan:
        plan = (build := _build(call)).plan(access)
        own = " ".join([*build.words, call.env.get(jvm.LAST_OPTIONS, "")])
        properties = _properties(call.env, access, build.options)
        # An argument counts before any option. Tests are given those too, so there are no more.
        stated = (
            f"-D{name}={it}" for name, it in properties.items() if " " in it or f"{name}=" in own
        )
        plan.arguments = [*(plan.arguments or ()), *stated]
        plan.env |= _options(call.env, properties)
        return plan


def _properties(
    env: Mapping[str, str], access: AgentAccess, words: Iterable[str] = ()
) -> dict[str, str]:
    """Its local repository stays the user's own, and keel's extension puts downloads elsewhere."""
    names = "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "MAVEN_OPTS"
    options = " ".join(jvm.with_options(env.get(it, ""), []) for it in names).split()
    extensions = [
        *_extensions_in([*options, *words]),
        without_spaces(str(EXTENSION), access.folder),
    ]
    downloads = Path(env[jvm.CACHE], "downloads").as_uri()
    ours = {_EXTENSIONS: ":".join(dict.fromkeys(extensions)), "keel.downloads": downloads}
    return jvm.properties(env, access) | _RESOLVER | ours


def _lists_in(words: Iterable[str]) -> list[str]:
    return [it for it in words if f"{_EXTENSIONS}=" in it]


def _loads_all(lists: list[str]) -> bool:
    """Only the last list counts, so that must have keel's extension and all of the user's."""
    is_ours = bool(lists) and EXTENSION.name in lists[-1]
    return is_ours and {*_extensions_in(lists)} == {*_extensions_in(lists[-1:])}


def _extensions_in(words: Iterable[str]) -> list[str]:
    """The user's own."""
    lists = (it.partition(f"{_EXTENSIONS}=")[2].strip("\"'") for it in words)
    return [it for each in lists for it in each.split(":") if it and EXTENSION.name not in it]


def _options(env: Mapping[str, str], properties: dict[str, str]) -> Changes:
    """Maven's script adds the second variable last, and few scripts replace that one."""
    # Maven's script splits them at every space.
    words = [f"-D{name}={value}" for name, value in properties.items() if " " not in value]
    names = "MAVEN_OPTS", "MAVEN_DEBUG_OPTS"
    return {name: jvm.with_options(env.get(name, ""), words) for name in names}


def _build(call: Invocation) -> "Build":
    from keelmirror.toolchains.maven.installers.mvn_build import Build

    return Build(call)
