"""uv's configuration files: the one that makes the agent its index, and what the others say."""

import os
from collections.abc import Iterator, Mapping
from hashlib import sha256
from pathlib import Path
from typing import Any

import tomli_w

from keelmirror.ecosystems.command_line import Words
from keelmirror.ecosystems.installer import AgentAccess, generate, unsafe
from keelmirror.ecosystems.pins import file_reader
from keelmirror.ecosystems.pypi.projects import of_script
from keelmirror.ecosystems.pypi.references import in_text
from keelmirror.ecosystems.pypi.requirements import WantedPackages, expanded
from keelmirror.ecosystems.pypi.uv_files import (
    OURS,
    is_true,
    members,
    settings_files,
    strings,
    system_file,
    table,
    uv_table,
    without_index,
    workspace_root,
)

_PROXY_KEYS = ("http-proxy", "https-proxy", "no-proxy")
_PLACE_KEYS = ("find-links", "index", "index-url", "extra-index-url")


def with_index(env: Mapping[str, str], access: AgentAccess) -> str:
    """XDG_CONFIG_DIRS with a system-wide uv.toml in front, whose index of last resort is the agent.

    That spares TLS, but would end up in a lockfile.
    """
    text = tomli_w.dumps({"index-url": f"{access.url}/pypi/simple/"} | table(system_file(env)))
    folder = access.folder / OURS / sha256(text.encode()).hexdigest()[:16]
    generate(folder / "uv/uv.toml", text)
    return os.pathsep.join([str(folder), without_index(env)])


def inline_metadata(text: str) -> dict[str, Any]:
    script = of_script(text + "\n")
    return {"dependencies": [], **script["project"]} if script else {}


_read_script = file_reader(inline_metadata)


def script_table(path: Path, *, any_name: bool = False) -> dict[str, Any]:
    """A script's inline metadata. Empty for anything else."""
    is_script = (any_name or path.suffix.lower() in (".py", ".pyw")) and os.path.isfile(path)
    return _read_script(path) if is_script else {}


def add_document(
    wanted: WantedPackages, document: dict[str, Any], folder: Path, env: Mapping[str, str]
) -> None:
    """Add the places that a project, a script, a uv.toml or a tool's receipt names."""
    tool = document.get("tool", {})
    settings = tool.get("uv") or tool.get("options") or document
    sources = [settings.get("sources"), tool.get("requirements")]
    wanted.add_places((expanded(it, env) for it in _places(settings)), [folder], indexes=True)
    places = [*in_text("\n".join(strings(document)))]
    places += (it for key in ("path", "url") for it in strings(sources, only=key))
    wanted.add_places((expanded(place, env) for place in places), [folder])


class UvSettings:
    """The configuration that one command reads. Tools read none from a project."""

    def __init__(
        self, env: Mapping[str, str], words: Words, cwd: Path, project: Path | None
    ) -> None:
        self._env, self._words = env, words
        named = words.value("--config-file") or env.get("UV_CONFIG_FILE")
        ignored = words.has("--no-config") or is_true(env.get("UV_NO_CONFIG"))
        files = settings_files(env, cwd, project, named, ignored)
        self._tables = [(file, uv_table(file)) for file in files]
        for file, settings in self._tables:
            for key in set(_PROXY_KEYS).intersection(settings):
                raise unsafe(
                    f"uv's setting {key}",
                    f"{file} would let uv download past the agent",
                    "remove it: the agent makes all the connections that an install needs",
                )

    def is_set(self, flag: str) -> bool:
        """By an option, a variable or any of these files."""
        variable = self._env.get(f"UV_{flag.upper().replace('-', '_')}")
        in_files = any(settings.get(flag) is True for _, settings in self._tables)
        return self._words.has(f"--{flag}") or is_true(variable) or in_files

    def add_places(self, wanted: WantedPackages) -> None:
        """Add the local archives and indexes that these files name, and those that are named by
        the source trees and scripts that `wanted` leads to.
        """
        for file, settings in self._tables:
            add_document(wanted, settings, file.parent, self._env)
        seen = set()
        for path in wanted.paths:  # which grows meanwhile
            if (path := Path(os.path.realpath(path))) in seen:
                continue
            seen.add(path)
            if document := script_table(path):
                add_document(wanted, document, path.parent, self._env)
            elif document := table(path / "pyproject.toml"):
                wanted.paths += members(path)
                add_document(wanted, document, path, self._env)
                if (root := workspace_root(path)) != path:  # whose sources it inherits
                    add_document(wanted, table(root / "pyproject.toml"), root, self._env)


def _places(settings: dict[str, Any]) -> Iterator[str]:
    for part in (settings, settings.get("pip", {})):
        for key in _PLACE_KEYS:
            yield from strings(part.get(key), only="url" if key == "index" else None)
