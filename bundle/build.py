"""Builds the self-contained client: python -m bundle.build FOLDER."""

import json
import os
import platform
import py_compile
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

import keelmirror
from bundle.licences import licences_of
from keelmirror.cli import COMMANDS

HERE, PACKAGE = Path(__file__).parent, Path(keelmirror.__file__).parent
BUNDLER = Path(sys.prefix, "bundler")
OLDEST_GLIBC = (2, 35)  # from which users, host names and C.UTF-8 need no further files

SERVERS = (
    "authority catalog cluster consensus dashboard gateway intake mirror signer signin webhooks"
)
SERVER_COMMANDS = "admin deploy gateway importing local node recover restrict token webhook"
ONLY_AS_IMPORTED = ("cli", "node")  # which also have the servers' commands and code
UNUSED = """
    _pytest IPython azure boto3 botocore curses doctest google gunicorn hvac lib2to3
    markdown_it numpy pdb pydoc pygments readline setuptools sigstore tkinter unittest yaml
"""  # which libraries would use if they found them


def run(*command: str | Path, **env: str) -> str:
    return subprocess.check_output(command, text=True, env=os.environ | env)


def own_files() -> Iterator[Path]:
    """All of these go in, since keel loads many by name, and hands others to installers."""
    for path in sorted(PACKAGE.rglob("*")):
        parts = path.relative_to(PACKAGE).parts
        is_wanted = parts[0] not in (*SERVERS.split(), *ONLY_AS_IMPORTED)
        if is_wanted and path.is_file() and "__pycache__" not in parts and path.suffix != ".c":
            yield path


def analyse(work: Path) -> list[tuple[str, str, str]]:
    """Each module, library and data file, as its name, its path and its kind."""
    commands = {it.partition(":")[0] for group in COMMANDS.values() for it, _ in group.values()}
    modules = [f"keelmirror.cli.{it}" for it in sorted(commands - {*SERVER_COMMANDS.split()})]
    for path in own_files():
        if path.suffix == ".py" and path.parent.name != "hook":  # which runs in pip's Python
            parts = path.relative_to(PACKAGE.parent).with_suffix("").parts
            modules.append(".".join(parts).removesuffix(".__init__"))
    excludes = [*UNUSED.split(), *(f"keelmirror.{it}" for it in SERVERS.split())]
    wanted = {"script": str(PACKAGE / "__main__.py"), "modules": modules, "excludes": excludes}
    options = f"--workpath={work}", f"--distpath={work}"
    command = sys.executable, "-m", "PyInstaller", *options, HERE / "client.spec"
    env = {
        "PYTHONPATH": f"{PACKAGE.parent}:{BUNDLER}",
        "PYINSTALLER_CONFIG_DIR": str(work),
        "PYI_LOG_LEVEL": "ERROR",
    }
    run(*command, "--", json.dumps(wanted), work / "found.json", **env)
    return list(json.loads((work / "found.json").read_text()))


def copy(source: str | Path, to: Path) -> Path:
    to.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy2(source, to)
    to.chmod(0o755 if os.access(source, os.X_OK) else 0o644)
    return to


def compile_to(source: str | Path, name: Path, to: Path | None = None) -> None:
    """Valid whatever dates the unpacked files get."""
    unchecked = py_compile.PycInvalidationMode.UNCHECKED_HASH
    level = 2 if to else 0  # without docstrings, but for keel's own, which are its help
    py_compile.compile(str(source), str(to) if to else None, str(name), True, level, unchecked)


def lay_out(found: list[tuple[str, str, str]], lib: Path, work: Path) -> None:
    modules, native = lib / "modules", [copy(os.path.realpath(sys.executable), lib / "interpreter")]
    own = {*own_files(), PACKAGE / "__main__.py"}
    for name, source, kind in found:
        if source and Path(source).is_relative_to(PACKAGE):
            own.add(Path(source))
        elif kind == "PYMODULE" and source != "-":  # which is a package without code
            place = Path(*name.split("."), *["__init__"] * source.endswith("__init__.py"))
            if name == "ssl":
                text = Path(source).read_bytes() + (HERE / "system_cas.py").read_bytes()
                Path(source := f"{work}/ssl.py").write_bytes(text)
            compile_to(source, place.with_suffix(".py"), modules / place.with_suffix(".pyc"))
        elif kind == "EXTENSION":
            native.append(copy(source, modules / name.rpartition("lib-dynload/")[2]))
        elif kind == "BINARY" and "/" not in name:
            native.append(copy(source, lib / name))
        elif name == "base_library.zip":
            with zipfile.ZipFile(source) as archive:
                archive.extractall(modules)
        elif kind in ("BINARY", "DATA") and ".dist-info/" not in name:
            copy(source, modules / name)
    for path in own:  # with their source, since some run as scripts
        copied = copy(path, modules / (place := path.relative_to(PACKAGE.parent)))
        if path.suffix == ".py":
            compile_to(copied, place)
    # PyInstaller leaves out the C library. The loader's file gives processes their name.
    listed = run(
        "ldd", *native, *(it for it in own if it.suffix == ".so"), LD_LIBRARY_PATH=str(lib)
    )
    bundled = [it for _, it, _ in found if it and not Path(it).is_relative_to(PACKAGE)]
    for name, source in set(re.findall(r"^\t(?:(\S+) => )?(/.*) \(0x", listed, re.MULTILINE)):
        if not Path(source).is_relative_to(lib):
            copy(source, lib / (name or "keel"))
            bundled.append(source)
    for place, path in licences_of(bundled, [str(BUNDLER), *sys.path]).items():
        copy(path, lib.parent / "licences" / place)
    run("strip", "--strip-unneeded", *native)
    (lib / "keel-python._pth").write_text("modules\n")  # its whole path, whatever the variables say
    (lib / "keel-python").symlink_to("../keel")


def build_starter(folder: Path) -> None:
    compiler = os.environ.get("CC", "cc"), "-O2", "-s", "-Wall", HERE / "start.c"
    run(*compiler, "-static", "-o", folder / "keel")
    run(*compiler, "-DRESTORE", "-shared", "-fPIC", "-o", folder / "lib/restore.so")


def for_anyone(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    member.mode, member.mtime = 0o755 if member.mode & 0o100 else 0o644, int(member.mtime)
    return member


def build(output: Path) -> Path:
    library, version = platform.libc_ver()
    if library != "glibc" or tuple(map(int, version.split("."))) < OLDEST_GLIBC:
        raise SystemExit("the client runs on any Linux, but building it needs glibc 2.35 or later")
    output.mkdir(parents=True, exist_ok=True)
    name = f"keel-linux-{platform.machine()}.tar.gz"
    with tempfile.TemporaryDirectory(dir=output.absolute()) as scratch:
        folder, packed = Path(scratch, "keel"), Path(scratch, name)
        lay_out(analyse(Path(scratch)), folder / "lib", Path(scratch))
        build_starter(folder)
        with tarfile.open(packed, "w:gz", compresslevel=6) as archive:
            archive.add(folder, "keel", filter=for_anyone)
        return packed.replace(output / name)


if __name__ == "__main__":
    print(run("sha256sum", build(Path(sys.argv[1]))), end="")
