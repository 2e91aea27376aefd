"""A virtual environment: what it holds, and making a new one."""

import os
import re
import stat
from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.pypi import PyPI
from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import STAGING, InstallRequest, StagedTree
from keelmirror.install.trees.pypi.interpreters import (
    Interpreter,
    NeedsInstaller,
    describe,
    output_of,
)
from keelmirror.install.trees.pypi.markers import normal_name
from keelmirror.install.trees.pypi.memory import file_identity, remembered
from keelmirror.toolchains.pypi.scan.holdings import elsewhere, environment, sites_of
from keelmirror.toolchains.pypi.scan.import_path import read_settings
from keelmirror.toolchains.pypi.scan.record_file import RecordFile
from keelmirror.toolchains.pypi.scan.searched_sites import searched_sites

PROMPT = "keel-prompt"  # stands for the prompt in a skeleton, as the next one does for the path
_PLACE = "keel place"  # with a space, so that it is quoted wherever a path needs to be

# Each path with its mode, and its content or a link's target.
Skeleton = list[tuple[str, int, bytes]]


class Distribution(NamedTuple):
    """One that is installed."""

    name: str
    version: str
    folder: str  # its .dist-info

    def read(self, name: str) -> str:
        with suppress(FileNotFoundError), open(f"{self.folder}/{name}", "rb") as file:
            return file.read().decode(errors="surrogateescape")
        return ""

    def is_release(self, version: str) -> bool:
        """Whether it is this version, from a registry."""
        return not os.path.exists(f"{self.folder}/direct_url.json") and self.has_version(version)

    def has_version(self, version: str) -> bool:
        return PyPI().release_id(self.version) == PyPI().release_id(version)

    def is_as_recorded(self) -> bool:
        """Whether each file has the SHA-256 that its RECORD states. Only bytecode needs none."""
        rows, found = RecordFile(self.read("RECORD")).rows, RecordFile("")
        own = f"{os.path.basename(self.folder)}/RECORD"
        for path in (it for it in rows if it != own and not it.endswith(".pyc")):
            try:
                found.add_content(path, Path(self.folder).parent.joinpath(path).read_bytes())
            except OSError:
                return False
        return own in rows and found.rows.items() <= rows.items()

    def files(self, site: str, record: str | None = None) -> set[str]:
        """Those of its RECORD, from the environment's root."""
        rows = RecordFile(self.read("RECORD") if record is None else record).rows
        return {os.path.normpath(f"{site}/{it}") if it[:1] != "/" else it for it in rows}


def is_vacant(root: Path) -> bool:
    """Whether an environment can be made there without the loss of anything."""
    if not root.is_dir():
        return not os.path.lexists(root)
    inner = (it for it in root.iterdir() if not it.name.startswith(STAGING))
    return all(not it.is_symlink() and is_vacant(it) for it in inner)


def held_in(root: Path, laid: Collection[str], going: Collection[str] = ()) -> list[Holding]:
    """The packages that an environment's Python can import, but for those of some projects."""
    sites = searched_sites(root)
    found, own, without = [], set(laid), {*laid, *going}
    for site in sites:
        holding = environment(site, "pin another version of {name}, or uninstall it")
        if pins := [it for it in holding.pins if it.release and it.release.project not in without]:
            found.append(holding._replace(pins=tuple(pins)))
            own.update(it.release.project for it in pins if it.release)
    return found + [it for site in sites for it in elsewhere(site, own)]


def interpreter_in(request: InstallRequest, root: Path) -> Interpreter | None:
    """None unless it is a virtual environment that works."""
    return describe(request, f"{root}/bin/python") if read_settings(root) else None


def spare_base_python(root: Path) -> None:
    """Without `pyvenv.cfg`, an installer takes the Python that is linked or copied there for the
    project's own. It is that only if its standard library is there too.
    """
    if os.path.isfile(root / "pyvenv.cfg"):
        return
    for python in (Path(os.path.realpath(root / "bin" / it)) for it in ("python", "python3")):
        is_own = python.is_relative_to(os.path.realpath(root)) and any(root.glob("lib*/*/os.py*"))
        if python.exists() and not is_own:
            raise KeelError(
                f"{root} is no virtual environment, since it has no pyvenv.cfg. Installing there"
                f" would change the packages of the Python that it was made from"
                f"\nnext: remove {root}"
            )


