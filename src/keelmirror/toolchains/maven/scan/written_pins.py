"""The artifacts in Gradle's scripts and version catalogs, and in the files of other build tools."""

import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from keelmirror.ecosystems.documents import parse_toml, parse_xml
from keelmirror.ecosystems.maven.paths import release_of
from keelmirror.ecosystems.pins import Pin, Reading
from keelmirror.toolchains.maven.scan.lockfiles import required
from keelmirror.toolchains.scan.written_pins import text_of, written

Coordinates = tuple[str, str, str]  # a version with a `$` is computed

_ID, _Q = r"([A-Za-z][\w.-]*+)", "[\"']"
_VALUE = rf"({_Q}[^\"'\n]*+{_Q}|[A-Za-z][\w.]*+)"  # a string or a variable
_IS = r"\s*+[:=]\s*+"
_JOINED = re.compile(rf"{_Q}{_ID}:{_ID}:((?:[\d$][^\"':@\s]*+)|(?={_Q}\s*+\+))")
_APART = re.compile(
    rf"group{_IS}{_Q}{_ID}{_Q}\s*+,\s*+name{_IS}{_Q}{_ID}{_Q}\s*+,\s*+version{_IS}{_VALUE}"
)
_POSITIONAL = re.compile(
    rf"\(\s*+{_Q}{_ID}{_Q}\s*+,\s*+{_Q}{_ID}{_Q}\s*+,\s*+({_Q}[\d$][^\"'\n]*+{_Q})"
)
_WITH_BLOCK = re.compile(
    rf"{_Q}{_ID}:{_ID}(?::[^\"'\n]*+)?{_Q}\s*+\)\s*+\{{[^{{}}]{{0,200}}?version\s*+\{{([^{{}}]*+)"
)
_CONSTRAINT = re.compile(rf"\b(?:strictly|require|prefer)[ (]++{_VALUE}")
_PLUGIN = re.compile(rf"\bid[ (]++{_Q}{_ID}{_Q}[ ).]++version[ (]++{_VALUE}")
_SBT = re.compile(rf'"{_ID}"\s*+(%%?)\s*+"{_ID}"\s*+%\s*+{_VALUE}')
_CLOJURE = re.compile(
    rf'(?<![\w./:-]){_ID}(?:/{_ID})?\s++(?:\{{\s*+:mvn/version\s++)?"(\d[^"\s]*+)"'
)
_VARIABLE = re.compile(rf"(?<!\w)(\w++){_Q}?[\])]?{_IS}{_Q}(\d[\w.+-]*+){_Q}")
_PROPERTY = re.compile(r"^ *+([\w.]++) *+[=:] *+(\S++)", re.MULTILINE)
_USE = re.compile(r"\$\{([\w.]++)\}|\$([\w.]++)")
_COMMENT = re.compile(r"(?:^|(?<=\s))(?://.*+|/\*(?s:.*?)(?:\*/|\Z))", re.MULTILINE)
_EXACT = re.compile(r"\w[\w.-]*+(\+[\w.-]++)?")
_SCALAS = "_2.11", "_2.12", "_2.13", "_3"


def _reading(path: Path, found: Iterable[Coordinates]) -> Reading:
    """A lockfile beside it has the versions that are computed."""
    pins, computed = list[Pin](), []
    for group, name, version in found:
        if "$" in version:
            computed.append(f"{group}:{name}")
        elif _EXACT.fullmatch(
            version := version.removesuffix("!!").removeprefix("[").removesuffix("]")
        ):
            pins += map(required, filter(None, [release_of(group, name, version)]))
    return written(path, pins, () if path.with_name("gradle.lockfile").exists() else computed)


def _plugin(name: str, version: str) -> Coordinates:
    return name, f"{name}.gradle.plugin", version


def _text(value: str) -> str:
    return value[1:-1] if value[0] in "\"'" else f"${value}"


def script(path: Path) -> Reading:
    """Gradle's or sbt's. A variable has each value that this build's files give it."""
    text = _COMMENT.sub("", text_of(path))
    found = [(group, name, version or "$") for group, name, version in _JOINED.findall(text)]
    apart = _APART.findall(text) + _POSITIONAL.findall(text)
    for group, name, block in _WITH_BLOCK.findall(text):
        apart += ((group, name, version) for version in _CONSTRAINT.findall(block))
    found += ((group, name, _text(version)) for group, name, version in apart)
    found += (_plugin(name, _text(version)) for name, version in _PLUGIN.findall(text))
    for group, operator, name, version in _SBT.findall(text):
        found += ((group, name + it, _text(version)) for it in (_SCALAS if operator[1:] else [""]))
    values = _variables(path, text) if any("$" in it[2] for it in found) else {}

    def completed(version: str) -> Iterable[str]:
        if use := _USE.fullmatch(version):
            return values.get((use[1] or use[2]).rpartition(".")[2], [version])
        return [version]

    return _reading(path, ((*it[:2], version) for it in found for version in completed(it[2])))


def _variables(path: Path, text: str) -> dict[str, list[str]]:
    given = _VARIABLE.findall(text)
    for folder in path.absolute().parents:
        if (properties := folder / "gradle.properties").is_file():
            given += _PROPERTY.findall(text_of(properties))
        for parent in filter(Path.is_file, folder.glob("build.gradle*")):
            given += _VARIABLE.findall(_COMMENT.sub("", text_of(parent)))
        if any(folder.glob("settings.gradle*")):
            break
    values: dict[str, list[str]] = {}
    for name, value in dict.fromkeys(given):
        values.setdefault(name.rpartition(".")[2], []).append(value)
    return values


def version_catalog(path: Path) -> Reading:
    document = parse_toml(text_of(path))

    def versions(stated: str | dict[str, str]) -> list[str]:
        if isinstance(stated, str):
            return [stated]
        if "ref" in stated:
            named = document.get("versions", {}).get(stated["ref"], "$")
            return versions(named)
        return [stated[it] for it in ("strictly", "require", "prefer") if it in stated]

    def entries() -> Iterator[Coordinates]:
        for it in document.get("libraries", {}).values():
            text = it if isinstance(it, str) else it.get("module") or f"{it['group']}:{it['name']}"
            group, name, *stated = text.split(":")
            stated = stated[:1] if isinstance(it, str) else versions(it.get("version", ""))
            yield from ((group, name, version) for version in stated)
        for it in document.get("plugins", {}).values():
            name, *stated = (it if isinstance(it, str) else it["id"]).split(":")
            stated = stated if isinstance(it, str) else versions(it.get("version", ""))
            yield from (_plugin(name, version) for version in stated)

    return _reading(path, entries())


def xml(path: Path) -> Reading:
    """Maven's extensions.xml, or ivy.xml."""
    root = parse_xml(text_of(path))
    found = [
        (it.get("org", ""), it.get("name", ""), it.get("rev", "")) for it in root.iter("dependency")
    ]
    for it in root.iter("extension"):
        group, name, version = (
            it.findtext(key, "") for key in ("groupId", "artifactId", "version")
        )
        found.append((group.strip(), name.strip(), version.strip()))
    return _reading(path, found)


def clojure(path: Path) -> Reading:
    found = _CLOJURE.findall(re.sub(r"(?m);.*+|\(defproject\s++\S++", "", text_of(path)))
    return _reading(path, ((group, name or group, version) for group, name, version in found))
