"""Building sdists and folders through the hooks of PEP 517 and 660, below the gate.

A build is isolated, so it needs nothing of the tree and runs while that is downloaded. One that
fails, or about which there is any doubt, gives no wheel: the installer then tries it, and says why.
"""

import asyncio
import marshal
import os
import re
import shutil
import tarfile
import zipfile
import zlib
from collections.abc import Mapping, Sequence
from contextlib import suppress
from hashlib import sha256
from io import BytesIO
from itertools import count
from pathlib import Path
from typing import NamedTuple

import msgspec

from keelmirror.ecosystems.archive_files import check_limits, tidy_path
from keelmirror.ecosystems.documents import parse_toml
from keelmirror.ecosystems.pypi import PyPI
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError, Refused
from keelmirror.install.threads import in_thread, together
from keelmirror.install.trees.layout import (
    BuildTools,
    InstallRequest,
    LockedArchive,
    StoredPackage,
    find_program,
)
from keelmirror.install.trees.pypi import build_hooks
from keelmirror.install.trees.pypi.build_choices import Choices
from keelmirror.install.trees.pypi.build_environments import BackendCompiler, BuildEnvironment
from keelmirror.install.trees.pypi.build_hooks import (
    ASK,
    ASK_BESIDE_BUILD,
    ASK_THEN_BUILD,
    BUILD,
    BUILT,
    JOB,
    REQUIRED,
)
from keelmirror.install.trees.pypi.folder_locks import uvs_lock
from keelmirror.install.trees.pypi.interpreters import Interpreter, NeedsInstaller, output_of
from keelmirror.install.trees.pypi.markers import normal_name
from keelmirror.install.trees.pypi.sources import BuildRules, Source, is_catalogs
from keelmirror.install.trees.pypi.unpacking import unpack_wheel
from keelmirror.toolchains.records import fingerprint, load_record, save_record
from keelmirror.verify.leaves import Entry

_LEGACY, _ITS_REQUIREMENT = "setuptools.build_meta:__legacy__", "setuptools>=40.8.0"
# What a backend adds for an editable wheel, unless the project has hooks of its own. It is still
# asked, but beside the build. See journal/round-trips-of-a-build.md.
_USUAL_MORE = {"hatchling.build": ["editables~=0.3"]}
_HOOKS = Path(build_hooks.__file__).read_text()  # or the gate would judge keel's own environment
_MARKS = "keel-wheels"
_BUILDS_KEPT = 200
_FAILURES = (
    *(KeelError, OSError, EOFError, ValueError, LookupError, TypeError, AttributeError),
    *(tarfile.TarError, zipfile.BadZipFile, zlib.error, RuntimeError, OverflowError),
)


class Built(NamedTuple):
    wheel: Target
    package: StoredPackage
    requirements: Sequence[Target]  # the files that its build had


class _Kept(msgspec.Struct):
    """Beside a wheel in the store."""

    filename: str
    requirements: list[Target]
    marks: list[str]  # in the caches of `keel run`, by their paths from the folder of all those


class _LastBuild(msgspec.Struct):
    """Of a project with the same pyproject.toml. It only saves time."""

    first: list[Target]  # the files in its environment when the backend was asked
    files: list[Target]  # and when it built
    more: list[str]  # the requirements that its backend has added


class _Backend(NamedTuple):
    stated: str  # pyproject.toml
    name: str = _LEGACY
    paths: Sequence[str] = ()
    requires: Sequence[str] = (_ITS_REQUIREMENT,)


