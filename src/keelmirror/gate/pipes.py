"""What reads the pipe to which a process writes."""

import os
import re
import signal
import stat
import time
from contextlib import suppress
from itertools import takewhile
from pathlib import Path

_UNPACKERS = re.compile(r"(bsd|g)?tar|cpio|f?unzip")
_DECOMPRESSORS = re.compile(r"un(xz|zstd|pigz)|gunzip|bunzip2|(b?|x)zcat|zstdcat")
_COMPRESSORS = re.compile(r"xz|zstd|gzip|bzip2|pigz")
_DECOMPRESS = re.compile(r"-\w*d\w*|--(d|un).*")
_TEXT_TOOLS = re.compile(r"[ef]?grep|[gm]?awk|jq|head|less|wc")
_WRAPPERS = "busybox", "sudo", "env"
_SHELL_OPTION = re.compile(r"-[A-Z]*[is]|--(login|shell)|su")  # of sudo
_INTERPRETERS = re.compile(r"(ba|da|z|k)?sh|python[\d.]*|node|perl|ruby|php[\d.]*")
_SUBSTITUTED = 63  # the descriptor of bash's `<(...)`
_FORKED = 0x40  # the kernel's flag of a process that has yet to start a program of its own
_TRIES, _PAUSE = 10, 0.01  # seconds
_SAVED_INPUT = 10  # where bash keeps its own input during a redirection
_FROM_INPUT = re.compile(r"--?|-[a-z]*s[a-z]*|/dev/stdin")
_FILTERS = re.compile(r"tee|cat|pv")  # which pass it on

_Readers = dict[str, list[tuple[int, int]]]  # for each pipe, processes and their descriptors


def feeds_code(pid: int) -> bool:
    """Whether a program unpacks or runs that output."""
    with suppress(OSError):
        for _ in range(_TRIES if os.readlink(f"/proc/{pid}/fd/1").startswith("pipe:") else 0):
            if (is_taken := _is_taken(pid, _readers_by_pipe())) is not None:
                return is_taken
            time.sleep(_PAUSE)
    return False


def end_readers(writer: int) -> None:
    """For the gate: all below it that may have a part of that output. The last goes first, so that
    none of them sees its input end.
    """
    holders: dict[str, list[int]] = {}
    for pid in map(int, filter(str.isdecimal, os.listdir("/proc"))):
        with suppress(OSError):
            for link in (
                Path(f"/proc/{pid}/fd").iterdir() if _filters(pid) > _filters("self") else ()
            ):
                with suppress(OSError):
                    if not link.lstat().st_mode & stat.S_IWUSR:
                        holders.setdefault(os.readlink(link), []).append(pid)
    found = [writer]
    for pid in found:
        with suppress(OSError):
            output = os.readlink(f"/proc/{pid}/fd/1")
            found += holders.pop(output, ()) if output.startswith("pipe:") else ()
    for pid in (it for it in reversed(found) if it != writer):
        with suppress(OSError):
            os.kill(pid, signal.SIGKILL)


def _filters(pid: int | str) -> int:
    status = Path(f"/proc/{pid}/status").read_bytes()
    return sum(map(int, status.partition(b"\nSeccomp_filters:")[2].split()[:1]))


def _is_taken(writer: int, readers: _Readers) -> bool | None:
    """None while a shell may yet start its reader."""
    found: list[bool | None] = []
    for pid, descriptor in readers.pop(os.readlink(f"/proc/{writer}/fd/1"), ()):
        with suppress(OSError):
            found.append(_takes(pid, descriptor, readers))
    return any(found) or (None if None in found else False)


def _takes(pid: int, descriptor: int, readers: _Readers) -> bool | None:
    name, words = _name(pid), _text(pid, "cmdline").split("\0")[1:-1]
    if name not in _WRAPPERS:
        return _takes_as(name, words, pid, descriptor, readers)
    # Its program may be hidden, or yet to start. Any word may name it, also in a shell's line.
    words = " ".join(words).split()
    for at, program in enumerate(map(os.path.basename, words), 1):
        if _takes_as(program, words[at:], pid, descriptor, readers):
            return True
    return (name == "sudo" and any(map(_SHELL_OPTION.fullmatch, words))) or None


def _takes_as(
    name: str, words: list[str], pid: int, descriptor: int, readers: _Readers
) -> bool | None:
    if _FILTERS.fullmatch(name):
        return _is_taken(pid, readers)
    if _DECOMPRESSORS.fullmatch(name) or (
        _COMPRESSORS.fullmatch(name) and any(map(_DECOMPRESS.fullmatch, words))
    ):
        after = readers.get(os.readlink(f"/proc/{pid}/fd/1"), ())
        return not (after and all(_TEXT_TOOLS.fullmatch(_name(it)) for it, _ in after))
    if not _INTERPRETERS.fullmatch(name):
        return bool(_UNPACKERS.fullmatch(name))
    if descriptor == _SUBSTITUTED:
        return _is_given_as_script(pid, words) or (name.endswith("sh") and _sources(pid))
    if int(_text(pid, "stat").rpartition(")")[2].split()[6]) & _FORKED:
        return None
    return _runs_its_input(words) and not _is_redirected(pid)


def _runs_its_input(words: list[str]) -> bool:
    """An interpreter that is given a program of its own reads data, which may never end."""
    options = [*takewhile(lambda it: it.startswith("-"), words)]
    is_told = any(_FROM_INPUT.fullmatch(it) for it in (*options, *words[len(options) :][:1]))
    return is_told or options == words


def _is_given_as_script(pid: int, words: list[str]) -> bool:
    """Not as an argument of another script."""
    before = [*takewhile(lambda it: it != f"/dev/fd/{_SUBSTITUTED}", words)]
    scripts = (it for it in before if os.path.isfile(os.path.join(f"/proc/{pid}/cwd", it)))
    return before != words and not any(scripts)


def _sources(shell: int) -> bool | None:
    """`source <(...)` reads in blocks, and `read` by the byte. None while the shell is busy."""
    pipe = os.readlink(f"/proc/{shell}/fd/{_SUBSTITUTED}")
    try:
        call = _text(shell, "syscall").split()
    except PermissionError:  # the kernel tells only the shell's ancestors
        return os.readlink(f"/proc/{shell}/fd/0") != pipe
    if len(call) < 4:
        return None
    return int(call[3], 16) > 1 and os.readlink(f"/proc/{shell}/fd/{int(call[1], 16)}") == pipe


def _is_redirected(shell: int) -> bool:
    """As for `while read ...; done < <(...)`, in a shell that takes its commands from its input."""
    with suppress(OSError):
        flags = _text(shell, f"fdinfo/{_SAVED_INPUT}").partition("flags:")[2].split()[0]
        pipes = {os.readlink(f"/proc/{shell}/fd/{it}") for it in (0, _SUBSTITUTED)}
        return len(pipes) == 1 and bool(int(flags, 8) & os.O_CLOEXEC)
    return False


def _name(pid: int) -> str:
    return _text(pid, "comm").strip()


def _text(pid: int, file: str) -> str:
    return os.fsdecode(Path(f"/proc/{pid}/{file}").read_bytes())


def _readers_by_pipe() -> _Readers:
    found: _Readers = {}
    for pid in filter(str.isdecimal, os.listdir("/proc")):
        for descriptor in (0, _SUBSTITUTED):
            with suppress(OSError):
                if (source := os.readlink(f"/proc/{pid}/fd/{descriptor}")).startswith("pipe:"):
                    found.setdefault(source, []).append((int(pid), descriptor))
    return found
