"""Starting the agent's process in the background. Light to import."""

import os
import socket
import sys
from contextlib import suppress
from importlib import import_module
from typing import BinaryIO, NoReturn

from keelmirror.run.launcher import TRIGGER

_PACKAGE = "keelmirror.agent"


def start(
    arguments: list[str], listener: socket.socket, log: BinaryIO, *, in_place: bool
) -> tuple[int, BinaryIO]:
    """Gives its pid and its standard input.

    `in_place` lets a fork of this process be the agent, which saves Python's start and the imports
    so far: about 90 ms. It also keeps this process's memory, so it is for a caller that is small.
    """
    source, sink = os.pipe()
    if pid := os.fork():
        os.close(source)
        return pid, open(sink, "wb")
    try:
        os.setsid()
        os.chdir("/")
        for stream, fd in enumerate((source, log.fileno(), log.fileno())):
            os.dup2(fd, stream)
        for fd in {*map(int, os.listdir("/proc/self/fd"))} - {0, 1, 2, listener.fileno()}:
            with suppress(OSError):
                os.close(fd)
        os.environ[TRIGGER] = ""  # or what it starts would wait for it
        # A relative PYTHONPATH leads into the caller's project.
        has_paths = os.environ.get("PYTHONPATH") and not sys.flags.ignore_environment
        if in_place and not has_paths and _retitle(arguments[0]):
            _become_agent(arguments)
        listener.set_inheritable(True)
        os.execv(sys.executable, [sys.executable, "-P", "-m", _PACKAGE, *arguments])
    except BaseException as error:
        sys.excepthook(type(error), error, error.__traceback__)
    finally:
        os._exit(1)


def has_ended(pid: int) -> bool:
    with suppress(ChildProcessError):  # SIGCHLD is ignored
        return os.waitpid(pid, os.WNOHANG)[0] == pid
    return True


def _become_agent(arguments: list[str]) -> NoReturn:
    if not sys.flags.safe_path:
        del sys.path[0]  # the script's folder, or the project's
    os._exit(import_module(f"{_PACKAGE}.__main__").main(arguments))


def _retitle(home: str) -> bool:
    """A lasting process must not show as the user's command, whose words may include a secret.

    Its home tells it from other agents. The title has only the room of those words.
    """
    with suppress(OSError, ValueError), open("/proc/self/stat", "rb") as status:
        start, end = map(int, status.read().rpartition(b")")[2].split()[45:47])
        title = os.fsencode(f"{_PACKAGE}\0{home}\0").ljust(end - start, b"\0")
        with open("/proc/self/mem", "wb", buffering=0) as memory:
            return len(title) == end - start == os.pwrite(memory.fileno(), title, start)
    return False