class Builder:
    def __init__(
        self,
        request: InstallRequest,
        interpreter: Interpreter,
        rules: BuildRules,
        beside: BuildTools,
    ) -> None:
        self._request, self._interpreter, self._rules = request, interpreter, rules
        self._beside, self._client = beside, beside.client
        self._choices = Choices(beside.client, interpreter, rules)
        self._compiler = BackendCompiler(interpreter, request.env)
        self._turns = asyncio.Semaphore(len(os.sched_getaffinity(0)))
        platform = interpreter.name, interpreter.facts["triplet"], repr(interpreter.wheel_tags)
        self._kept_as = f"wheel-{fingerprint([rules.installer, platform]).hex()}"

    async def build_all(self, sources: Sequence[Source]) -> list[tuple[Source, Built]]:
        if indexes := {it.rstrip("/") for it in self._rules.indexes if not is_catalogs(it)}:
            upstreams = await self._client.upstream.addresses()
            if indexes - {it.url.rstrip("/") for it in upstreams if not it.source}:
                sources = [it for it in sources if it.own_backend]  # others could get namesakes
        try:
            results = await together(map(self._try, sources))
        finally:
            self._choices.close()
            await in_thread(self._compiler.close)
        built = [(source, it) for source, it in zip(sources, results, strict=True) if it]
        self._beside.used.update(file for _, it in built for file in it.requirements)
        return built

    async def _try(self, source: Source) -> Built | None:
        with suppress(*_FAILURES):
            if isinstance(source.place, LockedArchive):
                return await self._from_sdist(source, source.place)
            if source.own_backend:
                return await in_thread(self._by_uv, source, source.place)
            if self._beside.is_alone:
                return (await self._from_folder(source, source.place))[0]
        return None

    def _by_uv(self, source: Source, folder: Path) -> Built:
        os.mkdir(out := self._beside.new_folder())
        hook = "build-editable" if source.is_editable else "build-wheel"
        request = self._request._replace(folder=folder)
        said = output_of(request, source.own_backend, "build-backend", hook, str(out))
        filename = os.fsdecode(said).splitlines()[-1]
        return self._read(source, filename, (out / filename).read_bytes())

    async def _from_sdist(self, source: Source, sdist: LockedArchive) -> Built:
        digests = [it for name, it in sdist.hashes if name == "sha256"]
        for digest in digests * self._rules.keeps_wheels:
            if built := await self._kept(source, digest):
                return built
        self._choices.ask(["setuptools"])  # which builds most sdists
        delivery = await self._client.fetch([sdist.target])
        [[entry]] = delivery.files
        if entry.digest not in digests:
            raise NeedsInstaller(f"{entry.filename} is not the locked file")
        await delivery.final_check.run()
        folder = self._beside.new_folder()
        top = await in_thread(extract, entry, delivery.content(entry), folder)
        marking = asyncio.create_task(self._mark(source))  # before the first hook starts
        try:
            built, content = await self._from_folder(source, top)
            await marking
        finally:
            marking.cancel()
        if self._rules.keeps_wheels and (marks := marking.result()):
            note = _Kept(built.wheel.filename or "", [*built.requirements], marks)
            files = {"wheel": content, "note": msgspec.msgpack.encode(note)}
            with suppress(KeelError, OSError):
                await in_thread(self._beside.keep, entry, self._kept_as, files)
        return built

    async def _kept(self, source: Source, digest: bytes) -> Built | None:
        """The sdist itself is judged with the tree's archives."""
        if not (kept := await in_thread(self._beside.made_from, digest, self._kept_as)):
            return None
        files = await in_thread(kept.read_checked, ("wheel", "note"))
        try:
            note = msgspec.msgpack.decode(files["note"], type=_Kept)
            await self._client.allowed(note.requirements) if note.requirements else ()
        except (Refused, msgspec.ValidationError):  # or an earlier release has kept it
            return None
        built = await in_thread(self._read, source, note.filename, files["wheel"])
        caches = _caches_in(await self._beside.gate.variables())
        is_current = all(os.path.lexists(caches / it) for it in note.marks)
        return built._replace(requirements=note.requirements) if is_current else None

    async def _mark(self, source: Source) -> list[str]:
        """A kept wheel counts for as long as these are there. The first goes with a stop of
        anything that has come through `keel run`, which a build may download, as Cargo does. The
        others go when the installer is told to clean its cache, or to forget this project.
        """
        with suppress(OSError, KeyError):
            env, own = await self._beside.gate.variables(), f"keel-{os.urandom(8).hex()}"
            marks = [Path(env["XDG_CACHE_HOME"], _MARKS, own)] * self._rules.keeps_wheels
            if marks and self._rules.installer == "pip":
                wheel = f"{source.name.replace('-', '_')}-{source.version}-py3-none-any.whl"
                marks.append(Path(env["PIP_CACHE_DIR"], "wheels", own, wheel))
            for mark in marks:  # at once, since the build is about to start
                _make_mark(mark)
            if marks and self._rules.installer == "uv":
                for folder in await in_thread(self._uvs_sdists, Path(env["UV_CACHE_DIR"])):
                    marks.append(_make_mark(folder / "pypi" / source.name / own))
            return [os.path.relpath(it, _caches_in(env)) for it in marks]
        return []

    def _uvs_sdists(self, cache: Path) -> list[Path]:
        """The name of that folder depends on uv's version, and any use of the cache makes it."""
        if uv := find_program("uv", self._request.env, self._request.folder):
            quiet = "--no-project", "--no-config", "--offline", f"--cache-dir={cache}"
            output_of(self._request, uv, "python", "find", *quiet, self._interpreter.executable)
        return [*cache.glob("sdists-v*")]

    async def _from_folder(self, source: Source, folder: Path) -> tuple[Built, bytes]:
        """With the wheel's bytes."""
        backend = _backend_of(folder)
        path = (
            self._request.home / "builds" / fingerprint([backend.stated, source.is_editable]).hex()
        )
        last = load_record(path, _LastBuild)
        if last:
            self._choices.ask([it.project for it in last.files])
        async with self._turns:
            os.mkdir(work := self._beside.new_folder())
            try:
                tools = self._interpreter, self._choices, self._compiler, self._beside
                build = _Build(source, folder, backend, work, tools, self._rules)
                environment, latest = await build.run(last)
                out = environment.root.parent
                filename = os.path.basename(marshal.loads((out / BUILT).read_bytes()))
                content = await in_thread((out / filename).read_bytes)
            finally:
                self._beside.discard(work)
        if last != latest:
            save_record(path, latest, _BUILDS_KEPT)
        if self._rules.installer == "pip" and await in_thread(_names, content, environment.root):
            raise NeedsInstaller("pip builds with the Python of the environment, which lasts")
        built = await in_thread(self._read, source, filename, content)
        return built._replace(requirements=environment.chosen), content

    def _read(self, source: Source, filename: str, content: bytes) -> Built:
        name, version, *_ = filename.split("-")
        is_version = PyPI().release_id(version) == PyPI().release_id(source.version or version)
        is_named = normal_name(name) == (source.name or normal_name(name))
        if not (is_named and is_version and self._interpreter.best_wheel([filename])):
            raise NeedsInstaller(f"the build of {source.name} has made {filename}")
        wheel = Target("pypi", normal_name(name), version, filename)
        files = unpack_wheel(memoryview(content), "")
        return Built(wheel, self._beside.unpacked(wheel, sha256(content).digest(), files), ())


