"""What a call of Maven is about to read: its arguments, its settings and its projects."""

import os
from collections.abc import Iterator, Mapping
from functools import cached_property
from hashlib import sha256
from pathlib import Path
from xml.etree.ElementTree import Element, tostring

from keelmirror.ecosystems.documents import parse_xml
from keelmirror.ecosystems.installer import AgentAccess, Changes, Invocation, generate
from keelmirror.ecosystems.maven.graph import Wanted
from keelmirror.ecosystems.maven.holdings import local_files, local_repository
from keelmirror.ecosystems.maven.installers import jvm
from keelmirror.ecosystems.maven.pom import Model, properties_in, read_pom, texts
from keelmirror.ecosystems.maven.projects import (
    REPOSITORIES,
    declared,
    local_folder,
    read_reactor,
    system_files,
)
from keelmirror.ecosystems.pins import Holding, Unreadable, read_bytes, read_text

_SETTINGS = ("-s", "--settings"), ("-gs", "--global-settings")
_MAIN_CLASSES = (
    "org.codehaus.plexus.classworlds.launcher.Launcher",
    "org.apache.maven.wrapper.MavenWrapperMain",
)
_START_UP = "/usr/local/etc/mavenrc", "/etc/mavenrc"
# Maven's script would read these files after keel has set MAVEN_OPTS, which they may replace.
_AFTER_START_UP = """ours=$1; shift; set -a
while [ "$1" != -- ]; do . "$1"; shift; done; shift
MAVEN_SKIP_RC=1 MAVEN_OPTS="$MAVEN_OPTS $ours" exec "$@"
"""


class Build:
    """The call may also be that of the JVM which Maven's script has started."""

    def __init__(self, call: Invocation) -> None:
        main = next((at + 1 for at, it in enumerate(call.arguments) if it in _MAIN_CLASSES), 0)
        options = [*call.env.get("MAVEN_OPTS", "").split(), *call.arguments[:main]]
        self._call = call
        self._stated = [*call.env.get("MAVEN_ARGS", "").split(), *call.arguments[main:]]
        self._start = call.cwd / jvm.take_option(self._stated, "-f", "--file")[0]
        folders = [it for it in (self._start, *self._start.parents) if it.is_dir()]
        top = next((it for it in folders if (it / ".mvn").is_dir()), folders[0])
        config = read_text(path) if (path := top / ".mvn/maven.config").is_file() else ""
        lines = (it for it in config.splitlines() if not it.lstrip().startswith("#"))
        self._words = [*self._stated, *" ".join(lines).split()]
        self.defined = dict(_definitions(self._words[::-1]))
        self._home = jvm.user_home(call.env, *options)
        self._given = {
            **{f"env.{name}": value for name, value in call.env.items()},
            **dict.fromkeys(("user.dir", "session.executionRootDirectory"), str(call.cwd)),
            **dict.fromkeys(
                ("maven.multiModuleProjectDirectory", "session.rootDirectory"), str(top)
            ),
            "user.home": str(self._home),
            **dict(_definitions(options[::-1])),
            **self.defined,
        }

    @cached_property
    def settings(self) -> dict[tuple[str, str], Element]:
        """The user's and the installation's, by the option that names each."""
        installed = self._given.get("maven.home") or self._call.program.resolve().parent.parent
        usual, found = (self._home / ".m2/settings.xml", Path(installed, "conf/settings.xml")), {}
        for option, default in zip(_SETTINGS, usual, strict=True):
            named = jvm.take_option(self._words, *option)[0]
            if (path := self._call.cwd / named if named else default).is_file():
                try:
                    found[option] = parse_xml(read_bytes(path))
                except ValueError as error:
                    raise Unreadable(path, str(error)) from None
        return found

    @cached_property
    def _properties(self) -> dict[str, str]:
        profiles = (
            properties_in(it, "profiles/profile/properties/*") for it in self.settings.values()
        )
        return {name: text for each in profiles for name, text in each.items()} | self._given

    @cached_property
    def projects(self) -> dict[Path, Model]:
        return read_reactor(self._start, self._properties)

    @cached_property
    def _models(self) -> list[Model]:
        """Without a project, Maven has an empty one."""
        return [*self.projects.values()] or [Model([read_pom(b"<project/>")], self._properties)]

    @cached_property
    def repositories(self) -> list[str]:
        paths = "mirrors/mirror/url", *(f"profiles/profile/{it}" for it in REPOSITORIES)
        named = [url for it in self.settings.values() for url in texts(it, *paths)]
        named += self.defined.get("remoteRepositories", "").split(",")
        urls = (
            url for it in self._models for url in (*map(it.expand, named), *it.texts(*REPOSITORIES))
        )
        return list(dict.fromkeys(it.rpartition("::")[2] for it in urls if it))

    def value_of(self, name: str) -> str | None:
        """Of a property that the command line or MAVEN_OPTS sets."""
        return self._given.get(name)

    def holdings(self) -> Iterator[Holding]:
        # These goals change the versions that a project names, and so are the way out.
        if not any(it.startswith("versions:") or ":versions-" in it for it in self._words):
            modules = {it.own.release for it in self._models}
            yield from (declared(*each, but=modules) for each in self.projects.items())
        folders = (local_folder(it, self._call.cwd) for it in self.repositories)
        for folder in {it.resolve() for it in folders if it}:
            yield from local_repository(folder)
        files = {path for it in self._models for path in system_files(it)}
        if installed := self.defined.get("file"):  # by install:install-file
            files.update(filter(os.path.isfile, [self._call.cwd / installed]))
        yield from local_files(files)


