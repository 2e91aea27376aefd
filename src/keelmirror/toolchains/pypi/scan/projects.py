"""What pyproject.toml, a Pipfile, uv.toml, hatch.toml or a script says that it needs."""

import re
from collections.abc import Iterator

from packaging.utils import canonicalize_name

from keelmirror.ecosystems.documents import Table, parse_toml
from keelmirror.ecosystems.pypi import PyPI
from keelmirror.ecosystems.pypi.filenames import file_target, filename_in

_SCRIPT = re.compile(r"(?m)^# /// script\n((?:#(?! ///)(?: .*)?\n)++)# ///$")  # PEP 723
_TABLES = ("project", "tool", "build-system", "dependency-groups")
_FIELDS = ("dependencies", "optional-dependencies", "description", "readme", "tool")
_TOOLS = ("uv", "hatch", "rye", "pdm", "poetry", "flit", "pipfile", "setuptools", "tox", "pixi")
_PIN = re.compile(
    r"([A-Za-z0-9](?:[\w.-]*[A-Za-z0-9])?(?:\[[\w ,.-]*+\])? *+== *+\d++(?:\.\w++)++) *+(?:;.*)?",
    re.A,
)


def as_pyproject(name: str, document: Table) -> Table:
    """A tool's own file has what pyproject.toml has in that tool's table."""
    tool = name.lower().removesuffix(".toml")
    if tool == "pipfile":  # in which any other table is a category of packages
        settings = ("source", "requires", "scripts", "pipenv", "pipfile")
        return {"tool": {tool: {k: v for k, v in document.items() if k not in settings}}}
    return {"tool": {tool: document}} if tool in ("uv", "hatch") else document


def script_block(text: str) -> str:
    """The TOML of a script's inline metadata. Empty if it has none."""
    block = _SCRIPT.search(text.replace("\r\n", "\n"))
    return re.sub(r"(?m)^# ?", "", block[1]) if block else ""


def of_script(text: str) -> Table | None:
    if not (block := script_block(text)):
        return None
    metadata = parse_toml(block)
    return {"project": metadata, "tool": metadata.get("tool", {})}


def declared(document: Table) -> Iterator[str]:
    """Its requirements, as pip would be given them."""
    project, tool = document.get("project", {}), document.get("tool", {})
    flit = tool.get("flit", {}).get("metadata", {})
    lists = [
        project.get("dependencies", ()),
        *project.get("optional-dependencies", {}).values(),
        *document.get("dependency-groups", {}).values(),
        *tool.get("pdm", {}).get("dev-dependencies", {}).values(),
        document.get("build-system", {}).get("requires", ()),
        tool.get("pdm", {}).get("plugins", ()),
        flit.get("requires", ()),
        *flit.get("requires-extra", {}).values(),
    ]
    texts = [text for each in lists if isinstance(each, list) for text in each]
    texts += (text for name in ("uv", "hatch", "rye") for text in _listed(tool.get(name)))
    yield from (text.removeprefix("-e ") for text in texts if isinstance(text, str))
    for name, fields in ((name, it) for name, choices in _tabled(document) for it in choices):
        if place := fields.get("path") or fields.get("file") or fields.get("url"):
            if file_target(filename_in(place)):
                yield place
        elif name != "python" and "version" in fields:
            stated = str(fields["version"]).strip()
            if "://" in stated:  # as an override of PDM's may be
                yield f"{name} @ {stated}"
                continue
            exact = re.search(r"(?:^=*+|, *+==++) *+(\d[\w.!+-]*+) *+(,|$)", stated)
            yield f"{name}=={exact[1]}" if exact else name


def with_extras(document: Table) -> Iterator[str]:
    """The names in tables such as Poetry's, each with the extras that it asks for."""
    for name, choices in _tabled(document):
        yield from (f"{name}[{','.join(it['extras'])}]" for it in choices if it.get("extras"))


def other_pins(document: Table) -> Iterator[str]:
    """Whatever reads as an exact requirement in the tables that keel does not know."""
    tools = (it for name, it in document.get("tool", {}).items() if name not in _TOOLS)
    fields = (it for name, it in document.get("project", {}).items() if name not in _FIELDS)
    pending = [*tools, *fields, *(it for name, it in document.items() if name not in _TABLES)]
    while pending:
        if isinstance(value := pending.pop(), dict | list):
            pending += value.values() if isinstance(value, dict) else value
        elif isinstance(value, str) and (pin := _PIN.fullmatch(value)):
            yield pin[1]


def requirement_files(document: Table) -> Iterator[str]:
    """Those from which setuptools or Hatch takes its dependencies."""
    dynamic = document.get("tool", {}).get("setuptools", {}).get("dynamic", {})
    for each in (dynamic.get("dependencies"), *dynamic.get("optional-dependencies", {}).values()):
        files = (each or {}).get("file", [])
        yield from [files] if isinstance(files, str) else files
    hooks = document.get("tool", {}).get("hatch", {}).get("metadata", {}).get("hooks", {})
    hook = hooks.get("requirements_txt", {})
    for files in (hook.get("files", ()), *hook.get("optional-dependencies", {}).values()):
        yield from files
    yield from filter(None, [hook.get("filename")])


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
        *(it for it in tool.get("pipfile", {}).values() if isinstance(it, dict)),
        *(poetry.get(key, {}) for key in ("dependencies", "dev-dependencies", "requires-plugins")),
        tool.get("pdm", {}).get("resolution", {}).get("overrides", {}),
        *(group.get("dependencies", {}) for group in poetry.get("group", {}).values()),
        tool.get("uv", {}).get("sources", {}),
    ]
    for name, stated in (item for table in tables for item in table.items()):
        choices = stated if isinstance(stated, list) else [stated]
        yield name, [each if isinstance(each, dict) else {"version": each} for each in choices]


def _listed(table: object) -> Iterator[object]:
    """The items of a tool's lists of dependencies, at any depth."""
    for key, value in table.items() if isinstance(table, dict) else ():
        if key == "requirements_txt":  # a plug-in of Hatch's, whose lists are of files
            continue
        if not key.endswith("dependencies") or key == "exclude-dependencies":
            yield from _listed(value)
            continue
        # uv's extra build dependencies are lists by package. An item with conditions is a table.
        for items in value.values() if isinstance(value, dict) else [value]:
            for item in items if isinstance(items, list) else ():
                stated = isinstance(item, dict) and (item.get("value") or item.get("requirement"))
                yield from stated if isinstance(stated, list) else [stated or item]
