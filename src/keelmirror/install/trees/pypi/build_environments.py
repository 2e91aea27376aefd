"""A virtual environment for one build, laid from the store like any tree, and thrown away after."""

import asyncio
import os
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Lock

from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Refused
from keelmirror.install.store.files import NewEntry, add_entries
from keelmirror.install.threads import in_thread
from keelmirror.install.trees.layout import (
    BuildTools,
    Layout,
    LockedArchive,
    StagedTree,
    StoredPackage,
    TreeChanges,
    Unsupported,
)
from keelmirror.install.trees.pypi.build_choices import Choices, fits_python
from keelmirror.install.trees.pypi.bytecode import Compiler, dated
from keelmirror.install.trees.pypi.dependencies import Dependency, parse_dependency
from keelmirror.install.trees.pypi.interpreters import Interpreter, NeedsInstaller
from keelmirror.install.trees.pypi.markers import holds
from keelmirror.install.trees.pypi.wheels import Style, Wheel, headers

_MOST_ROUNDS, _MOST_FOLDERS = 50, 4
_RECORDS = ".dist-info/"
_MOST_SOURCES = 500  # of a wheel that is compiled. A build imports little of a larger one


class _OtherChoice(Exception):
    pass


class BackendCompiler:
    """The builds of one install share it. It reads the store, and nothing that a build has had."""

    def __init__(self, interpreter: Interpreter, env: Mapping[str, str]) -> None:
        self._compiler, self._interpreter = Compiler(interpreter, "build", env), interpreter
        self._begun: dict[bytes, Future[dict[str, bytes]]] = {}
        self._threads, self._turn = ThreadPoolExecutor(), Lock()

    def close(self) -> None:
        self._compiler.close()
        self._threads.shutdown(cancel_futures=True)

    def of(self, wheel: Wheel) -> Future[dict[str, bytes]]:
        """By the paths of the sources."""
        with self._turn:
            if (digest := wheel.package.digest) not in self._begun:
                self._begun[digest] = self._threads.submit(self._find_or_make, wheel)
            return self._begun[digest]

    def _find_or_make(self, wheel: Wheel) -> dict[str, bytes]:
        own = (it for it in wheel.paths if it.endswith(".py") and it not in wheel.moved)
        sources = {it: it for it in own if "/tests/" not in it}
        if not 0 < len(sources) <= _MOST_SOURCES:
            return {}
        if (found := self._compiler.kept(wheel.package)) is None:
            found = self._compiler.made(wheel.package, sources).result()
        paths = ((it, self._interpreter.cache_path(it)) for it in sources)
        return {source: found[path] for source, path in paths if path in found}


