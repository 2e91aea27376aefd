"""What pyproject.toml, a Pipfile, uv.toml, hatch.toml or a script says that it needs."""

import re
import tomllib
from collections.abc import Iterator
from typing import Any

from packaging.utils import canonicalize_name

from keelmirror.ecosystems.pypi import PyPI
from keelmirror.ecosystems.pypi.filenames import file_target, filename_in

Table = dict[str, Any]

_SCRIPT = re.compile(r"(?m)^# /// script\n((?:#(?: .*)?\n)+?)# ///$")  # PEP 723


def as_pyproject(name: str, document: Table) -> Table:
    """A tool's own file has what pyproject.toml has in that tool's table."""
    tool = name.lower().removesuffix(".toml")
    return {"tool": {tool: document}} if tool in ("uv", "hatch") else document


def of_script(text: str) -> Table | None:
    if not (block := _SCRIPT.search(text.replace("\r\n", "\n"))):
        return None
    metadata = tomllib.loads(re.sub(r"(?m)^# ?", "", block[1]))
    return {"project": metadata, "tool": metadata.get("tool", {})}


def declared(document: Table) -> Iterator[str]:
    """Its requirements, as pip would be given them."""
    project, tool = document.get("project", {}), document.get("tool", {})
    lists = [
        project.get("dependencies", ()),
        *project.get("optional-dependencies", {}).values(),
        *document.get("dependency-groups", {}).values(),
        *tool.get("pdm", {}).get("dev-dependencies", {}).values(),
        document.get("build-system", {}).get("requires", ()),
    ]
    texts = [text for each in lists if isinstance(each, list) for text in each]
    texts += (text for name in ("uv", "hatch", "rye") for text in _listed(tool.get(name)))
    yield from (text.removeprefix("-e ") for text in texts if isinstance(text, str))
    for name, fields in ((name, it) for name, choices in _tabled(document) for it in choices):
        if place := fields.get("path") or fields.get("file") or fields.get("url"):
            if file_target(filename_in(place)):
                yield place
        elif name != "python" and "version" in fields:
            exact = re.fullmatch(r"=* *(\d[\w.!+-]*)", fields["version"].strip())
            yield f"{name}=={exact[1]}" if exact else name


def requirement_files(document: Table) -> Iterator[str]:
    """Those from which setuptools takes its dependencies."""
    dynamic = document.get("tool", {}).get("setuptools", {}).get("dynamic", {})
    for each in (dynamic.get("dependencies"), *dynamic.get("optional-dependencies", {}).values()):
        files = (each or {}).get("file", [])
        yield from [files] if isinstance(files, str) else files


def own_name(document: Table) -> str:
    return canonicalize_name(document.get("project", {}).get("name", ""))


def source_trees(document: Table) -> dict[str, bool]:
    """For each name with a stated source, whether it is always a folder."""

    def is_tree(source: Table) -> bool:
        is_folder = "path" in source and not source["path"].lower().endswith(PyPI.suffixes)
        always = {"marker", "markers", "extra", "group"}.isdisjoint(source)
        return always and (is_folder or bool(source.get("workspace")))

    trees: dict[str, bool] = {}
    for name, sources in _tabled(document):
        name = canonicalize_name(name)
        trees[name] = trees.get(name, True) and all(map(is_tree, sources))
    return trees


def _tabled(document: Table) -> Iterator[tuple[str, list[Table]]]:
    tool = document.get("tool", {})
    poetry = tool.get("poetry", {})
    tables = [
        *(document.get(key, {}) for key in ("packages", "dev-packages")),
        *(poetry.get(key, {}) for key in ("dependencies", "dev-dependencies")),
        *(group.get("dependencies", {}) for group in poetry.get("group", {}).values()),
        tool.get("uv", {}).get("sources", {}),
    ]
    for name, stated in (item for table in tables for item in table.items()):
        choices = stated if isinstance(stated, list) else [stated]
        yield name, [each if isinstance(each, dict) else {"version": each} for each in choices]


def _listed(table: object) -> Iterator[object]:
    """The items of a tool's lists of dependencies, at any depth."""
    for key, value in table.items() if isinstance(table, dict) else ():
        if not key.endswith("dependencies") or key == "exclude-dependencies":
            yield from _listed(value)
            continue
        # uv's extra build dependencies are lists by package. An item with conditions is a table.
        for items in value.values() if isinstance(value, dict) else [value]:
            for item in items if isinstance(items, list) else ():
                stated = isinstance(item, dict) and (item.get("value") or item.get("requirement"))
                yield from stated if isinstance(stated, list) else [stated or item]
