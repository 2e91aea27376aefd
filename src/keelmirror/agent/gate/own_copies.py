"""What an installer has unpacked into keel's cache needs no comparing with its archive, if the
gate saw that installer put it there, it has not changed since, and the agent sent it that release.
"""

import asyncio
import os
from contextlib import suppress

from keelmirror.agent.caches import copies
from keelmirror.agent.gate.answers import Message
from keelmirror.agent.gate.verdicts import Verdicts
from keelmirror.ecosystems.targets import Target
from keelmirror.gate import marks
from keelmirror.gate.table import built
from keelmirror.toolchains import file_hashes
from keelmirror.toolchains.npm.scan.installed import CACHED

_LAST_WRITE = 100_000_000  # ns


async def note_unpacked(verdicts: Verdicts, question: Message) -> Message:
    service, stamps = verdicts.service, {"npm": list[bytes](), "pypi": list[bytes]()}

    def read(folder: str, installer: int, arrived: int) -> None:
        for copy in [folder] if copies.is_copy(folder) else [*copies.copies_in(folder)][:1]:
            stamp, releases = copies.stamp_of(copy), _releases_of(copy)
            sent = [it for it in releases if it and service.withheld.was_sent(it, installer)]
            if sent and sent == releases and os.stat(folder).st_ctime_ns == arrived:
                stamps[sent[0].ecosystem].append(stamp)
                if marks.is_in_modules(copy):  # Yarn 1 has filled its last file a moment later
                    stamp = copies.stamp_of(copy, with_edits=True)
                    if built.last_change(os.fsencode(copy)) < arrived + _LAST_WRITE:
                        stamps["npm"].append(stamp)

    def read_all() -> None:
        for each in question["unpacked"]:
            with suppress(*file_hashes.ERRORS):  # it has been taken out
                read(*each)

    if restores := service.restores:
        await asyncio.to_thread(read_all)
        for ecosystem, found in stamps.items():
            restores.note_downloaded(ecosystem, found)
    return {"unchecked": False}


def _releases_of(copy: str) -> list[Target | None]:
    if named := CACHED.fullmatch(os.path.basename(copy)):
        return [Target("npm", named[1], named[2])]
    return [it.release for it in copies.pins_of(copy)]
