"""Parsing yarn.lock: Yarn 1's own format, and the YAML of later versions."""

import re

from keelmirror.ecosystems.documents import Table, yaml_documents
from keelmirror.errors import KeelError

_WORD = r"""(?:"(?:[^"\\]|\\.)*+"|[^\s"',\0\ufffd]++)"""
_OPENING = re.compile(rf"{_WORD}(?:,\s*+{_WORD})*+:?(?<=:)")
_FIELD = re.compile(rf"""({_WORD}):?\s++("[^"]*+"|[^"]++)""")
_YAML = re.compile(r"""^ ++["']?resolution["']?: |^["']?__metadata""", re.M)


def is_yaml(text: str) -> bool:
    return bool(_YAML.search(text))


def parse_yarn_lock(text: str) -> dict[str, Table]:
    """Each entry's fields, under the requests that it meets, with commas between those."""
    if is_yaml(text):
        return {key: it for document in yaml_documents(text) for key, it in document.items()}
    entries: Table = {}
    tables = [(-1, entries)]  # those that are open, each with the indentation of its key
    for number, line in enumerate(text.split("\n"), 1):
        if not (words := line.strip()) or words[0] == "#":
            continue
        indent = len(line) - len(line.lstrip())
        while indent <= tables[-1][0]:
            tables.pop()
        if _OPENING.fullmatch(words):
            tables.append((indent, tables[-1][1].setdefault(words[:-1].replace('"', ""), {})))
        elif len(tables) > 1 and (field := _FIELD.fullmatch(words)):
            tables[-1][1][field[1].rstrip(":").strip('"')] = field[2].strip("\"'")
        else:
            raise KeelError(f"line {number} is garbled: {line[:80]!r}")
    return entries
