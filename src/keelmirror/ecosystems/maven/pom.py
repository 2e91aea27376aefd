"""Reading POMs, and what a project inherits from its parents."""

import re
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple
from xml.etree.ElementTree import Element

from keelmirror.ecosystems.documents import parse_xml
from keelmirror.ecosystems.maven.paths import file_of, release_of
from keelmirror.ecosystems.targets import Target

MAX_POM = 16 << 20
MAX_PARENTS = 30
_MAX_VALUE = 4000  # properties that name each other could double it at each step
_MAX_STEPS = 10
_MAX_READINGS = 200
_PROPERTY = re.compile(r"\$\{([^${}]+)\}")
_GRADLE_MARK = b"published-with-gradle-metadata"
_OWN_EXTENSIONS = "pom", "war", "ear", "rar", "aar", "zip", "klib"


class Dependency(NamedTuple):
    """Also a parent, a plug-in or an extension."""

    group: str
    artifact: str
    version: str = ""
    type: str = ""
    classifier: str = ""
    scope: str = ""
    optional: str = ""
    path: str = ""  # of a parent, or of a dependency whose scope is `system`
    exclusions: frozenset[str] = frozenset()  # each is GROUP/ARTIFACT, in which either may be *

    @property
    def key(self) -> tuple[str, str, str, str]:
        return self.group, self.artifact, self.type or "jar", self.classifier

    @property
    def release(self) -> Target | None:
        return release_of(self.group, self.artifact, self.version)

    def file(self, release: Target, packaging: str = "") -> Target:
        classifier = self.classifier or "tests" * (self.type == "test-jar")
        return file_of(release, extension_of(self.type or packaging), classifier)


class Pom(NamedTuple):
    """As it is written, with the profiles that are active by default."""

    own: Dependency  # its type is the packaging
    parent: Dependency | None
    properties: dict[str, str]
    managed: list[Dependency]
    dependencies: list[Dependency]
    plugins: list[Dependency]  # with their dependencies, and the extensions
    has_module: bool  # Gradle's metadata lies beside it
    document: Element


def extension_of(packaging: str) -> str:
    return packaging if packaging in _OWN_EXTENSIONS else "jar"


def texts(element: Element, *paths: str) -> list[str]:
    return [(it.text or "").strip() for path in paths for it in element.iterfind(path)]


def properties_in(element: Element, path: str = "properties/*") -> dict[str, str]:
    return {it.tag: (it.text or "").strip() for it in element.iterfind(path)}


def read_pom(data: bytes) -> Pom:
    """Raises ValueError."""
    if len(data) > MAX_POM:
        raise ValueError(f"it is over the limit of {MAX_POM >> 20} MiB for a POM")
    try:
        root = parse_xml(data)
    except ValueError:
        root = parse_xml(data.decode("utf-8-sig", "replace"))  # Maven forgives a wrong encoding
    if root.tag not in ("project", "model"):
        raise ValueError("it is no POM")
    parent = next(iter(dependencies_in([root], "parent")), None)
    own, inherited = _dependency(root), parent or Dependency("", "")
    own = own._replace(group=own.group or inherited.group, version=own.version or inherited.version)
    profiles = root.iterfind("profiles/profile")
    parts = [root, *(it for it in profiles if "true" in texts(it, "activation/activeByDefault"))]
    plugins = dependencies_in(parts, "build/plugins/plugin")
    return Pom(
        own,
        parent,
        {name: text for part in parts for name, text in properties_in(part).items()},
        dependencies_in(parts, "dependencyManagement/dependencies/dependency"),
        dependencies_in(parts, "dependencies/dependency"),
        [
            *(it._replace(group=it.group or "org.apache.maven.plugins") for it in plugins),
            *dependencies_in(parts, "build/plugins/plugin/dependencies/dependency"),
            *dependencies_in(parts, "build/extensions/extension"),
        ],
        _GRADLE_MARK in data,
        root,
    )


def dependencies_in(parts: Iterable[Element], path: str) -> list[Dependency]:
    return [_dependency(it) for part in parts for it in part.iterfind(path)]


