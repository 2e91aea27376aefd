"""Records installs while deletions, rights and the policy change, and nodes fail.

Each writer owns some *facts*, such as "deleted PURL" or "unreadable TOKEN", and changes them in
turn. Readers fetch and install the packages that those facts decide on.
"""

import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from itertools import count

from tests.support.installing import lock
from tests.support.packages import npm_tarball

PAY, KEEP_DELETED, LICENCE = "npm/@acme/pay-", 5, "AGPL-3.0-only"
UNDECIDED = "unknown", "stale", "unavailable"  # the errors after which a write is sent again


def tree_of(project):
    found = project.glob("node_modules/**/payload")
    return sorted(sha256(path.read_bytes()).hexdigest() for path in found)


class Recorder:
    def __init__(self, cluster, seed, max_age):
        self.cluster, self.seed, self.max_age = cluster, seed, max_age
        self.events = [{"kind": "run", "seed": seed, "max_age": max_age}]
        self.files, self.offered = {}, {}  # by package URL; lists of those, by writer
        self.ended, self.serial = threading.Event(), count()
        self.folder = "--dir", cluster.folder

    def build(self, name, version="1.0.0", **fields):
        chance = random.Random(f"{self.seed} {name} {version}")
        payload = chance.randbytes(1_200_000 if chance.random() < 0.25 else 2000)
        folder, purl = (
            self.cluster.base / "built",
            f"pkg:npm/{name}@{version}".replace("/@", "/%40"),
        )
        path = npm_tarball(folder, name, version, files={"payload": payload}, fields=fields)
        self.files[purl] = path
        digests = {"fetch": sha256(path.read_bytes()), "install": sha256(payload)}
        digests = {how: it.hexdigest() for how, it in digests.items()}
        self.events.append({"kind": "file", "purl": purl, "digests": digests})
        return purl

    def write(self, facts, *words, exact=False, may_fail=False, **notes):
        """Send a command until it is decided. With `exact`, its version holds all of it."""
        began, attempts = time.monotonic(), 0
        while attempts < 8:
            attempts += 1
            done = self.cluster.keel(*words, code=None)
            answer = done.json if "--json" in words else {"error": "unknown"}
            if done.returncode == 0 or answer.get("error") not in UNDECIDED:
                break
            self.events.append({"kind": "retry", "words": str(words), "output": done.output})
        self.events.append(
            {"kind": "write", "words": " ".join(map(str, words)), "facts": facts, "answer": answer}
            | {"began": began, "ended": time.monotonic(), "code": done.returncode, **notes}
            | {"version": answer.get("version") if exact else None, "attempts": attempts}
            | {"may_fail": may_fail, "output": done.stderr}
        )
        return done.returncode == 0

    def publish(self, purl, *words):
        facts = {f"deleted {purl}": False}
        return self.write(facts, "publish", "--json", self.files[purl], *words, exact=True)

    def stop(self, verb, purl):
        words = verb, "--json", "--yes", "--reason", "a test", purl
        self.write({f"{verb}d {purl}": True}, *words, exact=True)

    def dwell(self, chance):
        """Mostly change again at once, and sometimes wait until every client must know."""
        self.ended.wait(self.max_age + 6 if chance.random() < 0.3 else 2 * chance.random())

    # The writers. Each step changes something.

    def deleting(self, chance, name):
        purl = self.build(name)
        self.publish(purl)
        self.offered[name] = [purl]
        other = npm_tarball(self.cluster.base / "other", name)
        while True:
            yield
            sent = time.monotonic()
            self.stop("delete", purl)
            if chance.random() < 0.3:
                self.write({}, "publish", "--json", other, must_fail=True)
            yield
            undo = "delete", "--undo", "--json", "--yes", purl
            if chance.random() < 0.6:
                facts, freed = {f"deleted {purl}": False}, sent + KEEP_DELETED
                if self.write(facts, *undo, exact=True, may_fail=freed):
                    continue
            self.publish(purl)

    def revoking(self, chance):
        """Some packages are deleted first. Neither undoing that nor a publish brings them back."""
        for number in count():
            self.publish(purl := self.build(f"doomed-{number}"))
            self.offered.setdefault("doomed", []).append(purl)
            yield
            if deleted := chance.random() < 0.5:
                self.stop("delete", purl)
            self.stop("revoke", purl)
            if deleted:
                self.write({}, "delete", "--undo", "--json", "--yes", purl, may_fail=1)
            self.write({}, "publish", "--json", self.files[purl], must_fail=True)

    def pruning(self, chance):
        self.publish(tagged := self.build("nightly"), "--tag", "stable")
        self.offered["nightly"], stored = [tagged], []
        for number in count(1):
            self.publish(purl := self.build("nightly", f"1.0.{number}"))
            self.offered["nightly"].append(purl)
            stored.append(purl)
            if len(stored) > 2 and chance.random() < 0.7:
                facts, stored = {f"deleted {it}": True for it in stored[:-2]}, stored[-2:]
                words = "prune", "npm/nightly", "--keep", 2, "--yes", "--json"
                self.write(facts, *words, exact=True, pruned=True)
                yield

    def restricting(self, chance):
        def restrict(team, guest, *words):
            facts = {"unreadable team": team, "unreadable guest": guest}
            self.write(facts, "restrict", PAY, "--json", *words, *self.folder)

        for turn in count():
            restrict(True, True)
            self.publish(purl := self.build(f"@acme/pay-{turn}"))
            self.offered.setdefault("pay", []).append(purl)
            for _ in range(2):
                yield
                restrict(False, True, "--allow", "team")
                yield
                restrict(True, True, "--disallow", "team")
            if turn == 0:
                self.write({"withdrawn leaver": True}, "token", "withdraw", "leaver", *self.folder)
            yield
            restrict(False, False, "--lift")
            yield

    def governing(self, chance):
        purls = [self.build(f"copyleft-{number}", license=LICENCE) for number in range(2)]
        for purl in purls:
            self.publish(purl)
        self.offered["copyleft"], rules = purls, self.cluster.base / "policy.toml"

        def apply(denies):
            rules.write_text(f'deny-licenses = ["{LICENCE}"]' if denies else "")
            facts = {f"denied {it}": denies for it in purls}
            self.write(facts, "policy", "apply", rules, "--yes", "--json")

        def waive(purl, seconds):
            words = "waive", purl, "--for", seconds, "--reason", "a test", "--json"
            self.write({f"denied {purl}": not seconds}, *words, exact=True)

        while True:
            apply(True)
            yield
            waive(purls[0], 3600)
            yield
            waive(purls[0], 0)
            sent = time.monotonic()
            waive(purls[1], 6)
            time.sleep(6 + 2)  # it ends within a second, once there is a leader, as a write shows
            self.publish(self.build(f"tick-{next(self.serial)}"))
            self.events.append(
                {"kind": "write", "words": "expiry", "facts": {f"denied {purls[1]}": True}}
                | {"began": sent + 6, "ended": time.monotonic() + 1, "code": 0}
            )
            self.ended.wait(self.max_age + 6)
            apply(False)
            yield

    # The readers

    def read(self, chance, how, token, home):
        """Without a home, each is on a fresh machine. A used one installs over its last tree."""
        families = chance.sample(sorted(self.offered), min(len(self.offered), chance.randint(1, 2)))
        purls = [chance.choice(self.offered[it][-5:]) for it in families]
        machine = self.cluster.base / (home or f"fresh-{next(self.serial)}")
        project, out = machine / "project", machine / "out"
        lock(project, *(self.files[it] for it in purls))
        shutil.rmtree(out, ignore_errors=True)
        words = ["install", *["--no-agent"][bool(home) :]] if how == "install" else ["fetch"]
        words += [*purls, "--to", out] if how == "fetch" else []
        config, before = self.cluster.base / f"{token}.toml", tree_of(project)
        began = time.monotonic()
        name = home or "fresh"  # which has no agent to stop, and so needs no port of its own
        options = {"home": f"{name}/home", "config": config, "cwd": project, "code": None}
        done = self.cluster.keel(*words, "--json", env={"KEEL_HOME": f"{machine}/home"}, **options)
        ended = time.monotonic()
        fetched = sorted(sha256(it.read_bytes()).hexdigest() for it in out.glob("*"))
        self.events.append(
            {"kind": "read", "how": how, "token": token, "home": home, "purls": purls}
            | {"began": began, "ended": ended, "code": done.returncode, "answer": done.json}
            | {"before": before, "after": tree_of(project) if how == "install" else fetched}
        )
        if not home:
            shutil.rmtree(machine)

    def reading(self, name, how, token, home):
        chance = random.Random(f"{self.seed} {name}")
        while not self.ended.wait(0.1):
            if self.offered:
                self.read(chance, how, token or chance.choice(["team", "guest", "payer"]), home)

    def writing(self, name, writer, *arguments):
        chance = random.Random(f"{self.seed} {name}")
        for _ in writer(chance, *arguments):
            self.dwell(chance)
            if self.ended.is_set():
                return

    # The faults

    def fault(self, chance, action):
        """A replica and a mirror fail together. An outage pauses every replica."""
        cluster = self.cluster
        replicas, leader = cluster.names("authority"), cluster.leader()
        replica = leader if chance.random() < 0.7 else chance.choice(replicas)
        names = (
            replicas if action == "outage" else [replica, chance.choice(cluster.names("mirror"))]
        )
        began = time.monotonic()
        getattr(cluster, "pause" if action == "outage" else action)(*names)
        time.sleep(self.max_age + 5 if action == "outage" else chance.uniform(3, 14))
        if action in ("kill", "wipe"):
            cluster.start(*names, wait=False)
        else:
            cluster.resume(*names)
        cluster.wait()
        self.events.append(
            {"kind": "fault", "action": action, "names": names}
            | {"began": began, "ended": time.monotonic()}
        )
        time.sleep(chance.uniform(2, 6))

    def play(self, rounds):
        cluster, chance = self.cluster, random.Random(self.seed)
        cluster.keel("admin", "keep-deleted", KEEP_DELETED, *self.folder)
        for token in ("team", "guest", "payer", "leaver"):
            rights = ["--read", PAY] if token in ("payer", "leaver") else []
            out = "--out", cluster.base / f"{token}.toml"
            cluster.keel("token", "issue", token, *rights, *out, *self.folder)
        writers = [(self.deleting, "build-a"), (self.deleting, "build-b"), (self.revoking,)]
        writers += [(self.pruning,), (self.restricting,), (self.governing,)]
        readers = [("install", it, it) for it in ("team", "guest", "payer", "leaver")]
        readers += [("fetch", "team", "fetcher"), ("fetch", None, None), ("install", None, None)]
        actions = [*chance.sample(["kill", "pause", "wipe"] * rounds, 3 * rounds)]
        actions.insert(chance.randrange(2, len(actions)), "outage")
        with ThreadPoolExecutor(len(writers) + len(readers)) as pool:
            lanes = [pool.submit(self.writing, n, *it) for n, it in enumerate(writers)]
            lanes += [pool.submit(self.reading, f"r{n}", *it) for n, it in enumerate(readers)]
            try:
                time.sleep(8)
                for action in actions:
                    self.fault(chance, action)
            finally:
                self.ended.set()
        for lane in lanes:
            lane.result()
        self.audit(chance)

    def audit(self, chance):
        """With empty mirrors, every file comes from the replicas or is refused for a reason."""
        mirrors = self.cluster.names("mirror")
        self.cluster.wipe(*mirrors)
        self.cluster.start(*mirrors)
        for purl in [it for family in self.offered.values() for it in family]:
            self.offered = {"audit": [purl]}
            self.read(chance, "fetch", "payer", "auditor")
