"""Running a command on a real pseudo-terminal."""

import os
import pty
import subprocess
from contextlib import suppress

from tests.support.cluster import KEEL


def on_terminal(command, env, typed=""):
    """The exit code, and all that the terminal was sent."""
    ours, theirs = pty.openpty()
    env = env | {"TERM": "xterm-256color", "COLUMNS": "120"}
    words = [str(word) for word in command]
    with (
        open(ours, "r+b", buffering=0) as terminal,
        subprocess.Popen(words, stdin=theirs, stdout=theirs, stderr=theirs, env=env) as process,
    ):
        os.close(theirs)
        terminal.write(typed.encode())
        shown = b""
        with suppress(OSError):  # which is how a terminal says that its last user has gone
            while chunk := terminal.read(65536):
                shown += chunk
    return process.returncode, shown.decode()


def answering_late(cluster, words, meanwhile):
    """Say yes only after something else has happened. Returns the exit code."""
    ours, theirs = pty.openpty()
    env, command = cluster.environment(), [*KEEL, *words]
    with subprocess.Popen(command, env=env, stdin=theirs, stderr=subprocess.PIPE) as process:
        try:
            asked = b""
            while b"[y/N]" not in asked:
                asked += (more := process.stderr.read1())
                assert more, asked
            meanwhile()
            os.write(ours, b"y\n")
            return process.wait(120)
        finally:
            os.close(ours)
            os.close(theirs)
