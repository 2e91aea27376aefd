"""A feed's holds outlast failed writes, other intake nodes, unread records and restores."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from keelmirror.authority.rules.upstream import holds_of
from keelmirror.catalog import store
from keelmirror.config import IntakeConfig
from keelmirror.errors import Rejected, UnknownFate
from keelmirror.intake.advisories import Adviser, Reading
from keelmirror.intake.index import CatalogIndex
from keelmirror.intake.memory import Memory
from keelmirror.intake.osv import Advisory, Claim
from keelmirror.intake.reconcile import Reconciler
from keelmirror.intake.saving import Saver
from keelmirror.intake.upstreams import Registries
from keelmirror.verify.leaves import Blob
from keelmirror.wire.writes import Advise, FeedRead, Outcome
from tests.intake.test_rules import PROJECT
from tests.intake.test_rules import write as take
from tests.migration.upgrading import on_replica
from tests.support.authority import warnings, write
from tests.support.cluster import eventually
from tests.support.upstream import Said, advisory, as_json

INTAKE, REPLICA, FEED = "intake-0", "authority-0", "/feed.json"
URL = f"http://127.0.0.1{FEED}"  # which is never asked


class Node:
    """An adviser on a real catalog. `on_save` plays what happens to its next write."""

    def __init__(self, catalog, folder):
        self.catalog, self.in_doubt, self.on_save = catalog, [], None
        config = SimpleNamespace(max_age=90)
        signed = SimpleNamespace(view=catalog.view, beat=None, beat_at=self.arrived, config=config)
        self.reconciler = Reconciler(signed, IntakeConfig(feeds=(URL,)), Memory(folder / "memory"))
        registries = Registries(self.reconciler, [], self)
        index = CatalogIndex(self.reconciler, registries)
        self.adviser = Adviser(self.reconciler, index, registries, self, self.arrived)

    async def arrived(self, index=0):
        while self.in_doubt:
            take(self.catalog, self.in_doubt.pop())
        return 0

    async def save(self, ops):
        if action := self.on_save:
            self.on_save = None
            action(ops)
        for op in ops:
            take(self.catalog, op)
        return 0

    def reads(self, *versions):
        """With no versions, the feed has no news."""
        records = [Advisory("MAL-1", "bad", (Claim("npm", "lib", versions, ()),))] * bool(versions)
        asyncio.run(self.adviser.apply(URL, records, Reading(self.catalog.view().version), True))

    def held(self):
        leaf = self.reconciler.project(PROJECT)
        return {it for hold in holds_of(leaf, "MAL-1") for it in hold.versions} if leaf else set()


@pytest.fixture
def node(tmp_path):
    store.reset(folder := tmp_path / "catalog")
    take(catalog := store.Catalog(folder), FeedRead("0" * 64))
    return Node(catalog, tmp_path)


def test_a_write_in_doubt_is_undone_if_the_feed_has_taken_it_back(node):
    def lose(ops):
        node.in_doubt += ops
        raise UnknownFate("no progress")

    node.reads("1.0.0")
    node.on_save = lose
    with pytest.raises(UnknownFate):
        node.reads("2.0.0")
    node.reads("1.0.0")
    assert not node.in_doubt and "1.0.0" in node.held()
    node.reads()
    assert node.held() == {"1.0.0"}


def test_a_delayed_write_narrows_no_hold_that_another_node_has_saved_since(node):
    newer = Advise("npm", "lib", "MAL-1", "bad", ("1.0.0", "2.0.0"))
    node.on_save = lambda ops: take(node.catalog, newer)
    node.reads("1.0.0")
    assert node.held() == {"1.0.0", "2.0.0"}
    node.reads("2.0.0")
    assert node.held() == {"2.0.0"}


def test_a_rejected_advisory_is_sent_again_after_the_next_reading(node):
    def reject(ops):
        raise Rejected("not now")

    node.on_save = reject
    node.reads("1.0.0")
    node.reads()
    assert node.held() == {"1.0.0"}


def test_a_hold_shares_no_batch_with_an_upload_that_is_refused():
    async def store(ops, contents):
        if contents:
            raise Rejected("no room")
        return Outcome(index=7)

    async def save_both():
        saver = Saver(SimpleNamespace(store=store))
        saves = saver.save(["file"], {Blob.of(b"a"): b"a"}), saver.save(["hold"])
        both = asyncio.gather(*saves, return_exceptions=True)
        lanes = asyncio.create_task(saver.run())
        await both
        lanes.cancel()
        return both.result()

    refusal, index = asyncio.run(save_both())
    assert isinstance(refusal, Rejected) and index == 7


def test_what_another_node_has_ended_by_an_older_record_is_held_again(make_site):
    site, target = make_site(feed=FEED), "pkg:pypi/lib@1.0"
    site.upstream.add_python("lib")
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "lib", ["1.0"])]
    site.becomes(target, "held")
    other = replace(site.cluster.admin_config, token=site.cluster.node_config(INTAKE).token)
    ended = write(site.cluster, Advise("pypi", "lib", "MAL-1"), config=other).version
    eventually(lambda: write(site.cluster, preview=True).version > ended)
    site.becomes(target, "held")


def test_a_record_that_could_not_be_saved_is_saved_though_its_feed_is_down(make_site):
    site, target = make_site(feed=FEED), "pkg:pypi/lib@1.0"
    site.upstream.add_python("lib")
    site.fetch(target)
    site.cluster.kill(REPLICA)
    answers = iter([as_json([advisory("MAL-1", "PyPI", "lib", ["1.0"])])])
    site.upstream.twists[FEED] = lambda _: next(answers, Said(503))
    eventually(lambda: "HTTP 503" in warnings(site.cluster, INTAKE), 180)
    site.cluster.start(REPLICA)
    site.becomes(target, "held")


@pytest.mark.parametrize("fault", ["gone", "damaged"])
def test_a_record_that_is_unread_since_a_start_keeps_its_holds(make_site, fault):
    site = make_site(feed=f"{FEED} /second.json")
    upstream, record = site.upstream, advisory("MAL-1", "PyPI", "lib", ["1.0", "2.0"])
    narrower, others = advisory("MAL-1", "PyPI", "lib", ["1.0"]), [advisory("MAL-2", "npm", "a")]
    upstream.add_python("lib", "2.0")
    upstream.advisories = [record]
    upstream.twists["/second.json"] = lambda _: as_json([narrower])
    site.becomes("pkg:pypi/lib@2.0", "held")
    if fault == "gone":
        site.cluster.stop(INTAKE)
    else:
        site.cluster.wipe(INTAKE)
        others.append(record | {"affected": "damaged"})
    upstream.advisories = others
    site.cluster.start(INTAKE)
    upstream.after(FEED, 3), upstream.after("/second.json", 3)
    assert site.state("pkg:pypi/lib@2.0") == "held"
    upstream.advisories = [narrower]
    site.becomes("pkg:pypi/lib@2.0", "allowed")


def test_an_intake_that_is_stale_after_a_restore_still_places_holds(make_site, tmp_path):
    site = make_site(feed=FEED, mirrors=1)
    cluster, names = site.cluster, ("lost", "new")
    for name in names:
        site.upstream.add_python(name)
        site.fetch(f"pkg:pypi/{name}@1.0")
    on_replica(cluster, "backup", tmp_path / "backup")
    cluster.revoke(f"sha256:{'0' * 64}")
    site.upstream.advisories = [advisory("MAL-1", "PyPI", "lost", ["1.0"])]
    site.becomes("pkg:pypi/lost@1.0", "held")
    site.upstream.after(FEED, 2)
    cluster.stop(INTAKE)
    cluster.wipe(REPLICA, "mirror-0")
    on_replica(cluster, "restore", tmp_path / "backup", "--without=mirror-0")
    cluster.start(REPLICA, "mirror-0")
    cluster.start(INTAKE, wait=False)

    def is_held(name):
        return site.fetch(f"pkg:pypi/{name}@1.0", code=None, home=tmp_path / name).returncode == 3

    eventually(lambda: is_held("lost"))
    site.upstream.advisories = [advisory("MAL-2", "PyPI", "new", ["1.0"])]
    eventually(lambda: is_held("new"))
