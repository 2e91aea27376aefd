"""What runs in the environment's own Python, 3.8 or later: describing it, and compiling for it."""

from __future__ import annotations

import _imp
import marshal
import posix
import sys
from _frozen_importlib_external import MAGIC_NUMBER


def describe() -> dict[str, str]:
    """What stays the same for as long as its executable and the machine's libraries do."""
    major, minor, micro, level, serial = sys.version_info
    version = f"{major}.{minor}.{micro}" + {"final": "", "candidate": f"rc{serial}"}.get(
        level, f"{level[0]}{serial}"
    )
    try:
        glibc = posix.confstr("CS_GNU_LIBC_VERSION") or ""
    except (OSError, ValueError):
        glibc = ""
    return {
        "glibc": glibc,
        "executable": sys.executable,
        "version": version,
        "implementation": sys.implementation.name,
        "abi": sys.abiflags,
        "triplet": _imp.extension_suffixes()[0].partition("-")[2].partition("-")[2][:-3],
        "magic": MAGIC_NUMBER.hex(),
    }


def bytecode(source: bytes, name: str, by_hash: bool) -> bytes:
    """A source file's .pyc, or nothing if it is no valid Python. Importing corrects `name`."""
    try:
        code = compile(source, name, "exec", dont_inherit=True)
    except Exception:
        return b""
    if by_hash:
        from importlib.util import source_hash

        header = (3).to_bytes(4, "little") + source_hash(source)
    else:
        fields = (0, 0, len(source))
        header = b"".join((it & 0xFFFFFFFF).to_bytes(4, "little") for it in fields)
    return bytes(MAGIC_NUMBER + header + marshal.dumps(code))


def _compile_batches() -> None:
    import gc

    gc.disable()
    if sys.argv[2] == "pip":  # which imports no codec while it installs, and so skips such files
        sys.modules["encodings"].__path__ = []
    while size := sys.stdin.buffer.read(8):
        batch = marshal.loads(sys.stdin.buffer.read(int.from_bytes(size, "little")))
        reply = marshal.dumps([bytecode(*each) for each in batch])
        sys.stdout.buffer.write(len(reply).to_bytes(8, "little") + reply)
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    if sys.argv[1] == "describe":
        sys.stdout.buffer.write(marshal.dumps(describe()))
    else:
        _compile_batches()
