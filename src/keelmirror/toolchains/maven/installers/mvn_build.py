"""The settings and projects of a call of Maven: to know its repositories, to fetch ahead, and to
take out a proxy that would count before the agent.
"""

from contextlib import suppress
from functools import cached_property
from hashlib import sha256
from pathlib import Path
from xml.etree.ElementTree import Element, tostring

from keelmirror.ecosystems.documents import parse_xml
from keelmirror.ecosystems.maven.pom import Model, properties_in, read_pom, texts
from keelmirror.ecosystems.pins import READ_ERRORS, read_bytes, read_text
from keelmirror.toolchains.installers.installer import AgentAccess, Invocation, generate
from keelmirror.toolchains.maven.installers import jvm
from keelmirror.toolchains.maven.installers.graph import Wanted
from keelmirror.toolchains.maven.scan.projects import REPOSITORIES, read_reactor

_SETTINGS = ("-s", "--settings"), ("-gs", "--global-settings")
_EMPTY = read_pom(b"<project/>")


class Build:
    """The call may also be that of the JVM which Maven's script has started. What cannot be read
    is left for Maven to complain of.
    """

    def __init__(self, call: Invocation) -> None:
        self._call = call
        self.words = [*call.env.get("MAVEN_ARGS", "").split(), *call.arguments]
        self._start = call.cwd / jvm.take_option(self.words, "-f", "--file")[0]
        folders = [it for it in (self._start, *self._start.parents) if it.is_dir()]
        self._top = top = next((it for it in folders if (it / ".mvn").is_dir()), folders[0])
        self._configured: list[str] = []
        with suppress(*READ_ERRORS):
            lines = read_text(top / ".mvn/maven.config").replace('"', "").splitlines()
            self._configured += (it for each in lines if each[:1] != "#" for it in each.split())
        self.words += self._configured
        defined = (it[2:].partition("=") for it in reversed(self.words) if it.startswith("-D"))
        roots = "maven.multiModuleProjectDirectory", "session.rootDirectory"
        self._given = {
            **{f"env.{name}": value for name, value in call.env.items()},
            **dict.fromkeys(roots, str(top)),
            "user.home": str(jvm.user_home(call.env, call.env.get("MAVEN_OPTS", ""))),
            "maven.home": str(call.program.resolve().parent.parent),
            **{name: value for name, _, value in defined},
        }

    @cached_property
    def _settings(self) -> dict[tuple[str, str], Element]:
        """The user's and the installation's, by the option that names each."""
        usual = "${user.home}/.m2/settings.xml", "${maven.home}/conf/settings.xml"
        model, found = Model([_EMPTY], self._given), {}
        for option, default in zip(_SETTINGS, usual, strict=True):
            named = model.expand(jvm.take_option(self.words, *option)[0] or default)
            with suppress(*READ_ERRORS):
                found[option] = parse_xml(read_bytes(self._call.cwd / named))
        return found

    @cached_property
    def _profiles(self) -> list[dict[str, str]]:
        """The properties of each that the settings have."""
        found = (it for each in self._settings.values() for it in each.iterfind("profiles/profile"))
        return list(map(properties_in, found))

    @cached_property
    def _models(self) -> list[Model]:
        """Without a project, Maven has an empty one."""
        given = {name: text for each in self._profiles for name, text in each.items()} | self._given
        projects: list[Model] = []
        with suppress(*READ_ERRORS):
            projects += read_reactor(self._start, given).values()
        return projects or [Model([_EMPTY], given)]

    @cached_property
    def repositories(self) -> list[str]:
        paths = "mirrors/mirror/url", *(f"profiles/profile/{it}" for it in REPOSITORIES)
        named = [url for it in self._settings.values() for url in texts(it, *paths)]
        named += self._given.get("remoteRepositories", "").split(",")
        urls: list[str] = []
        for model in self._models:
            urls += (url for it in named for url in model.readings(it, self._profiles))
            urls += model.texts(*REPOSITORIES, others=self._profiles)
        return list(dict.fromkeys(it.rpartition("::")[2] for it in urls if it))

    def has_proxy(self) -> bool:
        return any(map(_names_proxy, self._settings.values()))

    @property
    def options(self) -> list[str]:
        """Its JVM's and its own. Of two values for a property, the later counts."""

        def given(*names: str) -> list[str]:
            return [it for name in names for it in self._call.env.get(name, "").split()]

        first, arguments = given("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"), [*self._call.arguments]
        if self._call.name == "java":
            main = next((at for at, it in enumerate(arguments) if it.startswith("org.")), 0)
            first, arguments = first + arguments[:main], arguments[main:]
        else:
            with suppress(*READ_ERRORS):
                first += read_text(self._top / ".mvn/jvm.config").split()
            first += given("MAVEN_OPTS", "MAVEN_DEBUG_OPTS")
            arguments = given("MAVEN_ARGS") + arguments
        return [*first, *given(jvm.LAST_OPTIONS), *self._configured, *arguments]

    def plan(self, access: AgentAccess) -> jvm.JvmPlan:
        plan, arguments = jvm.JvmPlan(wanted=Wanted(projects=self._models)), [*self._call.arguments]
        more = self._call.env.get("MAVEN_ARGS", "").split()
        for option, settings in self._settings.items():
            if copy := _without_proxies(settings, access):
                arguments = [option[0], str(copy), *jvm.take_option(arguments, *option)[1]]
                plan.env["MAVEN_ARGS"] = " ".join(more := jvm.take_option(more, *option)[1])
        plan.arguments = arguments
        return plan


def _names_proxy(settings: Element) -> bool:
    switches = (it.findtext("active", "") for it in settings.iterfind("proxies/proxy"))
    return any(it.strip().lower() != "false" for it in switches)


def _without_proxies(settings: Element, access: AgentAccess) -> Path | None:
    """A private copy, if they name a proxy, which would count before the agent."""
    if not _names_proxy(settings):
        return None
    for proxies in settings.findall("proxies"):
        settings.remove(proxies)
    text = tostring(settings, "unicode")
    return generate(access.folder / "maven" / f"{sha256(text.encode()).hexdigest()[:32]}.xml", text)