class _Build:
    """Its ways give the environment beside which the wheel is, and what to note of the build."""

    def __init__(
        self,
        source: Source,
        folder: Path,
        backend: _Backend,
        work: Path,
        tools: tuple[Interpreter, Choices, BackendCompiler, BuildTools],
        rules: BuildRules,
    ) -> None:
        self._rules = rules
        self._source, self._folder, self._backend, self._tools = source, folder, backend, tools
        self._places = (work / str(number) / "env" for number in count())

    async def run(self, last: _LastBuild | None) -> tuple[BuildEnvironment, _LastBuild]:
        is_plain = self._source.is_editable and ".hooks" not in self._backend.stated
        usual = _USUAL_MORE.get(self._backend.name) if is_plain else None
        if usual and (not last or last.more == usual):
            with suppress(NeedsInstaller):
                environment = await self._after(ASK_BESIDE_BUILD, last.files if last else (), usual)
                if self._asked_in(environment) == usual:
                    return environment, _LastBuild([], environment.chosen, usual)
            return await self._in_turn()
        return await (self._again(last) if last else self._in_turn())

    async def _in_turn(self, likely: Sequence[Target] = ()) -> tuple[BuildEnvironment, _LastBuild]:
        environment = await self._after(ASK_THEN_BUILD, likely)
        first = environment.chosen
        if more := self._asked_in(environment):
            await environment.add(more)
            await self._call(environment, BUILD)
        return environment, _LastBuild(first, environment.chosen, more)

    async def _again(self, last: _LastBuild) -> tuple[BuildEnvironment, _LastBuild]:
        """It builds with what the backend added last time, and meanwhile asks if that still holds.

        Not with setuptools, which writes into the project as it answers. uv, too, lets any other
        backend's hooks run in one folder at once.
        """
        if any(it.project == "setuptools" for it in last.files):
            return await self._in_turn(last.first)
        if last.more:
            steps = self._after(BUILD, last.files, last.more), self._after(ASK, last.first)
            building, asking = await together(steps)
        else:
            building = asking = await self._after(ASK_BESIDE_BUILD, last.first)
        if self._asked_in(asking) != last.more:
            return await self._in_turn(asking.chosen)
        return building, _LastBuild(asking.chosen, building.chosen, last.more)

    async def _after(
        self, step: int, likely: Sequence[Target], more: Sequence[str] = ()
    ) -> BuildEnvironment:
        """A new environment, once a hook has run in it."""
        environment, requirements = self._environment(), [*self._backend.requires, *more]
        if not (likely and await environment.fill(likely, requirements)):
            environment = self._environment() if likely else environment
            await environment.add(requirements)
        await self._call(environment, step)
        return environment

    def _environment(self) -> BuildEnvironment:
        return BuildEnvironment(next(self._places), *self._tools, self._source.elsewhere)

    def _asked_in(self, environment: BuildEnvironment) -> list[str]:
        asked = marshal.loads((environment.root.parent / REQUIRED).read_bytes())
        return sorted({*asked} - {*self._backend.requires})

    async def _call(self, environment: BuildEnvironment, step: int) -> None:
        source, backend, gate = self._source, self._backend, self._tools[-1].gate
        kind, out = "editable" if source.is_editable else "wheel", environment.root.parent
        job = backend.name, [*backend.paths], kind, [*backend.requires], step
        argv = [environment.python, "-c", _HOOKS, str(out)]

        async def judge(folder: str) -> int:
            """The gate gets its verdicts on a folder's packages when a program starts there."""
            return await gate.run(["/bin/sh", "-c", ":"], folder, await gate.variables())

        async def build() -> int:
            await environment.compile()
            env = _variables(await gate.variables(), environment.root)
            if self._rules.installer == "pip":
                env.pop("PYTHONPATH", None)
            lock = ""
            if isinstance(source.place, Path):  # the user's, into which a backend may write
                await self._tools[-1].verdict()
                lock = uvs_lock(self._folder, env)
            (out / JOB).write_bytes(marshal.dumps((*job, lock), 2))
            return await gate.run(argv, str(self._folder), env)

        folders = environment.folders_of_packages if environment.is_first else []
        if (await together([build(), *map(judge, folders)]))[0]:
            raise NeedsInstaller(f"the build of {self._folder} has failed")


