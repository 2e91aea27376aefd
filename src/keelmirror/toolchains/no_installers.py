"""The finder and the toolchain of a format that has no lockfiles, trees or installers."""

from collections.abc import Callable
from pathlib import Path
from types import MappingProxyType

from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.installer import Plan
from keelmirror.toolchains.installers.toolchain import Toolchain
from keelmirror.toolchains.scan.finder import ArchiveReader, Finder


class _NoArchive(ArchiveReader):
    def add(self, name: str, read: Callable[[], bytes]) -> None:
        return

    def finish(self, damaged: bool) -> bool:
        return False


class NoFinder(Finder):
    containers = unsupported = ()
    manifests = MappingProxyType({})
    archive = _NoArchive

    def lockfile(self, name: str, start: bytes) -> None:
        return None

    def folder(self, path: Path, name: str, entries: set[str]) -> None:
        return None

    def package(self, real: Path) -> None:
        return None


class NoToolchain(Toolchain):
    installers = ()

    async def prefetch(self, agent: AgentServices, plan: Plan) -> None:
        return