class VirtualEnvironment:
    """With a `maker`, it is yet to be made, by that command followed by a path."""

    def __init__(
        self,
        request: InstallRequest,
        root: Path,
        interpreter: Interpreter,
        maker: tuple[str, ...] = (),
        prompt: str = "",
    ) -> None:
        interpreter.check_supported()
        self.root, self.interpreter, self.is_new = root, interpreter, bool(maker)
        self.site = f"lib/{interpreter.name}/site-packages"
        self.settings = {} if maker else read_settings(root) or {}
        self._request, self._maker, self._prompt = request, maker, prompt or root.name
        if maker and (re.search(r"""['"\\$`!%\0-\37]""", str(root)) or not self._prompt.isascii()):
            raise NeedsInstaller(f"the path {root} needs quoting in activation scripts")
        if maker and not is_vacant(root):
            kind = "another environment" if read_settings(root) else "no virtual environment"
            raise NeedsInstaller(f"{root} is {kind}")
        if not maker and not os.path.isdir(root / self.site):
            raise NeedsInstaller(f"{root} has no {self.site}")
        folders = "bin", "lib", os.path.dirname(self.site), self.site
        for folder in filter(os.path.islink, (root / it for it in folders)):
            raise NeedsInstaller(f"{folder} is a link")
        for site in () if maker else sites_of(root):  # such as lib64, which Python searches first
            is_searched = site.parent.name in (interpreter.name, "python3")
            if is_searched and not site.samefile(root / self.site):
                raise NeedsInstaller(f"the environment has a second site folder, {site}")

    def distributions(self) -> Iterator[Distribution]:
        for entry in os.listdir(site := f"{self.root}/{self.site}"):
            if entry.endswith(".dist-info"):
                name, _, version = entry.removesuffix(".dist-info").rpartition("-")
                yield Distribution(normal_name(name), version, f"{site}/{entry}")

    @cached_property
    def installed(self) -> dict[str, Distribution]:
        """Before this install."""
        found: dict[str, Distribution] = {}
        if self.is_new:
            return found
        for entry in os.listdir(self.root / self.site):
            if entry.endswith((".egg-info", ".egg-link", ".egg")):
                raise NeedsInstaller(f"the environment holds {entry}, which is no wheel")
        for it in self.distributions():
            if found.setdefault(it.name, it) is not it or not it.name[:1].isalnum():
                raise NeedsInstaller(f"the environment holds a stray {os.path.basename(it.folder)}")
        return found

    def skeleton(self) -> Skeleton:
        """The installer's own empty environment, made once for each installer and Python."""
        programs = map(file_identity, (self._maker[0], self.interpreter.executable))
        return remembered(self._request.home, (*programs, self._maker), self._make_skeleton)

    def _make_skeleton(self) -> Skeleton:
        import tempfile

        skeleton: Skeleton = []
        # The agent's own TMPDIR is that of an earlier command, and may be gone.
        places = self._request.env.get("TMPDIR") or "/tmp", "/tmp", "."
        folders = (self._request.folder / it for it in places)
        parent = next((it for it in folders if os.access(it, os.W_OK)), self._request.home)
        with tempfile.TemporaryDirectory(dir=parent) as scratch:
            request = self._request._replace(env={**self._request.env, "TMPDIR": scratch})
            output_of(request, *self._maker, root := f"{scratch}/{_PLACE}")
            if not os.path.isdir(f"{root}/{self.site}"):
                raise NeedsInstaller(f"{self._maker[0]} makes no environment with {self.site}")
            for path in Path(root).rglob("*"):
                mode, content = path.lstat().st_mode, b""
                if stat.S_ISLNK(mode):
                    content = os.fsencode(os.readlink(path))
                elif stat.S_ISREG(mode):
                    content = path.read_bytes().replace(os.fsencode(root), _PLACE.encode())
                skeleton.append((str(path.relative_to(root)), mode, content))
        return skeleton

    def stage(self, skeleton: Skeleton, tree: StagedTree) -> list[str]:
        """Gives the files to sync. No later install writes them again, so a power cut must not
        leave them empty.
        """
        for path, mode, content in skeleton:
            if stat.S_ISLNK(mode):
                tree.symlink(path, os.fsdecode(content))
            elif stat.S_ISDIR(mode):
                tree.mkdir(path)
            else:
                content = content.replace(PROMPT.encode(), self._prompt.encode())
                content = content.replace(_PLACE.encode(), os.fsencode(self.root))
                tree.write(path, content, bool(mode & 0o111))
        return [tree.path(path) for path, mode, _ in skeleton if stat.S_ISREG(mode)]
