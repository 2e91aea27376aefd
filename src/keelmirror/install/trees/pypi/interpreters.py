"""Finding a Python, and what markers and wheels' tags mean for it."""

import marshal
import os
import re
import sys
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import cached_property

from keelmirror.install.trees.layout import InstallRequest
from keelmirror.install.trees.pypi import in_target_python
from keelmirror.install.trees.pypi.markers import allows
from keelmirror.install.trees.pypi.memory import file_identity, remembered

# Without `site`, so that no installed package's code runs.
IN_TARGET_PYTHON = ("-I", "-S", "-B", "-Wignore", in_target_python.__file__)
_REQUEST = re.compile(r"(?:c?python[-@]?)?(3(?:\.[0-9]+){0,2})?")
_LIBRARIES = "/etc/ld.so.cache"
_OLD_MANYLINUX = {17: "manylinux2014", 12: "manylinux2010", 5: "manylinux1"}


class NeedsInstaller(ValueError):
    """The reason why the installer has to do the whole install."""


def output_of(request: InstallRequest, *argv: str) -> bytes:
    """Empty if the command fails."""
    import subprocess

    env = request.env
    done = subprocess.run(
        argv, cwd=request.folder, env=env, capture_output=True, stdin=subprocess.DEVNULL
    )
    return b"" if done.returncode else done.stdout


class Interpreter:
    def __init__(self, facts: Mapping[str, str]) -> None:
        self.facts, self.executable, self.version = facts, facts["executable"], facts["version"]
        self.minor = int(self.version.split(".")[1])
        self.release = re.split("[a-z]", self.version)[0]  # as requires-python sees a pre-release
        self.name = f"python3.{self.minor}{facts['abi']}"

    def cache_path(self, source: str) -> str:
        folder, slash, name = source.rpartition("/")
        return f"{folder}{slash}__pycache__/{name[:-3]}.cpython-3{self.minor}.pyc"

    @property
    def is_virtual(self) -> bool:
        return os.path.isfile(f"{os.path.dirname(os.path.dirname(self.executable))}/pyvenv.cfg")

    def check_supported(self) -> None:
        facts, machine = self.facts, os.uname().machine
        if (
            (facts["implementation"], facts["abi"]) != ("cpython", "")
            or machine not in ("x86_64", "aarch64")
            or facts["triplet"] != f"{machine}-linux-gnu"
            or not facts["glibc"]  # before 3.11, a Python for musl has that triplet too
        ):
            raise NeedsInstaller(f"{self.executable} is no plain 64-bit CPython for glibc")

    @cached_property
    def markers(self) -> dict[str, str]:
        system = os.uname()
        return {
            "implementation_name": "cpython",
            "implementation_version": self.version,
            "os_name": "posix",
            "platform_machine": system.machine,
            "platform_python_implementation": "CPython",
            "platform_release": system.release,
            "platform_system": "Linux",
            "platform_version": system.version,
            "python_full_version": self.version,
            "python_implementation": "CPython",
            "python_version": f"3.{self.minor}",
            "sys_platform": "linux",
        }

    @property
    def wheel_tags(self) -> object:
        """All that `best_wheel` goes by."""
        return self._platforms, self._abis

    @cached_property
    def _platforms(self) -> dict[str, int]:
        machine, glibc = os.uname().machine, self.facts["glibc"]
        names = (
            f"{name}_{machine}"
            for minor in range(int(glibc.split(".")[1]), 4 if machine == "x86_64" else 16, -1)
            for name in (f"manylinux_2_{minor}", _OLD_MANYLINUX.get(minor))
            if name
        )
        return {name: rank for rank, name in enumerate([*names, f"linux_{machine}", "any"])}

    @cached_property
    def _abis(self) -> dict[tuple[str, str], int]:
        own, older = f"cp3{self.minor}", range(self.minor - 1, -1, -1)
        pairs = [(own, own), (own, "abi3"), (own, "none")]
        pairs += [(f"cp3{minor}", "abi3") for minor in older if minor >= 2]
        pairs += [(f"py3{minor}", "none") for minor in (self.minor, "", *older)]
        return {pair: rank for rank, pair in enumerate(pairs)}

    def pips_wheel(self, filenames: Collection[str]) -> str | None:
        """Newer pips rank a wheel for plain Linux above manylinux, and older ones below it."""
        best, platforms = self.best_wheel(filenames), self._platforms
        other = self._best(filenames, platforms | {f"linux_{os.uname().machine}": -1})
        if other != best:
            raise NeedsInstaller(f"it depends on pip's version whether it takes {other}")
        return best

    def best_wheel(self, filenames: Iterable[str]) -> str | None:
        """By its tags, and then by its build number."""
        return self._best(filenames, self._platforms)

    def _best(self, filenames: Iterable[str], platforms: Mapping[str, int]) -> str | None:
        best, best_rank = None, None
        for filename in filenames:
            parts = filename.removesuffix(".whl").split("-")
            if len(parts) not in (5, 6) or not filename.endswith(".whl"):
                continue
            ranks = [
                (platform != "any", -self._abis[python, abi], -platforms[platform])
                for platform in parts[-1].split(".")
                if platform in platforms
                for python in parts[-3].split(".")
                for abi in parts[-2].split(".")
                if (python, abi) in self._abis and (platform != "any" or abi == "none")
            ]
            if ranks:
                build = re.fullmatch("([0-9]+)(.*)", parts[2]) if len(parts) == 6 else None
                rank = max(ranks), (int(build[1]), build[2]) if build else (-1, "")
                if best_rank is None or rank > best_rank:
                    best, best_rank = filename, rank
        return best


