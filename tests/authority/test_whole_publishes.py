"""A publish is saved whole or not at all, however many versions of the catalog it takes."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest
from msgspec.structs import replace

from keelmirror.authority.replication import sequencer
from keelmirror.authority.replication.sequencer import Deposed, Sequencer, WriteJob
from keelmirror.authority.rules import reservations, staged_publishes
from keelmirror.authority.rules.payload import Payload
from keelmirror.authority.serving.writing import Writing
from keelmirror.consensus.messages import Position
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Rejected
from keelmirror.verify.leaves import Release, State
from keelmirror.wire.messages import decode
from keelmirror.wire.writes import ENTRY_FILES, Advise, Stop, Write
from tests.support.authority import publish, upload
from tests.support.plans import ADMIN, ROOT, add, digest_of

OURS = [add(f"part{number}") for number in range(20)]
RIVAL = add("part19", seed="other bytes")


def test_a_rival_during_the_upload_leaves_nothing_published(replicas):
    def meanwhile(files, size):
        if not rivals:
            with ThreadPoolExecutor() as pool:
                rival = upload(ours[-1].entry.project, seed="other bytes")
                rivals.append(pool.submit(publish, cluster, [rival]).result())

    cluster, rivals = replicas(1), []
    ours = [upload(f"part{number}", size=8) for number in range(3 * ENTRY_FILES + 1)]
    with pytest.raises(Rejected, match="taken by other bytes"):
        publish(cluster, ours, progress=meanwhile)
    assert publish(cluster, ours[:-1]).changed == len(ours) - 1


class Term:
    """A real sequencer, on a log that commits at once and can be held after the first part."""

    def __init__(self, offline):
        self._offline, self.leads = offline, True
        self.begun, self.go_on = asyncio.Event(), asyncio.Event()
        view, config = offline.catalog.view, SimpleNamespace(max_age=3)
        self.sequencer = Sequencer(
            SimpleNamespace(view=view, root=lambda _: ROOT, config=config), self, 1
        )

    def ready(self):
        return Position(1, 1) if self.leads else None

    async def propose(self, payload, after):
        if delta := decode(payload, Payload).delta:
            (draft := self._offline.catalog.begin()).apply(delta)
            draft.commit()
        await asyncio.sleep(0)
        if any(self._offline.catalog.view().settings(reservations.RESERVED).values()):
            self.begun.set()
            await self.go_on.wait()

    def write(self, *ops, back=None):
        copier = MagicMock()
        copier.back = back or AsyncMock(return_value=Mock(holds=lambda _: True))
        copier.origin.lacking = AsyncMock(return_value=[])
        writing = Writing(self.sequencer, copier, lambda: None, lambda: True)
        return asyncio.create_task(writing.run(Write(list(ops)), ADMIN, None))


@asynccontextmanager
async def leading(offline, held=True):
    term = Term(offline)
    if not held:
        term.go_on.set()
    running = asyncio.create_task(term.sequencer.run())
    async with asyncio.timeout(120):
        await term.sequencer.submit(WriteJob())
        yield term
        term.leads = False
        term.go_on.set()
        await running


async def interrupt(offline):
    async with leading(offline) as term:
        ours = term.write(*OURS)
        await term.begun.wait()
    with suppress(Deposed):
        await ours
    assert 0 < len(published(offline)) < len(OURS)


def published(offline):
    return [op for op in OURS if offline.state(op) is not State.UNLISTED]


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    monkeypatch.setattr(sequencer, "ENTRY_FILES", 3)


async def test_a_name_that_is_taken_rejects_the_first_parts_too(offline):
    offline.write(RIVAL)
    async with leading(offline, held=False) as term:
        outcome = await term.write(*OURS)
    assert (outcome.changed, len(outcome.problems), published(offline)) == (0, 1, OURS[-1:])


@pytest.mark.parametrize("sender_leaves", [False, True])
async def test_a_rival_between_the_parts_waits_and_loses(offline, sender_leaves):
    async with leading(offline) as term:
        ours = term.write(*OURS)
        await term.begun.wait()
        rival, other = term.write(RIVAL), term.write(add("other"))
        if sender_leaves:
            ours.cancel()
        term.go_on.set()
        assert (await rival).problems and not (await other).problems
        assert sender_leaves or (await ours).changed == len(OURS)
    assert published(offline) == OURS


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize(
    "stop, state",
    [
        (Stop("revoke", digest_of(OURS[-1]), "x"), State.REVOKED),
        (Stop("hold", "pkg:pypi/part19", "x", even_unknown=True), State.HELD),
        (Stop("revoke", "pkg:pypi/part19@1.0", "x", even_unknown=True), State.REVOKED),
        (Advise("pypi", "part19", "MAL-1", "x", ("1.0",)), State.ALLOWED),
    ],
)
async def test_a_stop_between_the_parts_counts_as_later(offline, stop, state, fails_over):
    if fails_over:
        await interrupt(offline)
        offline.write(stop)
    async with leading(offline, held=not fails_over) as term:
        ours = term.write(*OURS)
        if not fails_over:
            await term.begun.wait()
            offline.write(stop)
            term.go_on.set()
        assert not (await ours).problems
    assert published(offline) == OURS and offline.state(OURS[-1]) is state


async def test_a_revocation_while_the_next_leader_copies_the_bytes_ends_the_wait(offline):
    async def back(_, blobs, *__):
        await asyncio.sleep(0)
        if OURS[-1].entry.blob not in blobs:
            return Mock(holds=lambda _: True)
        assert not erased, "it waits for bytes that have been erased"
        erased.append(offline.write(Stop("revoke", digest_of(OURS[-1]), "x")))
        return None

    erased = []
    await interrupt(offline)
    async with leading(offline, held=False) as term:
        assert not (await term.write(*OURS, back=back)).problems
    assert published(offline) == OURS and offline.state(OURS[-1]) is State.REVOKED


async def test_the_next_leader_keeps_the_projects_for_the_publish(offline, monkeypatch):
    monkeypatch.setattr(reservations, "KEPT_SECONDS", 3600)
    await interrupt(offline)
    async with leading(offline, held=False) as term:
        rival = term.write(RIVAL)
        assert not (await term.write(add("other"))).problems
        assert not (await term.write(*OURS)).problems and (await rival).problems
    assert published(offline) == OURS


async def test_the_next_leader_finishes_a_publish_that_never_comes_back(offline, monkeypatch):
    monkeypatch.setattr(staged_publishes, "PART_BYTES", 500)
    await interrupt(offline)
    monkeypatch.setattr(reservations, "KEPT_SECONDS", 0)
    async with leading(offline, held=False) as term:
        assert (await term.write(RIVAL)).problems and published(offline) == OURS
        assert not (await term.write(add("part19", "2.0"))).problems
    for group in (reservations.RESERVED, staged_publishes.STAGED):
        assert not any(offline.catalog.view().settings(group).values())


async def test_a_publish_that_never_comes_back_blocks_nobody_for_good(offline, monkeypatch):
    """One that a leader of an earlier release began, without staging it."""
    monkeypatch.setattr(staged_publishes, "is_staged", lambda *_: False)
    await interrupt(offline)
    monkeypatch.setattr(reservations, "KEPT_SECONDS", 0)
    async with leading(offline, held=False) as term:
        assert not (await term.write(RIVAL)).problems
    assert not any(offline.catalog.view().settings(reservations.RESERVED).values())


async def test_a_version_is_marked_for_as_long_as_it_has_only_a_part(offline, monkeypatch):
    def file(number):
        op = add("wide", seed=str(number))
        return replace(op, entry=replace(op.entry, filename=f"wide-1.0-{number}-py3-none-any.whl"))

    def state():
        leaves = offline.catalog.view().leaves(Target.of(files[0].entry).release.prefix)
        marks = [it.unfinished for _, it in leaves if type(it) is Release]
        return sum(offline.state(it) is State.ALLOWED for it in files), any(marks)

    files = [*map(file, range(10))]
    async with leading(offline) as term:
        ours = term.write(*files, *OURS)
        await term.begun.wait()
    with suppress(Deposed):
        await ours
    assert 0 < state()[0] < 10 and state()[1]
    monkeypatch.setattr(reservations, "KEPT_SECONDS", 0)
    async with leading(offline, held=False) as term:
        assert (await term.write(RIVAL)).problems and state() == (10, False)
    async with leading(offline) as term:
        again = term.write(*files, *OURS)
        await term.begun.wait()
        assert state() == (10, False)
        term.go_on.set()
        await again
