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
    return written(path, (*_required(lines), *pins_in(text)))


def program(path: Path) -> Reading:
    """It is parsed, and never run."""
    try:
        with warnings.catch_warnings(action="ignore"):
            nodes = list(ast.walk(ast.parse(read_bytes(path))))
    except (SyntaxError, MemoryError) as error:
        raise ValueError(f"it is not in a Python that keel can parse: {error}") from None
    remarks = {id(it.value) for it in nodes if isinstance(it, ast.Expr)}
    texts = [text for it in nodes if id(it) not in remarks and (text := _string(it))]
    lists = (
        it
        for node in nodes
        if isinstance(node, ast.keyword | ast.Assign) and "require" in _name_of(node)
        for it in ast.walk(node.value)
        if isinstance(it, ast.List | ast.Tuple)
    )
    listed = _required([_string(it) for each in lists for it in each.elts])
    computed = (found[1] for it in texts if (found := _COMPUTED.match(it)))
    return written(path, (*listed, *(pin for it in texts for pin in pins_in(it))), computed)


def _string(node: ast.AST) -> str:
    return node.value if isinstance(node, ast.Constant) and isinstance(node.value, str) else ""


def _name_of(node: ast.keyword | ast.Assign) -> str:
    name = node.arg if isinstance(node, ast.keyword) else getattr(node.targets[0], "id", "")
    return (name or "").lower()