def _caches_in(gated: Mapping[str, str]) -> Path:
    return Path(gated["XDG_CACHE_HOME"]).parent


def _make_mark(path: Path) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.symlink_to(os.devnull)
    return path


def _variables(gated: Mapping[str, str], root: Path) -> dict[str, str]:
    """As for any install, no host is exempt from the proxy, since each may have packages."""
    return {
        **gated,
        "PATH": os.pathsep.join(filter(None, (f"{root}/bin", gated.get("PATH")))),
        "VIRTUAL_ENV": str(root),
        "PYTHONIOENCODING": "utf-8:backslashreplace",
        **dict.fromkeys(gated.keys() & {"no_proxy", "NO_PROXY"}, ""),
    }


def _names(wheel: bytes, environment: Path) -> bool:
    """Whether it has that one's path, or its Python's. Its packages are as fleeting under pip."""
    path = re.compile(re.escape(os.fsencode(environment)) + rb"(?!/lib)")
    with zipfile.ZipFile(BytesIO(wheel)) as archive:
        return any(path.search(archive.read(it)) for it in archive.infolist())


def _backend_of(folder: Path) -> _Backend:
    if not (file := folder / "pyproject.toml").exists():
        if not (folder / "setup.py").is_file():
            raise NeedsInstaller(f"{folder} is no project")
        return _Backend("")
    if (system := parse_toml(text := file.read_text("utf-8")).get("build-system")) is None:
        return _Backend(text)
    paths = [(folder / it).resolve() for it in _texts(system.get("backend-path", []))]
    if not all(it.is_dir() and it.is_relative_to(folder.resolve()) for it in paths):
        raise NeedsInstaller("its backend-path leads out of the project")
    [name] = _texts([system.get("build-backend", _LEGACY)])
    return _Backend(text, name, [*map(str, paths)], _texts(system["requires"]))


def _texts(value: object) -> list[str]:
    if not isinstance(value, list) or not all(isinstance(it, str) for it in value):
        raise NeedsInstaller("its build-system has an unexpected form")
    return value


def extract(sdist: Entry, content: bytes | memoryview | Path, folder: Path) -> Path:
    """Gives its one top folder. Times are kept, since make goes by them."""
    with content.open("rb") if isinstance(content, Path) else BytesIO(content) as file:
        if sdist.filename.endswith(".zip"):
            with zipfile.ZipFile(file) as zipped:
                listed = zipped.infolist()
                check_limits(sdist.size, len(listed), sum(it.file_size for it in listed))
                for it in listed:
                    path = zipped.extract(it, folder)
                    if it.external_attr >> 16 & 0o111:
                        os.chmod(path, os.stat(path).st_mode | 0o111)
        else:
            with tarfile.open(fileobj=file, mode="r:gz", errorlevel=2) as tar:
                members = tar.getmembers()
                check_limits(sdist.size, len(members), sum(it.size for it in members))
                if not all(it.isfile() or it.isdir() for it in members):
                    raise NeedsInstaller(f"installers differ on the links in {sdist.filename}")
                for member in members:  # tarfile has a safe way only from Python 3.11.4 on
                    _write_member(tar, member, folder / tidy_path(member.name))
    [top] = folder.iterdir()
    (folder / ".git").touch()  # so that no repository around it is taken for its own
    return top


def _write_member(tar: tarfile.TarFile, member: tarfile.TarInfo, path: Path) -> None:
    content = tar.extractfile(member)
    os.makedirs(path.parent if content else path, exist_ok=True)
    if content:
        mode = 0o777 if member.mode & 0o100 else 0o666
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, mode), "wb") as file:
            shutil.copyfileobj(content, file)
        os.utime(path, (member.mtime, member.mtime))
