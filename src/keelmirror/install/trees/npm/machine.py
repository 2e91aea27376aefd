"""What packages may ask of a machine: its system, processor, C library and programs."""

import os
import subprocess
import sys
from collections.abc import Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path

from keelmirror.ecosystems import semver
from keelmirror.ecosystems.semver_ranges import satisfies
from keelmirror.install.trees.layout import find_program
from keelmirror.toolchains.npm.scan.project import settings

_PROCESSORS = {"x86_64": "x64", "aarch64": "arm64", "i686": "ia32", "armv7l": "arm"}
_PROCESSORS |= {"ppc64le": "ppc64", "loongarch64": "loong64"}
_NO_DOWNLOADS = {
    "COREPACK_ENABLE_NETWORK": "0",
    "npm_config_manage_package_manager_versions": "false",
    "pnpm_config_pm_on_fail": "ignore",
}
_LEAST_NODE_BYTES = 40 << 20
_NODES: dict[tuple[str, int, int], str] = {}


@cache
def this_platform() -> dict[str, str]:
    """Under the names of package.json's fields."""
    processor = os.uname().machine
    return {"os": sys.platform, "cpu": _PROCESSORS.get(processor, processor), "libc": _c_library()}


def _c_library() -> str:
    """The machine's, as npm and pnpm find it. The self-contained client runs on one of its own."""
    with suppress(OSError):
        ldd = Path("/usr/bin/ldd").read_bytes()
        if b"musl" in ldd or b"GNU C Library" in ldd:
            return "musl" if b"musl" in ldd else "glibc"
    return "musl" if any(Path("/lib").glob("ld-musl-*")) else "glibc"


def admits(listed: object, ours: str) -> bool:
    """Whether a field such as `os: ["!win32"]` admits a value."""
    names = [str(it) for it in listed] if isinstance(listed, list) else [str(listed or "any")]
    if names == ["any"]:
        return True
    return f"!{ours}" not in names and (ours in names or all(it[:1] == "!" for it in names))


class NodePlatform:
    def __init__(self, env: Mapping[str, str], folder: Path) -> None:
        self._env, self._folder, self.versions = env, folder, dict[str, str]()

    def program(self, name: str) -> str | None:
        return find_program(name, self._env, self._folder)

    def prefix(self) -> str:
        """The folder in which Node is installed. Empty if it is not."""
        node = self.program("node")
        return os.path.normpath(f"{os.path.realpath(node)}/../..") if node else ""

    def version(self, name: str) -> str:
        """That of a program on the PATH. Empty if there is none."""
        if name not in self.versions:
            # An installer takes a tenth of a second to say it. But Yarn may start the project's.
            own, program = name != "yarn" and self.package_of(name), self.program(name)
            stated = own and semver.clean(str(settings(own / "package.json").get("version")))
            self.versions[name] = stated or (self._answer(program) if program else "")
        return self.versions[name]

    def package_of(self, name: str) -> Path | None:
        """The folder of the package that a program is, and not of one that it merely lies in."""
        if not (program := self.program(name)):
            return None
        for folder in (real := Path(os.path.realpath(program))).parents[:2]:
            manifest = settings(folder / "package.json")
            stated, commands = str(manifest.get("name")), manifest.get("bin")
            file = commands.get(name) if isinstance(commands, dict) else commands
            is_named = stated == name or stated.startswith(f"@{name}/")
            if is_named and folder / str(file or name) == real:
                return folder
        return None

    def _answer(self, program: str) -> str:
        """Node itself is asked once, for as long as its file is unchanged."""
        it = os.stat(real := os.path.realpath(program))
        # A version manager's stand-in is a script, or a small program, or a link to the manager.
        if not real.endswith("/bin/node") or it.st_size < _LEAST_NODE_BYTES or it.st_nlink > 1:
            return self._ask(program)
        if not _NODES.get(key := (real, it.st_ino, it.st_ctime_ns)):
            _NODES[key] = self._ask(program)
        return _NODES[key]

    def _ask(self, program: str) -> str:
        """A version manager's answer depends on the folder."""
        with suppress(OSError, subprocess.SubprocessError):
            said = subprocess.check_output(
                [program, "--version"],
                cwd=self._folder,
                env=dict(self._env) | _NO_DOWNLOADS,
                stdin=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                timeout=30,
            )
            return semver.clean(said.decode(errors="replace")) or ""
        return ""

    def major(self, name: str, otherwise: int = 12) -> int:
        major = self.version(name).partition(".")[0]
        return int(major) if major.isdigit() else otherwise

    def meets(self, engines: object, *programs: str) -> bool:
        return not isinstance(engines, dict) or all(
            satisfies(self.version(name), str(engines[name]), True)
            for name in programs
            if engines.get(name) and self.version(name)
        )
