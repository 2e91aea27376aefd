"""Compiling wheels in one process for each core, and keeping the result in the store."""

import marshal
import os
from collections.abc import Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from threading import local
from typing import TYPE_CHECKING

from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import StoredPackage
from keelmirror.install.trees.pypi.interpreters import IN_TARGET_PYTHON, Interpreter

if TYPE_CHECKING:
    from subprocess import Popen

BATCH = 16  # files
_ALL = "bytecode"  # one file for a package is several times quicker to write and to check


def dated(bytecode: bytes, mtime_ns: int) -> bytes:
    """Valid for a source file with this time, unless it goes by the source's hash."""
    if any(bytecode[4:8]):
        return bytecode
    return bytecode[:8] + (mtime_ns // 10**9 & 0xFFFFFFFF).to_bytes(4, "little") + bytecode[12:]


class Compiler:
    def __init__(self, interpreter: Interpreter, installer: str, env: Mapping[str, str]) -> None:
        self._interpreter, self._installer, self._env = interpreter, installer, env
        self._by_hash = by_hash = bool(env.get("SOURCE_DATE_EPOCH"))
        self._name = (
            f"pyc-3-{installer}-{interpreter.version}-{interpreter.facts['magic']}-{by_hash:d}"
        )
        cores = len(os.sched_getaffinity(0))
        self._compiling, self._storing = ThreadPoolExecutor(cores), ThreadPoolExecutor(2 * cores)
        self._processes: list[Popen[bytes]] = []
        self._own = local()

    def close(self) -> None:
        for threads in (self._compiling, self._storing):
            threads.shutdown(cancel_futures=True)
        for process in self._processes:
            with suppress(BrokenPipeError), process:
                process.kill()

    def kept(self, package: StoredPackage) -> dict[str, bytes] | None:
        """What `made` has given for it, by the paths from site-packages."""
        found = package.attachment(self._name)
        return dict(marshal.loads(found.read_checked([_ALL])[_ALL])) if found else None

    def made(self, package: StoredPackage, sources: dict[str, str]) -> Future[dict[str, bytes]]:
        """The bytecode of a package's files, which `sources` has by their paths once installed."""

        def make() -> dict[str, bytes]:
            contents = package.read_checked({*sources.values()})
            compiled = self.compile({to: contents[path] for to, path in sources.items()})
            package.attach(self._name, {_ALL: marshal.dumps(compiled, 2)})
            return compiled

        return self._storing.submit(make)

    def compile(self, sources: dict[str, bytes]) -> dict[str, bytes]:
        """Files that are no valid Python are left out. The others are yet to be `dated`."""
        jobs = [(source, name, self._by_hash) for name, source in sources.items()]
        batches = [
            self._compiling.submit(self._run, jobs[at : at + BATCH])
            for at in range(0, len(jobs), BATCH)
        ]
        compiled = zip(sources, (it for each in batches for it in each.result()), strict=True)
        return {self._interpreter.cache_path(name): it for name, it in compiled if it}

    def _run(self, batch: Sequence[tuple[bytes, str, bool]]) -> list[bytes]:
        if not (process := getattr(self._own, "process", None)):
            import subprocess

            argv = [self._interpreter.executable, *IN_TARGET_PYTHON, "compile", self._installer]
            process = subprocess.Popen(
                argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=self._env
            )
            self._processes.append(process)
            self._own.process = process
        assert process.stdin and process.stdout
        try:
            request = marshal.dumps(batch)  # type: ignore[arg-type]
            process.stdin.write(len(request).to_bytes(8, "little") + request)
            process.stdin.flush()
            size = int.from_bytes(process.stdout.read(8), "little")
            return list(marshal.loads(process.stdout.read(size)))
        except (BrokenPipeError, EOFError):
            raise KeelError(
                f"Python ended while it compiled {batch[0][1]} or a neighbour"
            ) from None
