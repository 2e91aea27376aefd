"""The npm releases in Deno's and pre-commit's settings, package.yaml and package.json5."""

import re
from collections.abc import Iterable
from pathlib import Path

from keelmirror.ecosystems.pins import Pin, Reading
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.scan.written_pins import text_of, written

_NAME = r"(?<![\w./@-])((?:@[\w.-]++/)?\w[\w.-]*+)"
_VERSION = r"[=v]?(\d++\.\d++\.\d++(?:-[\w.-]++)?)"
_JOINED = re.compile(rf"(?<!jsr:){_NAME}@{_VERSION}")
_APART = re.compile(rf"""{_NAME}["']? *+: *+["']?{_VERSION}""")
_COMMENT = re.compile(r"(?:^|(?<=\s))(?:#|//).*+", re.MULTILINE)
_OWN_FIELDS = "version", "node"


def _reading(path: Path, found: Iterable[tuple[str, str]]) -> Reading:
    return written(path, (Pin(Target("npm", name, version)) for name, version in found))


def settings(path: Path) -> Reading:
    return _reading(path, _JOINED.findall(_COMMENT.sub("", text_of(path)).replace("npm:/", "npm:")))


def manifest(path: Path) -> Reading:
    text = _COMMENT.sub("", text_of(path))
    apart = (it for it in _APART.findall(text) if it[0] not in _OWN_FIELDS)
    return _reading(path, (*_JOINED.findall(text), *apart))
