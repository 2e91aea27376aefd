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
from keelmirror.run.sources import is_archive
from keelmirror.toolchains.installers.installer import GATED

_DOWNLOADERS = re.compile(r"curl|wget2?")
_OWN_TRUST = re.compile(r"-[a-zA-Z]*k[a-zA-Z]*|--(insecure|no-check-certificate|pinnedpubkey.*)")
_OTHER_PIPE = re.compile(r".*/(dev|proc/self)/fd/\d+")
# What makes curl add to an answer, or ask for another form of it.
_RESHAPING = re.compile(
    r"(?im)(?-i:^-[a-zA-Z#]*[wiDKvZ])|accept-encoding *:|://.*[{[]|^[ \t]*(--)?"
    r"(write-out|include|show-headers|dump-header|config|raw|trace|stderr)\b"
)
_IN_PARTS = re.compile(r"(?im)(?-i:^-[a-zA-Z#]*[rC])|range *:|^[ \t]*(--)?(range|continue-at)\b")
_WITH_HEADERS = re.compile(r"-[a-zA-Z#]*i[a-zA-Z#]*|--(include|show-headers|save-headers)")
_CURL_SAVES = re.compile(r"-[a-zA-Z#]*O[a-zA-Z#]*|-[a-zA-Z#]*o.*|--(output|remote-name)")
_WGET_JOINS = re.compile(r"-[a-zA-Z]*O.*|--output-document.*")
_TO_STDOUT = re.compile(r"(^| )(-[a-zA-Z#]*o ?|--output )(-|/dev/stdout)( |$)")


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
        if any(map(is_archive, _urls(process))) and not _adds_nothing(process):
            return False
        if not is_relay(process.parent):
            return not _stream(process, 1).startswith(("pipe:", "socket:"))
        return not pipes_code or _writes_one_answer(process, may_be_part=False)
    return False


def distrusts_proxy(process: Process) -> bool:
    """A wget with GnuTLS takes no CA from keel's variables, though it may be given one."""
    with suppress(OSError):
        call, maps = process.call, Path(f"/proc/{process.pid}/maps")
        is_given = any(it.startswith("--ca-cert") for it in call.arguments)
        return not (call.name == "curl" or is_given or b"/libssl" in maps.read_bytes())
    return False


def _adds_nothing(process: Process) -> bool:
    """Whether each answer comes out by itself. An unpacker passes over what follows an archive,
    which the gate would then not know by its digest.
    """
    words = process.call.arguments
    if process.call.name != "curl":
        if not any(map(_WGET_JOINS.fullmatch, words)):
            return "--save-headers" not in words
    elif "--remote-name-all" in words or (
        sum(bool(_CURL_SAVES.fullmatch(it)) for it in words) >= len(_urls(process))
        and not _TO_STDOUT.search(" ".join(words))
    ):
        return not any(map(_WITH_HEADERS.fullmatch, words))
    is_appended = os.path.isfile(out := f"/proc/{process.pid}/fd/1") and os.path.getsize(out)
    is_to_stdout = process.call.name == "curl" or any(it.endswith("-") for it in words)
    return not (is_appended and is_to_stdout) and _writes_one_answer(process, may_be_part=True)


def _urls(process: Process) -> list[str]:
    return [it for it in process.call.arguments if "://" in it and not it.startswith("-")]


def _writes_one_answer(process: Process, *, may_be_part: bool) -> bool:
    """And nothing else, so that its output has that answer's digest."""
    call = process.call
    if len(_urls(process)) > 1:
        return False
    if call.name != "curl":
        return {"-i", "--input-file", "--save-headers"}.isdisjoint(call.arguments)
    texts, homes = [*call.arguments], ("CURL_HOME", "XDG_CONFIG_HOME", "HOME")
    for home in filter(None, map(call.env.get, homes)):
        for name in (".curlrc", "curlrc", ".config/curlrc"):
            with suppress(FileNotFoundError, NotADirectoryError):
                texts.append(os.fsdecode(Path(home, name).read_bytes()))
    if not may_be_part and any(map(_IN_PARTS.search, texts)):
        return False
    return _stream(process, 1) != _stream(process, 2) and not any(map(_RESHAPING.search, texts))


def _stream(process: Process, descriptor: int) -> str:
    return os.readlink(f"/proc/{process.pid}/fd/{descriptor}")
