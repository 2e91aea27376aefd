"""Which programs may be installers, so that the gate asks the agent before they start."""

from __future__ import annotations

import os

RELAY = os.path.join(os.path.dirname(__file__), "relay.py")
_LONGEST_CALL = 1 << 14  # bytes, within which an installer has its verb
_BUILDERS = "cargo", "go", "java"
_JAVASCRIPT = "node", "nodejs", "pnpm", "bun"
_GO_VERBS = b"build run test install vet generate mod get tool list work -C".split()
_NATIVE = {  # a text in each installer's file, and its verbs that install, as in run/_trigger.c
    b"uv": (b"UV_KEYRING_PROVIDER", b"pip sync add remove run tool".split()),
    b"bun": (b"BUN_INSTALL_CACHE_DIR", b"install i add a ci update x".split()),
    b"pnpm": (b"ERR_PNPM_NO_OFFLINE", b"install i add ci update up fetch deploy dlx".split()),
}
_SMALLEST_NATIVE, _SMALLEST_CODE = 8 << 20, 4 << 20  # bytes
_BUNS_END = b"---- Bun! ----"  # which an application that Bun has compiled has a second time
_GO_COMMAND = b"path\tcmd/go\n"  # in the build information that Go's linker adds


def command_line(pid: int) -> bytes:
    try:
        with open(f"/proc/{pid}/cmdline", "rb", buffering=0) as file:
            return file.read(_LONGEST_CALL)
    except OSError:
        return b""


def is_relay(pid: int) -> bool:
    return command_line(pid).split(b"\0")[1:3] == [b"-IS", os.fsencode(RELAY)]


def loads_packages(name: str, call: bytes) -> bool:
    """Whether a process of that name is an installer, or runs the code of packages."""
    first = call.partition(b"\0")[0].rpartition(b"/")[2].decode(errors="replace")
    names = (it.partition(".")[0].rstrip("0123456789") for it in (name, first))
    return any(it in (*_BUILDERS, *_JAVASCRIPT, "deno", "python", "pypy", "uv") for it in names)


def has_native_verb(call: bytes) -> bool:
    """Whether a uv, Bun, pnpm or Go with that command line would install or build."""
    words = call.split(b"\0")[1:]
    verbs = (verb for _, each in _NATIVE.values() for verb in each)
    return not {*words}.isdisjoint(verbs) or any(it in _GO_VERBS for it in words[:1])


def size_if_large(pid: int) -> int:
    """Of a process's code, which the kernel never hides. 0 if no installer is so small."""
    try:
        with open(f"/proc/{pid}/status", "rb") as file:
            size = file.read().partition(b"\nVmExe:")[2].split()[:1]
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return sum(int(it) for it in size if int(it) << 10 >= _SMALLEST_CODE)


def call_of_installer(program: str, call: bytes) -> bytes:
    """The command line to ask about. Empty for a program that is surely no installer."""
    file = program.rpartition("/")[2]
    name, arguments = file.partition(".")[0].partition("-")[0], call.partition(b"\0")[2]
    if file in (*_BUILDERS, "uv"):
        return call
    if name in _JAVASCRIPT:
        return (
            call
            if name == "pnpm" or any(it in call for it in (b"npm", b"npx", b"yarn", b"bun"))
            else b""
        )
    if name.startswith(("python", "pypy")):
        is_shim = b"/run/launcher.py\0" in call
        return call if (b"pip" in call or b"poetry" in call) and not is_shim else b""
    words = {*arguments.split(b"\0")}
    for own_name, (text, verbs) in _NATIVE.items():
        if not words.isdisjoint(verbs) and _is_native(program, text):
            return own_name + b"\0" + arguments
    return (
        b"go\0" + arguments
        if arguments.partition(b"\0")[0] in _GO_VERBS and _is_go(program)
        else b""
    )


def is_uv(pid: int) -> bool:
    """Under any name."""
    return _is_native(f"/proc/{pid}/exe", _NATIVE[b"uv"][0])


def _is_native(program: str, text: bytes) -> bool:
    import mmap

    try:
        with open(program, "rb", buffering=0) as file:
            if b"Go\0\0" in file.read(8192) or file.seek(0, 2) < _SMALLEST_NATIVE:
                return False
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
                has_text = content.find(text, 0) >= 0
                return has_text and content.find(_BUNS_END, 0) == content.rfind(_BUNS_END, 0)
    except OSError:  # it may only be run
        return False


def _is_go(program: str) -> bool:
    import mmap

    try:
        with open(program, "rb", buffering=0) as file:
            if b"Go\0\0" not in file.read(8192):  # the name of a note in each program of Go's
                return False
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
                return content.find(_GO_COMMAND) >= 0
    except OSError:  # it may only be run
        return False
