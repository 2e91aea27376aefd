"""uv's configuration files: the one that makes the agent its index, and what the others say."""

import os
import re
from collections.abc import Mapping
from hashlib import sha256
from itertools import islice
from pathlib import Path
from typing import Any

import tomli_w

from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.installer import AgentAccess, generate
from keelmirror.toolchains.pypi.scan.uv_files import (
    OURS,
    is_true,
    project_files,
    settings_files,
    system_file,
    table,
    uv_table,
    without_index,
    workspace_root,
)

_PROXY_KEYS = ("http-proxy", "https-proxy", "no-proxy")
# uv takes these from a pyproject.toml in any case, and allows them in no other file.
_PROJECT_KEYS = (
    *("workspace", "sources", "conflicts", "dev-dependencies", "default-groups", "managed"),
    *("dependency-groups", "package", "build-backend", "environments", "required-environments"),
)
_PLACE_KEYS = ("find-links", "index", "index-url", "extra-index-url")


def with_index(env: Mapping[str, str], access: AgentAccess) -> str:
    """XDG_CONFIG_DIRS with a system-wide uv.toml in front, whose index of last resort is the agent.

    That spares TLS, but would end up in a lockfile.
    """
    text = tomli_w.dumps({"index-url": f"{access.url}/pypi/simple/"} | table(system_file(env)))
    folder = access.folder / OURS / sha256(text.encode()).hexdigest()[:16]
    generate(folder / "uv/uv.toml", text)
    return os.pathsep.join([str(folder), without_index(env)])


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
        self._project = None if named or ignored else project

    def has_proxy(self) -> bool:
        return any(key in it for _, it in self._tables for key in _PROXY_KEYS)

    def without_proxy(self, access: AgentAccess) -> Path | None:
        """If these files name a proxy, one file with all their other settings, to read instead.

        That proxy would lead past the agent, and no option or variable outranks it.
        """
        if not self.has_proxy():
            return None
        merged: dict[str, Any] = {}
        for file, settings in self._in_effect():
            back = os.path.relpath(file.parent, access.folder / OURS / "any")
            merged = _merged(merged, _moved(settings, back))
        dropped = (*_PROXY_KEYS, *_PROJECT_KEYS)
        text = tomli_w.dumps({key: it for key, it in merged.items() if key not in dropped})
        folder = access.folder / OURS / sha256(text.encode()).hexdigest()[:16]
        return generate(folder / "uv.toml", text)

    def _in_effect(self) -> list[tuple[Path, dict[str, Any]]]:
        """Of a project's files uv reads only the first from its workspace's root upwards."""
        if not self._project:
            return self._tables
        root, count = workspace_root(self._project), len(project_files(self._project))
        own = (it for it in project_files(root) if _has_settings(it))
        return [*((it, uv_table(it)) for it in islice(own, 1)), *self._tables[count:]]

    def is_set(self, flag: str) -> bool:
        """By an option, a variable or any of these files."""
        variable = self._env.get(f"UV_{flag.upper().replace('-', '_')}")
        in_files = any(settings.get(flag) is True for _, settings in self._tables)
        return self._words.has(f"--{flag}") or is_true(variable) or in_files


def _has_settings(file: Path) -> bool:
    return "uv" in table(file, "tool") if file.name == "pyproject.toml" else os.path.isfile(file)


def _merged(first: dict[str, Any], second: dict[str, Any]) -> dict[str, Any]:
    """By uv's rules: tables are merged, arrays are joined, and otherwise the first counts."""
    merged = second | first
    for key in first.keys() & second.keys():
        if isinstance(first[key], dict) and isinstance(second[key], dict):
            merged[key] = _merged(first[key], second[key])
        elif isinstance(first[key], list) and isinstance(second[key], list):
            merged[key] = first[key] + second[key]
    return merged


def _moved(settings: dict[str, Any], back: str) -> dict[str, Any]:
    """For a file in another folder. Paths stay relative, or a lockfile's would not."""

    def placed(value: Any) -> Any:
        if isinstance(value, list):
            return list(map(placed, value))
        if isinstance(value, dict) and "url" in value:
            return value | {"url": placed(value["url"])}
        is_path = isinstance(value, str) and not re.match(r"[\w+.-]+:|\$", value)
        return os.path.join(back, value) if is_path else value

    result = settings | {key: placed(settings[key]) for key in _PLACE_KEYS if key in settings}
    if isinstance(pip := settings.get("pip"), dict):
        result["pip"] = _moved(pip, back)
    return result
