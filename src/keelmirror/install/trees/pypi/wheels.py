"""Where a wheel's files go, and what an installer writes beside them."""

import os
import re
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from typing import NamedTuple

from keelmirror.ecosystems.pypi import PyPI
from keelmirror.ecosystems.targets import Target
from keelmirror.install.trees.layout import Placement, StagedTree, StoredPackage
from keelmirror.install.trees.pypi.interpreters import NeedsInstaller
from keelmirror.install.trees.pypi.markers import normal_name
from keelmirror.toolchains.pypi.scan.holdings import BUILT_BELOW_GATE
from keelmirror.toolchains.pypi.scan.record_file import RecordFile

_ENTRY_POINT = re.compile(
    r"(\w[\w.+-]*+)\s*+=\s*+([\w.]++)\s*+:\s*+([\w.]++)\s*+(\[[\w\s,.-]*+\])?", re.ASCII
)
_RESERVED = re.compile(r"(python|pypy|graalpy)w?[0-9.]*t?(\.py|\.exe)?|activate([._].*)?", re.I)
_WRAPPER = re.compile(r"\.exe$|-script\.py$|\.pya$")
_HEADER = re.compile(r"(?m)^([\w-]++):[ \t]*+(.*+(?:\n[ \t].*+)*+)")
_OWN = ("RECORD", "INSTALLER", "REQUESTED")


class Style(NamedTuple):
    """All that differs between the files that uv and pip write for a wheel."""

    installer: str
    python: str  # as scripts name it
    site: str
    minor: int

    def shebang(self) -> str:
        if " " not in self.python and len(os.fsencode(self.python)) <= 124:
            return f"#!{self.python}\n"
        if self.installer == "uv":
            quoted = "'{}'".format(self.python.replace("'", "'\"'\"'"))
        else:
            quoted = f'"{self.python}"' if " " in self.python else self.python
        return f"#!/bin/sh\n'''exec' {quoted} \"$0\" \"$@\"\n' '''\n"

    def launcher(self, module: str, function: str) -> bytes:
        start = f"import sys\nfrom {module} import {function.partition('.')[0]}\n"
        if self.installer == "uv":
            body = (
                f'# -*- coding: utf-8 -*-\n{start}if __name__ == "__main__":\n'
                '    if sys.argv[0].endswith("-script.pyw"):\n'
                "        sys.argv[0] = sys.argv[0][:-11]\n"
                '    elif sys.argv[0].endswith(".exe"):\n'
                "        sys.argv[0] = sys.argv[0][:-4]\n"
            )
        else:
            body = f"{start}if __name__ == '__main__':\n"
            if self.minor > 8:  # before which there is no such method
                body += "    sys.argv[0] = sys.argv[0].removesuffix('.exe')\n"
        return os.fsencode(f"{self.shebang()}{body}    sys.exit({function}())\n")

    def with_shebang(self, script: bytes) -> bytes:
        if self.installer == "uv":
            return os.fsencode(self.shebang()) + b"".join(
                re.split(b"[\r\n]", script, maxsplit=1)[1:]
            )
        return os.fsencode(f"#!{self.python}\n") + script.partition(b"\n")[2]

    def versioned(self, scripts: dict[str, tuple[str, str]]) -> dict[str, tuple[str, str]]:
        """The scripts of pip and easy_install are named for the environment's Python."""
        if self.installer == "uv":
            renamed = {"pip3": (r"pip3\.\d+", [f"pip3.{self.minor}"])}
        else:
            renamed = {
                "pip": (r"pip\d+(\.\d+)?", ["pip3", f"pip3.{self.minor}"]),
                "easy_install": (r"easy_install-\d+\.\d+", [f"easy_install-3.{self.minor}"]),
            }
        for name, (old, new) in renamed.items():
            if name in scripts:
                kept = {key: it for key, it in scripts.items() if not re.fullmatch(old, key)}
                scripts = kept | dict.fromkeys(new, scripts[name])
        return scripts


def headers(text: str) -> dict[str, list[str]]:
    """Those of a METADATA or a WHEEL file, by their names in lower case."""
    found: dict[str, list[str]] = {}
    for name, value in _HEADER.findall(text.replace("\r\n", "\n").partition("\n\n")[0]):
        found.setdefault(name.lower(), []).append(value.strip())
    return found


