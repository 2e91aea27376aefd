"""A cluster that the released keel has made, and the steps of upgrading it."""

import copy
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from hashlib import sha256
from itertools import count
from pathlib import Path
from typing import NamedTuple

from keelmirror.authority.rules.migration import PROGRESS
from keelmirror.catalog.store import Catalog
from keelmirror.verify.leaves import FORMAT, PREVIOUS_FORMAT
from tests.support.cluster import eventually, running_cluster
from tests.support.upstream import running_upstream

WITHOUT_MIRRORS = "--without=mirror-0", "--without=mirror-1"
_serial = count()


class Answer(NamedTuple):
    state: str
    reason: str
    files: dict  # the digests of what arrived, by name


class Upgrading:
    """`old` and `new` are the same cluster, with the released `keel` and with this checkout's."""

    def __init__(self, cluster, program, upstream):
        self.new, self.old, self.upstream = cluster, copy.copy(cluster), upstream
        self.old.program = program
        self.dist = cluster.base / "dist"

    def start_old(self):
        self.old.up()
        for node in json.loads((self.new.folder / "cluster.json").read_text())["nodes"]:
            running = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")
            assert running[0] == node["command"][0] == self.old.program[0]

    def upgrade(self):
        """All at once, as on one machine."""
        self.old.down()
        self.new.up()
        self.wait_migrated()

    def upgrade_to(self, program):
        """All at once to the previous release, which is `old` from now on."""
        self.old.down()
        self.old.program = program
        self.start_old()
        self.wait_migrated()

    def finish(self, *words, **options):
        return self.new.keel("admin", "finish-upgrade", "--dir", self.new.folder, *words, **options)

    def finish_anyway(self):
        self.finish("--yes", "--timeout=120")
        for name in set(self.new.names()) - set(self.new.names("signer")):
            eventually(lambda name=name: self.format(name) == FORMAT, 120)

    def format(self, name):
        with self.catalog(name) as catalog:
            return catalog.view().format

    def wait_migrated(self):
        for name in set(self.new.names()) - set(self.new.names("signer")):  # which has no catalog
            eventually(lambda name=name: self.stage(name) == b"", 120, f"{name} is migrated")

    @contextmanager
    def catalog(self, name):
        with closing(Catalog(self.new.data(name) / "catalog")) as catalog:
            yield catalog

    def stage(self, name):
        with self.catalog(name) as catalog:
            return stage_of(catalog.view())

    def tell(self, advisories):
        """Return once the feed has been acted on, and the mirrors have the result."""
        self.upstream.advisories = list(advisories)
        self.upstream.after("/feed.json", 2)
        self.settle()

    def settle(self):
        eventually(lambda: len({it.get("version") for it in self.old.status()["nodes"]}) == 1)


def stage_of(view):
    """The pass that the migration is in: None before it, and empty after it."""
    return None if view.format < PREVIOUS_FORMAT else (view.setting(*PROGRESS) or b"")[:1]


@contextmanager
def old_cluster(folders, program, *, intake=False, **options):
    with ExitStack() as stack:
        upstream = None
        if intake:
            upstream = stack.enter_context(running_upstream(folders.mktemp("upstream")))
            options |= upstream.options | {"refresh": 1, "feed": f"{upstream.url}/feed.json"}
        made = running_cluster(folders.mktemp("keel"), start=False, **options)
        site = Upgrading(stack.enter_context(made), program, upstream)
        site.start_old()
        yield site


def answer(cluster, target, *words, home=None, **options):
    """What `keel fetch` says, by default on a fresh machine."""
    out = cluster.base / f"fetched-{next(_serial)}"
    words = "fetch", "--json", "--to", out, target, *words
    said = cluster.keel(*words, home=home or f"{out.name}-home", code=None, **options).json
    files = {path.name: sha256(path.read_bytes()).hexdigest() for path in out.glob("*")}
    return Answer(said.get("error", "allowed"), said.get("reason", said.get("message", "")), files)


def answers(cluster, targets, **options):
    with ThreadPoolExecutor(4) as pool:
        found = pool.map(lambda target: answer(cluster, target, **options), targets)
        return dict(zip(targets, found, strict=True))


def assert_states(cluster, expected, **options):
    found = answers(cluster, list(expected), **options)
    wrong = [f"{it}: {found[it][:2]}" for it in expected if found[it].state != expected[it]]
    assert not wrong, "\n".join(wrong)


def digest_of(path):
    return f"sha256:{sha256(path.read_bytes()).hexdigest()}"


def events(cluster, *words):
    return cluster.keel("log", "--json", "--limit", "0", *words).json["events"]


def on_replica(cluster, *words, **options):
    return cluster.keel(*words, "--config", cluster.deployment.node_file("authority-0"), **options)