class BuildEnvironment(Layout):
    """It grows by one level of dependencies at a time, and never takes a choice back."""

    ecosystem = "pypi"

    def __init__(
        self,
        root: Path,
        interpreter: Interpreter,
        choices: Choices,
        compiler: BackendCompiler,
        beside: BuildTools,
        elsewhere: Collection[str],
    ) -> None:
        self.root = self.base = self.lockfile = root
        self.python, self._site = f"{root}/bin/python", f"lib/{interpreter.name}/site-packages"
        self._style = Style("uv", self.python, self._site, interpreter.minor)
        self._interpreter, self._choices, self._beside = interpreter, choices, beside
        self._compiler, self._elsewhere = compiler, elsewhere
        self._loop = asyncio.get_running_loop()
        self._wheels: dict[str, Wheel] = {}
        self._files: dict[str, Target] = {}  # of those
        self._needs: dict[str, list[str]] = {}  # likewise
        self._unchosen: dict[str, Wheel] | None = None  # of those that `fill` has laid
        self._followed: set[tuple[str, str]] = set()  # each project's extras
        self._for_other_pythons: dict[str, set[str]] = defaultdict(set)
        self.is_first = True  # as far as is known, no earlier build has had these files
        self._bytecode: list[Future[dict[str, bytes]]] = []  # which is yet to be written
        os.makedirs(root / self._site)
        os.mkdir(root / "bin")
        real = os.path.realpath(interpreter.executable)
        for name in ("python", "python3", interpreter.name):
            os.symlink(real, root / "bin" / name)
        os.symlink("lib", root / "lib64")
        (root / "pyvenv.cfg").write_bytes(
            b"home = %s\ninclude-system-site-packages = false\nversion = %s\n"
            % (os.fsencode(os.path.dirname(real)), interpreter.version.encode())
        )

    @property
    def chosen(self) -> list[Target]:
        return [self._files[it] for it in sorted(self._files)]

    @property
    def folders_of_packages(self) -> list[str]:
        """The innermost ones: site-packages, or else those in which wheels have vendored others."""
        paths = (path for it in self._wheels.values() for path in it.paths if _RECORDS in path)
        inner = {it.partition(_RECORDS)[0].rpartition("/")[0] for it in paths} - {""}
        return [f"{self.root}/{self._site}/{it}" for it in sorted(inner)[:_MOST_FOLDERS] or [""]]

    async def fill(self, files: Sequence[Target], requirements: Iterable[str]) -> bool:
        """As `add`, but in one step. False, and of no use, unless that chooses just these files."""
        self.archives, self.is_first = [*map(LockedArchive, files)], False
        try:
            await self._beside.lay(self)
            self._unchosen, self._wheels = self._wheels, {}
            await self.add(requirements)
        except (Refused, _OtherChoice):
            return False
        is_same, self._unchosen = not self._unchosen and len(self._wheels) == len(files), None
        return is_same

    async def add(self, requirements: Iterable[str]) -> None:
        needed = [*self._applying(requirements, "")]
        for _ in range(_MOST_ROUNDS):
            specifiers: dict[str, str] = defaultdict(str)
            for it in (it for it in needed if it.name not in self._wheels):
                specifiers[it.name] += f"{it.specifiers},"
            if specifiers:
                await self._lay_newest(specifiers)
            needed = [more for it in needed for more in self._after(it)]
            if not needed:
                return
        raise NeedsInstaller("a build's requirements take too long to choose")

    def _applying(self, requirements: Iterable[str], extra: str) -> Iterator[Dependency]:
        for text in requirements:
            if holds(text.partition(";")[2], {**self._interpreter.markers, "extra": (extra,)}):
                if not (needed := parse_dependency(text)) or needed.name in self._elsewhere:
                    raise NeedsInstaller(f"a build needs {text[:80]}, which is in no index")
                yield needed

    async def _lay_newest(self, specifiers: dict[str, str]) -> None:
        self._choices.ask(specifiers)
        without = self._for_other_pythons
        chosen = [await self._choices.newest(*it, without[it[0]]) for it in specifiers.items()]
        if self._unchosen is None:
            self.archives = [LockedArchive(Target.of(it)) for it in chosen]
            await self._beside.lay(self)
        elif all(self._files.get(it.project) == Target.of(it) for it in chosen):
            self._wheels |= {it.project: self._unchosen.pop(it.project) for it in chosen}
        else:
            raise _OtherChoice

    def _after(self, needed: Dependency) -> Iterator[Dependency]:
        """What is yet to be laid for it."""
        if needed.name not in self._wheels:
            yield needed
            return
        self._choices.confirm(
            needed.name, self._files[needed.name].version or "", needed.specifiers
        )
        for extra in sorted({"", *needed.extras}):
            if (needed.name, extra) not in self._followed:
                self._followed.add((needed.name, extra))
                yield from self._applying(self._needs[needed.name], extra)

    def hand_over(self, reason: str) -> Unsupported:
        raise NeedsInstaller(reason)

    def lay(self, archive: LockedArchive, package: StoredPackage, tree: StagedTree) -> None:
        wheel = Wheel(archive.target, package, self._style)
        metadata = headers(wheel.metadata)
        if not fits_python(",".join(metadata.get("requires-python", ())), self._interpreter):
            self._for_other_pythons[wheel.name].add(archive.target.version or "")
            return
        self._wheels[wheel.name], self._files[wheel.name] = wheel, archive.target
        self._bytecode.append(self._compiler.of(wheel))
        self._needs[wheel.name] = needs = metadata.get("requires-dist", [])
        with suppress(ValueError):  # `add` comes to it too
            if names := [it.name for it in self._applying(needs, "")] * self.is_first:
                self._loop.call_soon_threadsafe(self._choices.ask, names)
        for placement in wheel.placements:
            tree.link(package, placement)
        for path, (content, executable) in wheel.written.items():
            tree.write(path, content, executable)
        for path, content in wheel.own_files((), False).items():
            tree.write(path, content)

    def finish(self, tree: StagedTree) -> TreeChanges:
        return TreeChanges()

    async def compile(self) -> None:
        """Or a hook would spend most of its time compiling the backend, on one core."""
        coming, self._bytecode = self._bytecode, []
        each = [await asyncio.shield(asyncio.wrap_future(it)) for it in coming]
        await in_thread(
            self._write_bytecode, {at: it for files in each for at, it in files.items()}
        )

    def _write_bytecode(self, files: Mapping[str, bytes]) -> None:
        """The sources are dated earlier, so that Python notices if the build edits one at once."""
        site, mtime_ns, entries = self.root / self._site, time.time_ns() - 10**10, []
        for source, content in files.items():
            os.utime(path := f"{site}/{source}", ns=(mtime_ns, mtime_ns))
            cached = os.fsencode(self._interpreter.cache_path(path))
            entries.append(NewEntry(cached, dated(content, mtime_ns), 0o666))
        add_entries(tuple(entries))