def _dependency(element: Element) -> Dependency:
    said = {it.tag: (it.text or "").strip() for it in element}
    excluded = element.iterfind("exclusions/exclusion") if "exclusions" in said else ()
    group, artifact, version, classifier, scope, optional = (
        said.get(tag, "")
        for tag in ("groupId", "artifactId", "version", "classifier", "scope", "optional")
    )
    return Dependency(
        *(group, artifact, version, said.get("type") or said.get("packaging", "")),
        *(classifier, scope, optional),
        said.get("systemPath")
        or said.get("relativePath", "../pom.xml" * (element.tag == "parent")),
        frozenset("/".join(texts(it, "groupId", "artifactId")) for it in excluded),
    )


def expanded(text: str, properties: Mapping[str, str]) -> str:
    """What no property gives stays as it is."""
    for _ in range(_MAX_STEPS):
        if "${" not in text or len(text) > _MAX_VALUE:
            break
        text = _PROPERTY.sub(lambda it: properties.get(it[1], it[0])[:_MAX_VALUE], text)
    return text


class Model:
    """A POM with its parents, the nearest first. `given` properties count before theirs."""

    def __init__(self, chain: Sequence[Pom], given: Mapping[str, str] = {}) -> None:
        self.chain, pom = chain, chain[0]
        self._properties = {k: v for it in reversed(chain) for k, v in it.properties.items()}
        for prefix, names in (("", pom.own[:3]), ("parent.", pom.parent[:3] if pom.parent else ())):
            for tag, text in zip(("groupId", "artifactId", "version"), names, strict=False):
                self._properties |= {f"{it}.{prefix}{tag}": text for it in ("project", "pom")}
        self._properties |= given
        self.own = self.filled(pom.own)

    def expand(self, text: str) -> str:
        return expanded(text, self._properties)

    def readings(self, text: str, others: Sequence[Mapping[str, str]] = ()) -> list[str]:
        """What it may expand to, whichever profiles are active. `others` are further profiles."""
        if "${" not in text:
            return [text]
        parts = (it for pom in self.chain for it in pom.document.iterfind("profiles/profile"))
        own = (properties_in(it.document) for it in self.chain)
        profiles, found = [self._properties, *own, *map(properties_in, parts), *others], [text]
        for each in found:
            names = (it for it in _PROPERTY.findall(each) if any(it in one for one in profiles))
            if (name := next(names, None)) and len(found) < _MAX_READINGS:
                values = (it[name] for it in profiles if name in it)
                more = dict.fromkeys(each.replace(f"${{{name}}}", it)[:_MAX_VALUE] for it in values)
                found += [it for it in more if it not in found]
        return list(dict.fromkeys(map(self.expand, found)))

    def filled(self, it: Dependency) -> Dependency:
        a, b, c, d, e, f, g, h = map(self.expand, it[:-1])
        return Dependency(a, b, c, d, e, f, g, h, it.exclusions)

    @property
    def managed(self) -> list[Dependency]:
        """The first for each key counts. Those whose scope is `import` are BOMs."""
        return [self.filled(it) for pom in self.chain for it in pom.managed]

    @property
    def plugins(self) -> list[Dependency]:
        return [self.filled(it) for pom in self.chain for it in pom.plugins]

    def dependencies(self, managed: Mapping[object, Dependency]) -> list[Dependency]:
        stated = (self.filled(it) for pom in reversed(self.chain) for it in pom.dependencies)
        return [
            it._replace(
                version=it.version or rule.version,
                scope=it.scope or rule.scope,
                exclusions=it.exclusions or rule.exclusions,
            )
            for key, it in {it.key: it for it in stated}.items()
            for rule in [managed.get(key, it)]
        ]

    def texts(self, *paths: str, others: Sequence[Mapping[str, str]] = ()) -> list[str]:
        """Each reading of its own and its parents' elements, in any profile."""
        every = [*paths, *(f"profiles/profile/{it}" for it in paths)]
        written = (it for pom in self.chain for it in texts(pom.document, *every))
        return [it for text in written for it in self.readings(text, others)]
