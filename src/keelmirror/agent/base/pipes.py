"""Telling where a download by curl or wget goes, and so whether the proxy has to judge it.

See journal/streamed-downloads.md.
"""

import os
import re
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from keelmirror.agent.base.callers import Process
from keelmirror.gate.pipes import feeds_code
from keelmirror.gate.programs import is_relay
from keelmirror.toolchains.installers.installer import GATED

_DOWNLOADERS = re.compile(r"curl|wget2?")
_OWN_TRUST = re.compile(r"-[a-zA-Z]*k[a-zA-Z]*|--(insecure|no-check-certificate|pinnedpubkey.*)")
_OTHER_PIPE = re.compile(r".*/(dev|proc/self)/fd/\d+")
# What makes curl add to an answer, or ask for a part of one or for another form.
_RESHAPING = re.compile(
    r"(?im)(?-i:^-[a-zA-Z#]*[wirCDKvZ])|(range|accept-encoding) *:|://.*[{[]|^[ \t]*(--)?"
    r"(write-out|include|show-headers|range|continue-at|dump-header|config|raw|trace|stderr)\b"
)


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


def is_watched(process: Process, env: Mapping[str, str], pipes_code: bool) -> bool:
    """Whether the gate judges what it downloads: in the files that it saves, or in its relay."""
    with suppress(OSError):
        call = process.call
        if GATED not in env or not _DOWNLOADERS.fullmatch(call.name):
            return False
        for word in call.arguments:
            is_fifo = os.path.exists(path := call.cwd / word) and path.is_fifo()
            if _OTHER_PIPE.fullmatch(word) or (is_fifo and word != "/dev/stdout"):
                return False
        if not is_relay(process.parent):
            return not _stream(process, 1).startswith(("pipe:", "socket:"))
        return not pipes_code or _writes_one_answer(process)
    return False


def distrusts_proxy(process: Process) -> bool:
    """A wget with GnuTLS takes no CA from keel's variables, though it may be given one."""
    with suppress(OSError):
        call, maps = process.call, Path(f"/proc/{process.pid}/maps")
        is_given = any(it.startswith("--ca-cert") for it in call.arguments)
        return not (call.name == "curl" or is_given or b"/libssl" in maps.read_bytes())
    return False


def _writes_one_answer(process: Process) -> bool:
    """And nothing else, so that its output has that answer's digest."""
    call = process.call
    if sum("://" in it and not it.startswith("-") for it in call.arguments) > 1:
        return False
    if call.name != "curl":
        return {"-i", "--input-file", "--save-headers"}.isdisjoint(call.arguments)
    texts, homes = [*call.arguments], ("CURL_HOME", "XDG_CONFIG_HOME", "HOME")
    for home in filter(None, map(call.env.get, homes)):
        for name in (".curlrc", "curlrc", ".config/curlrc"):
            with suppress(FileNotFoundError, NotADirectoryError):
                texts.append(os.fsdecode(Path(home, name).read_bytes()))
    return _stream(process, 1) != _stream(process, 2) and not any(map(_RESHAPING.search, texts))


def _stream(process: Process, descriptor: int) -> str:
    return os.readlink(f"/proc/{process.pid}/fd/{descriptor}")
