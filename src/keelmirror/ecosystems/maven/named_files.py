"""The local files that a library's POM names by a `system` path, which Maven reads unseen."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress

from keelmirror.ecosystems.maven.holdings import local_files
from keelmirror.ecosystems.maven.paths import file_of
from keelmirror.ecosystems.maven.pom import MAX_PARENTS, Model, read_pom
from keelmirror.ecosystems.maven.projects import system_files
from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import KeelError

MARK = b"systemPath"
# The properties of the latest builds, since a request does not say what its own are.
GIVEN: deque[Mapping[str, str]] = deque([{}], maxlen=8)


async def named_by(pom: bytes, read: Callable[[Target], Awaitable[bytes]]) -> list[Holding]:
    """`read` gives a parent's POM."""
    chain = []
    # Maven takes no dependency from a POM that it cannot read, or whose parent it cannot.
    with suppress(ValueError, OSError, KeelError):
        chain.append(read_pom(pom))
        while len(chain) < MAX_PARENTS and (it := chain[-1].parent) and it.release:
            chain.append(read_pom(await read(file_of(it.release, "pom"))))
    models = [Model(chain, it) for it in list(GIVEN)] if chain else []
    return await asyncio.to_thread(
        local_files, {it for each in models for it in system_files(each)}
    )
