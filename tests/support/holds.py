"""Writing what an intake node would, on a cluster that has none."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import msgspec
from msgspec.structs import replace

from keelmirror.client.writer import Writer
from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant, new_token, token_id
from keelmirror.verify.leaves import Range, State
from keelmirror.wire.writes import Advise, Removal, Set, Take
from tests.support.authority import upload, write


def in_thread(function, *arguments):
    """A browser's driver keeps an event loop running in the test's own thread."""
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(function, *arguments).result()


class Holds:
    """All projects are PyPI's."""

    def __init__(self, cluster):
        self.cluster, token = cluster, new_token()
        grant = msgspec.json.encode(Grant("intake", ("read", "intake")))
        in_thread(write, cluster, Set(TOKEN_SETTINGS, token_id(token), grant))
        self._config = replace(cluster.admin_config, token=token)

    def write(self, *ops, contents=None):
        async def run():
            async with Writer(self._config, 120) as writer:
                outcome = await writer.store(ops, contents or {})
                assert not outcome.problems
                await writer.spread(outcome)

        in_thread(asyncio.run, run())

    def see(self, project, *versions):
        """List a file of each version, as one that intake has hashed. Returns the first."""
        entries = [
            replace(upload(project, it).entry, state=State.SEEN, inspected=True) for it in versions
        ]
        self.write(*map(Take, entries))
        return entries[0]

    def admit(self, project, *versions, **options):
        """Admit a file of each version. Returns the first."""
        items = [upload(project, version, **options) for version in versions]
        contents = {item.entry.blob: item.content for item in items}
        self.write(*(Take(item.entry) for item in items), contents=contents)
        return items[0].entry

    def advise(self, project, advisory, *versions, ranges=()):
        """With no versions or ranges, it holds the whole project."""
        ranges = tuple(ranges) if versions or ranges else (Range(""),)
        self.write(Advise("pypi", project, advisory, f"{advisory}: malware", versions, ranges))

    def remove(self, target):
        self.write(Removal(target, "removed from upstream"))

    def states(self, *targets):
        """What an install of each gives."""
        words = "fetch", "--json", "--to", "out"
        results = (self.cluster.keel(*words, target, code=None).json for target in targets)
        return [result.get("error", "allowed") for result in results]