def _definitions(backwards: list[str]) -> Iterator[tuple[str, str]]:
    for word, before in zip(backwards, [*backwards[1:], ""], strict=False):
        if word.startswith(("-D", "--define=")) or before in ("-D", "--define"):
            name, _, value = word.removeprefix("-D").removeprefix("--define=").partition("=")
            yield name, value


def plan(
    call: Invocation, access: AgentAccess, properties: Mapping[str, str], env: Changes
) -> jvm.JvmPlan:
    build, arguments = Build(call), list(call.arguments)
    for option, settings in build.settings.items():
        if copy := _without_proxies(settings, access):
            if call.paused:
                raise jvm.past_the_shim("Maven", "proxy")
            arguments = [option[0], str(copy), *jvm.take_option(arguments, *option)[1]]
            more = env.get("MAVEN_ARGS", call.env.get("MAVEN_ARGS")) or ""
            rest = jvm.take_option(more.split(), *option)[1]
            env["MAVEN_ARGS"] = " ".join(rest)
    for name, value in properties.items() if call.paused else ():
        stated = build.value_of(name) or ""
        if value != stated and os.path.realpath(value) != os.path.realpath(stated):
            raise jvm.past_the_shim("Maven", name)
    # An argument counts before MAVEN_OPTS. Tests are given those too, so there are no more of them.
    arguments += (
        f"-D{name}={value}"
        for name, value in properties.items()
        if name in build.defined or " " in value
    )
    wanted = Wanted(projects=list(build.projects.values()))
    result = jvm.JvmPlan(wanted, env=env, arguments=arguments, check=list(build.holdings()))
    scripts = filter(os.path.isfile, (*_START_UP, f"{call.env.get('HOME')}/.mavenrc"))
    if not call.env.get("MAVEN_SKIP_RC") and (found := list(scripts)):
        start = ["-c", _AFTER_START_UP, "sh", env["MAVEN_OPTS"] or "", *found, "--"]
        result.program, result.arguments = Path("/bin/sh"), [*start, str(call.program), *arguments]
    return result


def _without_proxies(settings: Element, access: AgentAccess) -> Path | None:
    """A private copy, if they name a proxy, which would count before the agent."""
    if settings.find("proxies/proxy") is None:
        return None
    for proxies in settings.findall("proxies"):
        settings.remove(proxies)
    text = tostring(settings, "unicode")
    return generate(access.folder / "maven" / f"{sha256(text.encode()).hexdigest()[:32]}.xml", text)
