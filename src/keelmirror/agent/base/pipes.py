"""Telling that a download goes through a pipe to a program that unpacks or runs it.

Such bytes never lie in a file, so the proxy judges them, with or without the gate.
"""

import os
import re
from contextlib import suppress

from keelmirror.agent.base.callers import Process
from keelmirror.gate.pipes import feeds_code
from keelmirror.gate.programs import is_relay

_DOWNLOADERS = re.compile(r"curl|wget2?")
_OWN_TRUST = re.compile(r"-[a-zA-Z]*k[a-zA-Z]*|--(insecure|no-check-certificate|pinnedpubkey.*)")


def is_piped_code(process: Process) -> bool:
    """Not if it has its own way to trust the server, which the proxy could not follow: as with
    `-k`, or with any file in its arguments, which may be a certificate.
    """
    with suppress(OSError):
        call = process.call
        if not _DOWNLOADERS.fullmatch(call.name):
            return False
        for word in call.arguments:
            path = call.cwd / (word.partition("=")[2] or word).partition(":")[0]
            if _OWN_TRUST.fullmatch(word) or (os.path.isfile(path) and word != "/dev/stdout"):
                return False
        return feeds_code(process.parent if is_relay(process.parent) else process.pid)
    return False
