"""Which of some files a mirror has served or heard of as installed, for `keel prune`."""

import asyncio
import sys
from collections import defaultdict
from pathlib import Path

from aiohttp import web

from keelmirror.ecosystems.targets import parse_target
from keelmirror.mirror.access.gaps import Gap
from keelmirror.mirror.access.log import FLUSH_SECONDS, AccessLog, all_written
from keelmirror.mirror.access.search import Search, search
from keelmirror.mirror.access.segments import AccessRecord
from keelmirror.mirror.access.who import WRITE_SECONDS, Arrival, WhoHandler, run_search
from keelmirror.mirror.installs.database import BEGUN, DAMAGED
from keelmirror.mirror.installs.search import Criterion, installed, release_id
from keelmirror.node.metrics import REPORTS_UNWRITTEN_SINCE, UNRECORDED, UNWRITTEN_SINCE
from keelmirror.node.server import read_message, reply, require_pruning
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.wire.deleting import MAX_QUESTION, Served, ServedFiles
from keelmirror.wire.installs import DIGEST_BYTES, FOR_GOOD
from keelmirror.wire.messages import decode, encode


class ServedHandler(WhoHandler):
    def __init__(
        self, signed_catalog: SignedCatalog, access_log: AccessLog, installs: Path
    ) -> None:
        super().__init__(signed_catalog, access_log)
        self._installs = installs

    async def serve(self, request: web.Request) -> web.Response:
        require_pruning(request)
        ask = await read_message(request, Served, MAX_QUESTION)
        since = max(int(self._signed_catalog.now()) - ask.ago, 0)
        waits = (
            all_written(WRITE_SECONDS, it) for it in (UNWRITTEN_SINCE, REPORTS_UNWRITTEN_SINCE)
        )
        is_written = all(await asyncio.gather(*waits))
        async with self._searching:
            question = ask, since, UNRECORDED.total(), str(self._installs)
            folder = self._access_log.folder
            found = await run_search(__name__, folder, question, "its records cannot be read")
        oldest, answer, unreported = decode(found, tuple[int, ServedFiles, list[Gap]])
        answer.gaps += ["its latest downloads or installs are not written yet"] * (not is_written)
        await asyncio.sleep(2 * FLUSH_SECONDS)  # for records deleted just before to become a gap
        if (gaps := self._access_log.gaps) is None:
            answer.gaps.append("it has not caught up, and cannot tell what its log lacks")
        else:
            arrival = Arrival(self._first_file(), since)
            answer.gaps += self._relevant([*gaps, *unreported], oldest, arrival)
        removed = await self._removed(since)
        answer.gaps += [f"{name} was removed in that time, with its record" for name in removed]
        return reply(answer)

    def _first_file(self) -> int:
        """No file was served before this version."""
        view = self._signed_catalog.view()
        firsts = (next(view.acts_from(it, b""), None) for it in ("publish", "admit"))
        return min((int.from_bytes(it[0][:8]) for it in firsts if it), default=0)


class _AnyFetch(Search):
    def __init__(self, hints: list[bytes], since: int) -> None:
        super().__init__(hints, since)
        self.served: set[bytes] = set()

    def _count(self, visit: AccessRecord, digest: bytes) -> None:
        self.served.add(digest)


def _installed(path: Path, ask: Served, since: int) -> tuple[set[bytes], list[Gap]]:
    """By their bytes under any name, or by their own names."""
    names = defaultdict[bytes, list[tuple[str, str | None]]](list)
    for text, hint in ask.versions.items():
        it = parse_target(text)
        names[hint].append(
            (f"{it.ecosystem}/{it.project}", release_id(it.ecosystem, it.version or ""))
        )
    criteria = [Criterion(0, FOR_GOOD, names[it], [it[:DIGEST_BYTES]], False) for it in ask.hints]
    met, gaps = installed(path, criteria, since * 1000)
    # Before the first database nothing was reported, or the access log has a gap too.
    is_first = not path.with_name(DAMAGED).exists()
    return {ask.hints[it] for it in met}, [it for it in gaps if not (is_first and it.why == BEGUN)]


if __name__ == "__main__":
    asked, start, lost, database = decode(sys.stdin.buffer.read(), tuple[Served, int, int, str])
    finder = _AnyFetch(asked.hints, start)
    read = search(Path(sys.argv[1]), asked.hints, start, lost, finder)
    used, unknown = _installed(Path(database), asked, start)
    answer = ServedFiles([*finder.served, *used], read.gaps, has_installs=True)
    sys.stdout.buffer.write(encode((read.since, answer, unknown)))