def _first(text: str, name: str) -> str:
    return next((it[2].strip() for it in _HEADER.finditer(text) if it[1].lower() == name), "")


class Wheel:
    """One that is being installed. It raises NeedsInstaller where an installer would complain."""

    def __init__(
        self,
        target: Target,
        package: StoredPackage,
        style: Style,
        notes: Mapping[str, bytes] = {},
        is_from_sdist: bool = False,
    ) -> None:
        """`notes` are further files for its .dist-info."""
        self.name, self.package, self._style, self._notes = target.project, package, style, notes
        self._is_from_sdist = is_from_sdist
        self._filename, self.version = target.filename, target.version or ""
        # Where each file goes, from the environment's root, unless that is site-packages.
        self.moved: dict[str, str] = {}
        self.written: dict[str, tuple[bytes, bool]] = {}  # with whether each is executable
        self._left_out: set[str] = set()
        self.paths = package.paths
        self.tops = package.top_names
        infos = [it for it in self.tops if it.endswith(".dist-info")]
        if len(infos) != 1 or not normal_name(infos[0]).startswith(f"{self.name}-"):
            raise self._odd("does not have one .dist-info folder of its name")
        self.info = infos[0]
        self._data = self.info.removesuffix("dist-info") + "data"
        self.metadata = self._text("METADATA")
        self._check()
        self._record = self._text("RECORD")  # while the archive is in memory
        skip = [f"{self.info}/{it}" for it in (*_OWN, *notes)]
        self.placements = [Placement(style.site, skip=skip)]
        scripts = self._entry_points()
        if self._data in self.tops:
            skip.append(f"{self._data}/")
            self._place_data(scripts)
        for name, function in style.versioned(scripts).items():
            self.written[f"bin/{name}"] = style.launcher(*function), True
        for path in (*self.written, *self.moved.values()):
            folder, _, name = path.rpartition("/")
            if (folder == "bin" and _RESERVED.fullmatch(name)) or path == "pyvenv.cfg":
                raise self._odd(f"would replace the environment's {path}")

    def _odd(self, what: str) -> NeedsInstaller:
        return NeedsInstaller(f"{self._filename} {what}")

    def _text(self, name: str) -> str:
        try:
            return self.package.read(f"{self.info}/{name}").decode(errors="surrogateescape")
        except KeyError:
            raise self._odd(f"has no {name}") from None

    def _check(self) -> None:
        name, version = (_first(self.metadata, key) for key in ("name", "version"))
        is_version = version == self.version or PyPI().release_id(version) == PyPI().release_id(
            self.version
        )
        if normal_name(name) != self.name or not is_version:
            raise self._odd("has another name or version inside")
        if _first(self._text("WHEEL"), "wheel-version") != "1.0":
            raise self._odd("is not of the wheel format 1.0")
        if any(it.endswith(".data") and it != self._data for it in self.tops):
            raise self._odd("has a .data folder of another name")

    def _entry_points(self) -> dict[str, tuple[str, str]]:
        scripts, section = {}, ""
        has_any = f"{self.info}/entry_points.txt" in self.package
        for line in map(str.strip, self._text("entry_points.txt").splitlines() if has_any else ()):
            if line.startswith("["):
                section = line.strip("[]")
            elif section in ("console_scripts", "gui_scripts") and line[:1] not in "#;":
                if not (entry := _ENTRY_POINT.fullmatch(line)):
                    raise self._odd(f"has the entry point {line[:200]!r}")
                scripts[entry[1]] = entry[2], entry[3]
        return scripts

    @property
    def _places(self) -> dict[str, str]:
        style = self._style
        return {
            "purelib": style.site,
            "platlib": style.site,
            "scripts": "bin",
            "data": "",
            "headers": f"include/site/python3.{style.minor}/{self.name}",
        }

    def _place_data(self, scripts: dict[str, tuple[str, str]]) -> None:
        style, is_uv = self._style, self._style.installer == "uv"
        places = self._places
        kinds: dict[str, list[str]] = {}
        skipped = []
        for path in [it for it in self.paths if it.startswith(f"{self._data}/")]:
            kind, _, rest = path.partition("/")[2].partition("/")
            if kind not in places or not rest or (kind == "scripts" and is_uv and "/" in rest):
                raise self._odd(f"has {path[:200]}, which belongs nowhere")
            kinds.setdefault(kind, []).append(path)
            to = f"{places[kind]}/{rest}".removeprefix("/")
            if kind == "scripts" and _WRAPPER.sub("", rest.rpartition("/")[2]) in scripts:
                self._left_out.add(path)
                continue
            if to.startswith("lib64/"):
                raise self._odd("has files for lib64, which is a link")
            self.moved[path] = to
            if kind == "scripts" and self.package.starts_with(path, b"#!python"):
                content = style.with_shebang(self.package.read(path))
                self.written[to] = content, is_uv or path in self._executable
                skipped.append(path)
        skip = {*skipped, *self._left_out}
        for kind, paths in kinds.items():
            executable = set(paths) if is_uv and kind == "scripts" else ()
            self.placements.append(
                Placement(places[kind], f"{self._data}/{kind}", skip, executable)
            )

    @cached_property
    def _executable(self) -> set[str]:
        return {it.path for it in self.package.files if it.executable}

    def empty_folders(self) -> Iterator[str]:
        """uv makes them, and pip does not."""
        for path in self.package.empty_folders if self._style.installer == "uv" else ():
            top, _, inner = path.partition("/")
            kind, _, rest = inner.partition("/")
            if top != self._data:
                yield f"{self._style.site}/{path}"
            elif kind in self._places and kind != "scripts":
                yield f"{self._places[kind]}/{rest}".removeprefix("/")

    def destinations(self) -> Iterator[tuple[str, str]]:
        """Each file that is installed, and its path from the environment's root."""
        site = self._style.site
        for path in self.paths:
            if path not in self._left_out:
                yield path, self.moved.get(path) or f"{site}/{path}"

    def link_only(self, paths: set[str], tree: StagedTree) -> None:
        others = set(self.paths) - paths
        for placement in self.placements:
            tree.link(self.package, placement._replace(skip=others.union(placement.skip)))

    def _from_site(self, path: str) -> str:
        folder, way_up = self._style.site, ""
        while folder and not path.startswith(f"{folder}/"):
            folder, way_up = folder.rpartition("/")[0], f"{way_up}../"
        return way_up + path[len(folder) :].removeprefix("/")

    def own_files(self, bytecode: Iterable[str], is_requested: bool) -> dict[str, bytes]:
        """RECORD and the others that the installer adds to .dist-info."""
        is_uv = self._style.installer == "uv"
        record, paths = RecordFile(self._record), set(self.paths)
        if paths != record.rows.keys():
            self._complete(record, paths)
        for path, to in self.moved.items():
            record.move(path, self._from_site(to))
        for to, (content, _) in self.written.items():
            record.add_content(self._from_site(to), content)
        files = {
            "INSTALLER": b"uv" if is_uv else b"pip\n",
            **({"REQUESTED": b""} if is_requested else {}),
            **self._notes,
        }
        for name, content in files.items():
            record.add_content(f"{self.info}/{name}", content)
        for path in () if is_uv else bytecode:
            record.add_bytecode(self._from_site(path))
        files["RECORD"] = record.encode("\n" if is_uv else "\r\n")
        if self._is_from_sdist:  # as the gate marks an installer's build
            mark = f"\n{self.info}/{BUILT_BELOW_GATE},,\n".encode()
            files |= {"RECORD": files["RECORD"].rstrip(b"\r\n") + mark, BUILT_BELOW_GATE: b""}
        return {f"{self._style.site}/{self.info}/{name}": it for name, it in files.items()}

    def _complete(self, record: RecordFile, paths: set[str]) -> None:
        """Both add what a wheel's RECORD leaves out, and uv drops what the wheel does not have."""
        if self._style.installer != "uv":
            for path in paths - record.rows.keys() - self._left_out:
                record.add(path)
            return
        for path in record.rows.keys() - paths:
            del record.rows[path]
        signatures = (f"{self.info}/RECORD.jws", f"{self.info}/RECORD.p7s")
        for path, size, _ in self.package.files:
            if path not in record.rows and path not in signatures:
                record.add(path, size=str(size))
