"""Cargo's configuration, as far as it bears on where crates come from."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

from keelmirror.ecosystems.cargo.manifests import read_manifest
from keelmirror.ecosystems.documents import Table
from keelmirror.toolchains.cargo.installers.home import CONFIGS

_MAX_DEPTH = 20  # of includes


class CargoSettings:
    def __init__(self, start: Path, home: Path) -> None:
        """The search for files goes up from `start`."""
        # The strongest first, each with the folder in which its paths start.
        self._layers: list[tuple[Table, Path]] = []
        start = start.resolve()
        for folder in dict.fromkeys([*(it / ".cargo" for it in (start, *start.parents)), home]):
            if path := next(filter(Path.is_file, map(folder.joinpath, CONFIGS)), None):
                self._layers += _read(path)

    def _find(self, *keys: str) -> tuple[Any, Path]:
        for layer, start in self._layers:
            value: Any = layer
            for key in keys:
                value = value.get(key) if isinstance(value, dict) else None
            if value is not None:
                return value, start
        return None, Path()

    def get(self, *keys: str) -> Any:
        return self._find(*keys)[0]

    def path(self, *keys: str) -> Path | None:
        value, start = self._find(*keys)
        return start / value if isinstance(value, str) else None

    def has_local_source(self) -> bool:
        sources = (it for layer, _ in self._layers for it in layer.get("source", {}).values())
        return any("directory" in it or "local-registry" in it for it in sources)


def _read(path: Path, depth: int = 0) -> Iterator[tuple[Table, Path]]:
    yield (layer := read_manifest(path)), path.parent.parent
    included = layer.get("include", []) if depth < _MAX_DEPTH else []
    for it in reversed([included] if isinstance(included, str) else included):
        if (other := path.parent / (it if isinstance(it, str) else it["path"])).is_file():
            yield from _read(other, depth + 1)
