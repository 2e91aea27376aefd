"""Parsing TOML, YAML and XML that anyone may have written, in time and memory that their size
bounds.

Each raises ValueError. The libraries load on first use.
"""

import re
import threading
from contextlib import suppress
from functools import cache
from typing import TYPE_CHECKING, Any, AnyStr

if TYPE_CHECKING:
    from xml.etree.ElementTree import Element

Table = dict[str, Any]

MAX_VALUES = 2_000_000  # a lockfile has about 30 for each package, or for each of its files
MAX_INDENT = 500
MAX_DEPTH = 500
# The library bounds brackets and aliases, but would follow indentation until its stack ran out.
_INDENTED = re.compile(rf"[\n\r] {{{MAX_INDENT}}}\s*+\S")
_COMPACT = re.compile(r"[-?:][ \t]++(?:[-?:][ \t]++){100}")
_STRING = r'"(?:[^"\\]++|\\.)*+"?'
# Their groups take all that stays until the next that goes, since each match costs a call.
_JSON_EXTRAS = re.compile(rf'((?:[^"/]++|{_STRING})++)|//.*|/\*(?s:.*?)(?:\*/|\Z)')
_TRAILING_COMMA = re.compile(rf'((?:[^",]++|{_STRING}|,(?!\s*+[\]}}]))++)|,')
_CONFLICT = re.compile(r"\n([<|=>])\1{6}.*")


def check_values(text: AnyStr, *marks: AnyStr) -> None:
    """Memory grows with the number of values, each of which takes one of these marks."""
    if len(text) > MAX_VALUES and sum(map(text.count, marks)) > MAX_VALUES:
        raise ValueError(f"it has more than the limit of {MAX_VALUES:,} lines and values")


def parse_toml(text: str) -> Table:
    import rtoml

    check_values(text, *"\n,[{.")
    try:
        return rtoml.loads(text)
    except rtoml.TomlParsingError as error:
        raise ValueError(f"it is not valid TOML: {str(error)[:300]}") from None


@cache
def _load_yaml_library() -> None:
    """It crashes once the thread that loaded it has ended, so that is one which never does."""
    loaded = threading.Event()

    def load_and_stay() -> None:
        with suppress(Exception):  # the caller's own import then meets it
            import yaml_rs  # noqa: F401
        loaded.set()
        threading.Event().wait()

    if threading.current_thread() is not threading.main_thread():
        threading.Thread(target=load_and_stay, daemon=True).start()
        loaded.wait()


def yaml_documents(text: str) -> list[Table]:
    """The mappings in a stream, without empty documents."""
    _load_yaml_library()
    import yaml_rs

    check_values(text, *"\n,[{", "- ", "? ", ": ")
    if (" " * MAX_INDENT in text and _INDENTED.search(text)) or _COMPACT.search(text):
        raise ValueError("it is nested too deeply")
    last_wins = yaml_rs.DuplicateKeyPolicy.LastWins
    try:
        found = yaml_rs.loads(text, parse_datetime=False, duplicate_key_policy=last_wins)
    except yaml_rs.YAMLDecodeError as error:
        lines = str(error).splitlines()  # those between quote the text
        raise ValueError(f"it is not valid YAML: {lines[-1]} ({lines[0]})"[:300]) from None
    documents = [each for each in (found if isinstance(found, list) else [found]) if each]
    if not all(isinstance(each, dict) for each in documents):
        raise ValueError("it is no YAML mapping")
    return documents


def parse_xml(data: bytes | str) -> "Element":
    """Without namespaces in its tags. It may use the entities of HTML, and declare plain text."""
    from html.entities import html5
    from xml.etree.ElementTree import TreeBuilder
    from xml.parsers import expat

    builder, parser, depth = TreeBuilder(), expat.ParserCreate(), 0

    def start(tag: str, attributes: dict[str, str]) -> None:
        nonlocal depth
        if (depth := depth + 1) > MAX_DEPTH:
            raise ValueError("it is nested too deeply")
        builder.start(tag.rpartition(":")[2], attributes)

    def end(tag: str) -> None:
        nonlocal depth
        depth -= 1
        builder.end(tag.rpartition(":")[2])

    def refuse(*_: object) -> None:
        raise ValueError("it declares an attribute, or an entity that is no short and plain text")

    def declared(_name: str, is_parameter: bool, text: str | None, *_: object) -> None:
        if is_parameter or text is None or re.search("[&<]", text) or len(text) * uses > MAX_VALUES:
            refuse()

    uses = data.count(b"&") if isinstance(data, bytes) else data.count("&")
    check_values(data, b"<", b"=") if isinstance(data, bytes) else check_values(data, "<", "=")
    parser.StartElementHandler, parser.EndElementHandler = start, end
    parser.CharacterDataHandler, parser.buffer_text = builder.data, True
    parser.EntityDeclHandler, parser.AttlistDeclHandler = declared, refuse
    parser.SkippedEntityHandler = lambda name, _: builder.data(html5.get(f"{name};", ""))
    parser.UseForeignDTD(True)  # which is never read. An unknown entity is then no error
    try:
        parser.Parse(data.lstrip(), True)
    except (expat.ExpatError, LookupError) as error:
        raise ValueError(f"it is not valid XML: {error}") from None
    return builder.close()


def plain_json(text: str) -> str:
    """Without the comments and trailing commas that some installers allow."""
    return _TRAILING_COMMA.sub(r"\1", _JSON_EXTRAS.sub(r"\1", text))


def sides(text: str) -> list[str]:
    """The text, or both versions of it if it has merge conflicts, which installers resolve."""
    if "<<<<<<<" not in text:
        return [text]
    start, *rest = _CONFLICT.split(f"\n{text}")
    parts = list(zip(rest[::2], rest[1::2], strict=True))
    return [start + "".join(it for mark, it in parts if mark in side) for side in ("<>", "=>")]
