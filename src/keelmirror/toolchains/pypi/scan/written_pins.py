"""The Python requirements in setup.py, setup.cfg and the settings of tox, Nox and their like."""

import ast
import re
import warnings
from collections.abc import Iterator
from configparser import ConfigParser, Error
from pathlib import Path

from keelmirror.ecosystems.pins import Pin, Reading, read_bytes
from keelmirror.ecosystems.pypi.filenames import file_target, filename_in
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.pypi.scan.lockfiles import digests_in
from keelmirror.toolchains.pypi.scan.requirements import parse_requirement
from keelmirror.toolchains.scan.written_pins import text_of, written

_NAME = r"(?<![\w.-])([A-Za-z0-9][\w.-]*+) *+(?:\[[\w ,.-]*+\])? *+"
_PIN = re.compile(rf"{_NAME}\(? *+===? *+(v?\d[\w.!+-]*+)(?!\*)")
_COMPUTED = re.compile(rf"{_NAME}===? *+(?:\{{|%s|%\(|\$|\Z)")
_HOLE = "\0"  # in a program's text, for what it fills in
_HOLES = re.compile(r"%(\(\w*+\))?[-+ #\d.]*+[sdrif]|\$?\{(?:(?!==|://)[^{}])*+\}|\$\w++")
_PYTHONS_OWN = re.compile(r"(require[sd]_)?python(_requires|_version)?")  # a name for its versions
_WORD = r"[\w.!+\0-]"
# A pin with a hole: as a word of a command, as a line by itself, or without its name.
_WITH_HOLE = re.compile(
    rf"(?:(?<!{_WORD})|^ *+)(?P<name>{_WORD}++)(?:\[[^]\n]*+\])?\(?===?(?P<version>{_WORD}++)(?!\*)"
    rf"|^ *+(?P<spaced>{_WORD}++) *+(?:\[[^]\n]*+\])? *+\(? *+(?:[<>!~]=?[^,\n]*+, *+)*"
    rf"===? *+(?P<rest>{_WORD}++) *+\)? *+(?:[;,].*)?$"
    rf"|^ *+===? *+(?P<alone>[\d\0]{_WORD}*+)$",
    re.MULTILINE,
)
_TABLED = re.compile(
    rf"""{_NAME}["']? *+= *+(?:\{{[^}}\n]*?version"? *+= *+)?["']== *+(\d[\w.!+-]*+)(?!\*)"""
)
_REQUIREMENT = re.compile(rf"{_NAME}(?:[(<>=!~;@].*+)?")
_ADDRESS = re.compile(r"\bhttps?://[^\s\"',]+\.whl(?:#[\w=]++)?")
_COMMENT = re.compile(r"(?:^|(?<=\s))#.*+", re.MULTILINE)


def pins_in(text: str) -> Iterator[Pin]:
    """As a requirement has them, or a table of Pixi's."""
    for name, version in (*_PIN.findall(text), *_TABLED.findall(text)):
        if release := parse_requirement(f"{name}=={version}").release:
            yield Pin(release, required=True)
    for address in _ADDRESS.findall(text):
        if file := file_target(filename := filename_in(address)):
            yield Pin(file.release, digests_in(address), (filename,))


def _required(lines: list[str]) -> Iterator[Pin]:
    """With any version, since a stop may cover a whole project."""
    for line in filter(_REQUIREMENT.fullmatch, map(str.strip, lines)):
        if (asked := parse_requirement(line)).project and not asked.place:
            yield Pin(asked.release or Target("pypi", asked.project), required=True)


def settings(path: Path) -> Reading:
    text = _COMMENT.sub("", text_of(path))
    return written(path, pins_in(text), _COMPUTED.findall(text))


def setup_cfg(path: Path) -> Reading:
    parser, text = ConfigParser(interpolation=None, strict=False), _COMMENT.sub("", text_of(path))
    try:
        parser.read_string(text)
    except Error as error:
        raise ValueError(f"it is no INI file: {error.message[:200]}") from None
    lines = [
        line
        for section in parser.sections()
        for key, value in parser[section].items()
        if section == "options.extras_require"
        or (section == "options" and "_require" in key and not key.startswith("python"))
        for line in value.splitlines()
    ]
    computed = _computed(_HOLES.sub(_HOLE, "\n".join(lines)))
    return written(path, (*_required(lines), *pins_in(text)), computed)


def program(path: Path) -> Reading:
    """It is parsed, and never run."""
    try:
        with warnings.catch_warnings(action="ignore"):
            nodes = list(ast.walk(ast.parse(read_bytes(path))))
    except (SyntaxError, MemoryError) as error:
        raise ValueError(f"it is not in a Python that keel can parse: {error}") from None
    passed = {id(it.value) for it in nodes if isinstance(it, ast.Expr) and _string(it.value)}
    named = [it for it in nodes if isinstance(it, ast.keyword | ast.Assign)]
    pythons = (it.value for it in named if _PYTHONS_OWN.fullmatch(_name_of(it)))
    passed.update(id(it) for it in pythons if re.fullmatch(r"[\s\d.*,<>=!~]+", _string(it)))
    texts = [text for it in nodes if id(it) not in passed and (text := _text(it, passed))]
    lists = (
        it
        for node in named
        if "require" in _name_of(node)
        for it in ast.walk(node.value)
        if isinstance(it, ast.List | ast.Tuple)
    )
    listed = _required([_string(it) for each in lists for it in each.elts])
    whole = (re.sub(rf"(?<!{_WORD}){_WORD}*\0{_WORD}*", _HOLE, it) for it in texts)
    pins = (pin for it in whole for pin in pins_in(it))
    return written(path, (*listed, *pins), (name for it in texts for name in _computed(it)))


def _computed(text: str) -> Iterator[str]:
    for found in _WITH_HOLE.finditer(text):
        name = found["name"] or found["spaced"] or _HOLE
        version = found["version"] or found["rest"] or found["alone"]
        if _HOLE in name + version and re.match(r"v?[\d\0]", version):
            yield "a requirement" if _HOLE in name else name


def _text(node: ast.AST, parts: set[int]) -> str:
    """What a text becomes, however it is put together. It adds the nodes in that to `parts`."""
    match node:
        case ast.JoinedStr(values):
            pieces = values
        case ast.BinOp(left, ast.Add(), right):
            pieces = [left, right]
        case ast.Call(ast.Attribute(between, "join")) if re.fullmatch(
            " ?=== ?| ?== ?", _string(between)
        ):
            return f"{_HOLE}=={_HOLE}"
        case _:
            text = _HOLES.sub(_HOLE, _string(node))
            return re.sub(r"(?<=[\w\]])( *+===? *+)\Z", rf"\1{_HOLE}", text)
    parts.update(id(it) for it in pieces if isinstance(it, ast.Constant | ast.JoinedStr))
    return "".join(_piece(it, parts) for it in pieces)


def _piece(node: ast.AST, parts: set[int]) -> str:
    if isinstance(node, ast.Constant):
        return _HOLES.sub(_HOLE, _string(node))
    if isinstance(node, ast.BinOp) and isinstance(node.op, ast.Add):
        parts.add(id(node))
    return _text(node, parts) or _HOLE


def _string(node: ast.AST) -> str:
    return node.value if isinstance(node, ast.Constant) and isinstance(node.value, str) else ""


def _name_of(node: ast.keyword | ast.Assign) -> str:
    name = node.arg if isinstance(node, ast.keyword) else getattr(node.targets[0], "id", "")
    return (name or "").lower()