def describe(request: InstallRequest, path: str) -> Interpreter | None:
    """None unless it is a Python, 3.8 or later, that runs."""
    real = os.path.realpath(path)
    if not (os.path.isfile(real) and os.access(real, os.X_OK)):
        return None

    def ask() -> dict[str, str]:
        with suppress(OSError, EOFError, ValueError, TypeError):
            facts = dict(marshal.loads(output_of(request, path, *IN_TARGET_PYTHON, "describe")))
            # The link that it was started by may be gone, or lead elsewhere, when these are read.
            return facts | {"executable": real} if is_itself(facts) else facts
        return {}

    def is_itself(facts: dict[str, str]) -> bool:
        """A version manager's script may start another one next time."""
        return bool(facts) and os.path.realpath(facts["executable"]) == real

    if real == os.path.realpath(sys.executable):
        facts = in_target_python.describe()
    else:
        key = file_identity(real), _libraries(request.env)
        if not (facts := remembered(request.home, key, ask, is_itself)):
            return None
    return Interpreter(facts | {"executable": path} if is_itself(facts) else facts)


def _libraries(env: Mapping[str, str]) -> object:
    """It changes with the C library that a program gets."""
    listed = _LIBRARIES if os.path.exists(_LIBRARIES) else None
    return listed and file_identity(listed), env.get("LD_LIBRARY_PATH"), env.get("LD_PRELOAD")


def specifiers_of(wanted: str) -> str | None:
    """Of a request such as 3.12, python3.12 or >=3.12. None for any other kind."""
    if plain := _REQUEST.fullmatch(wanted):
        return f"=={plain[1]}.*" if plain[1] else ""
    return wanted if wanted[0] in "<>=!~" else None


def at_path(request: InstallRequest, wanted: str) -> Interpreter:
    """The one that a path names, or that of an environment."""
    path = os.path.abspath(request.folder / wanted)
    if found := describe(request, f"{path}/bin/python" if os.path.isdir(path) else path):
        return found
    raise NeedsInstaller(f"{wanted} is no Python of 3.8 or later")


def on_path(request: InstallRequest, specifiers: str) -> Iterator[Interpreter]:
    """Those that fit, in the order of PATH."""
    for folder in dict.fromkeys(filter(os.path.isabs, os.get_exec_path(request.env))):
        for name in _names(folder, specifiers):
            found = describe(request, os.path.join(folder, name))
            if found and allows(specifiers, found.release):
                yield found


def _names(folder: str, specifiers: str) -> Iterator[str]:
    if exact := re.match(r"==(3\.[0-9]+)\.", specifiers):
        yield f"python{exact[1]}"
    yield from ("python3", "python") if specifiers else ("python", "python3")
    with suppress(OSError):
        if not exact:
            yield from (it for it in os.listdir(folder) if re.fullmatch(r"python3\.[0-9]+", it))
