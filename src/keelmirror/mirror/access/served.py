"""Which of some files a mirror has served lately, for `keel prune`."""

import asyncio
import sys
from pathlib import Path

from aiohttp import web

from keelmirror.mirror.access.log import FLUSH_SECONDS, all_written
from keelmirror.mirror.access.search import Search, search
from keelmirror.mirror.access.segments import AccessRecord
from keelmirror.mirror.access.who import WRITE_SECONDS, Arrival, WhoHandler, run_search
from keelmirror.node.metrics import UNRECORDED
from keelmirror.node.server import read_message, reply, require_pruning
from keelmirror.wire.deleting import MAX_QUESTION, Served, ServedFiles
from keelmirror.wire.messages import decode, encode


class ServedHandler(WhoHandler):
    async def serve(self, request: web.Request) -> web.Response:
        require_pruning(request)
        ask = await read_message(request, Served, MAX_QUESTION)
        since = max(int(self._signed_catalog.now()) - ask.ago, 0)
        is_written = await all_written(WRITE_SECONDS)
        async with self._searching:
            question, folder = (ask.hints, since, UNRECORDED.total()), self._access_log.folder
            found = await run_search(__name__, folder, question, "its access log cannot be read")
        oldest, answer = decode(found, tuple[int, ServedFiles])
        answer.gaps += ["its latest downloads are not in its access log yet"] * (not is_written)
        await asyncio.sleep(2 * FLUSH_SECONDS)  # for records deleted just before to become a gap
        if (gaps := self._access_log.gaps) is None:
            answer.gaps.append("it has not caught up, and cannot tell what its log lacks")
        else:
            answer.gaps += self._relevant(gaps, oldest, Arrival(self._first_file(), since))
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


if __name__ == "__main__":
    hints, start, lost = decode(sys.stdin.buffer.read(), tuple[list[bytes], int, int])
    read = search(Path(sys.argv[1]), hints, start, lost, finder := _AnyFetch(hints, start))
    sys.stdout.buffer.write(encode((read.since, ServedFiles([*finder.served], read.gaps))))
