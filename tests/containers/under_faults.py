"""Real clients push, pull, run and revoke images while nodes fail, and the record is then judged.

python -m tests.containers.under_faults [SEED [SECONDS]] exits 1 if a promise was broken. One node
is down at a time, so nothing excuses a failed pull or start of an allowed image.
"""

import math
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.support.agent import RunningAgent
from tests.support.cluster import running_cluster
from tests.support.containers import container_host, runnable_image
from tests.support.tools import CRANE, SKOPEO

MAX_AGE = 30


@dataclass
class Pushed:
    tag: str
    text: str
    digest: str
    layer: str
    revoking: float = math.inf
    revoked: float = math.inf


class Trial:
    def __init__(self, cluster, host, seed):
        self.cluster, self.host, self.rng = cluster, host, random.Random(seed)
        self.pushing, self.pulling = (
            f"127.0.0.1:{RunningAgent(cluster, it).port}/acme/app" for it in ("builder", "node")
        )
        path = {"PATH": host.env["PATH"]}
        cluster.keel("setup", "--containers", host.settings, home="node", env=path)
        host.start_containerd()
        self.images, self.record, self.counts = [], [], Counter()
        self.stored = set()

    def push(self):
        layout = self.host.folder / (tag := self.rng.randbytes(4).hex())
        text = self.rng.randbytes(self.rng.choice([10, 1_500_000])).hex()
        image = Pushed(tag, text, *runnable_image(layout, text))
        options = "--insecure-policy", "--preserve-digests", "--dest-tls-verify=false"
        login = "--dest-creds", f"any:{self.cluster.admin_config.token}"
        places = f"oci:{layout}", f"docker://{self.pushing}:{tag}"
        if self._count("push", self.host.run(SKOPEO, "copy", *options, *login, *places, code=None)):
            self.images.append(image)
        time.sleep(8)

    def revoke(self):
        time.sleep(20)
        if allowed := [it for it in self.images if it.revoked == math.inf]:
            image = self.rng.choice(allowed)
            target = self.rng.choice([f"pkg:oci/acme/app@{image.tag}", image.digest, image.layer])
            image.revoking = min(image.revoking, time.monotonic())
            done = self.cluster.keel("revoke", "--yes", "--reason", "a trial", target, code=None)
            if self._count("revoke", done):
                image.revoked = time.monotonic()

    def _count(self, what, done):
        self.counts[what, "failed" if done.returncode else "done"] += 1
        if done.returncode and what in ("push", "revoke"):
            print(f"a {what} failed: {done.stderr[-300:]}")
        return not done.returncode

    def _note(self, what, image, program, *words, expected=None):
        began, done = time.monotonic(), program(*words, code=None)
        is_right = expected in (None, done.stdout)
        self.record.append((what, image, began, time.monotonic(), done, is_right))
        return self._count(what, done)

    def use(self, runtime):
        if not self.images:
            return time.sleep(1)
        image, host = self.rng.choice(self.images), self.host
        name = f"{self.pulling}:{image.tag}"
        program, pull, start = host.podman, ("pull", "--retry=0"), ("--pull=never", name)
        if runtime == "ctr":
            program, pull = host.ctr, ("images", "pull", "--hosts-dir", host.settings / "certs.d")
            start = "--runc-binary", host.settings / "keel-runc", name, self.rng.randbytes(4).hex()
        if self._note(f"{runtime} pull", image, program, *pull, name):
            self.stored.add((runtime, name))
        if (runtime, name) in self.stored:
            self._note(f"{runtime} run", image, program, "run", "--rm", *start, expected=image.text)
        return None

    def fault(self):
        cluster, kind = self.cluster, self.rng.choice(["kill", "pause", "wipe"])
        node = self.rng.choice([*cluster.names(), *[cluster.leader()] * 2])
        self.counts[kind, node.partition("-")[0]] += 1
        (cluster.pause if kind == "pause" else cluster.kill)(node)
        if kind == "wipe":
            cluster.wipe(node)
        time.sleep(self.rng.uniform(2, 12))
        (cluster.resume if kind == "pause" else cluster.start)(node)
        time.sleep(3)

    def read_back(self):
        """On a fresh machine, every byte of every push that was confirmed."""
        name = f"127.0.0.1:{RunningAgent(self.cluster, 'fresh').port}/acme/app"
        for image in self.images:
            words = "pull", "--format=oci", f"{name}:{image.tag}", self.host.folder / "read"
            self._note("read back", image, self.host.run, CRANE, *words)

    def flags(self):
        for what, image, began, ended, done, is_right in self.record:
            if done.returncode and ended < image.revoking:
                yield f"{what} of the allowed {image.tag} failed: {done.stderr[-400:]}"
            elif not done.returncode and began > image.revoked + MAX_AGE:
                yield f"{what} of {image.tag} worked {began - image.revoked:.0f} s after its stop"
            elif not done.returncode and not is_right:
                own = "a part of its own" if done.stdout in image.text else "another"
                sizes = f"{len(done.stdout):,} of {len(image.text):,} characters"
                yield f"{what} of {image.tag} printed {own} text, {sizes}: {done.stderr[-200:]}"


def main(seed=1, seconds=240):
    options = {"authorities": 3, "mirrors": 3, "workers": 1, "max_age": MAX_AGE}
    with (
        TemporaryDirectory(dir="/dev/shm") as folder,
        running_cluster(Path(folder), **options) as cluster,
        container_host(Path(folder)) as host,
    ):
        trial, end = Trial(cluster, host, seed), time.monotonic() + seconds

        def repeat(work):
            while time.monotonic() < end:
                work()

        users = lambda: trial.use("podman"), lambda: trial.use("ctr")
        with ThreadPoolExecutor(5) as pool:
            list(pool.map(repeat, (trial.push, trial.revoke, trial.fault, *users)))
        trial.read_back()
    after = [(at - it.revoked, done) for _, it, at, _, done, _ in trial.record if at > it.revoked]
    passed = sorted(round(lag, 1) for lag, done in after if not done.returncode)
    print(*(f"{' '.join(key)}: {it}" for key, it in sorted(trial.counts.items())), sep="\n")
    print(f"{len(after)} began after a stop. Seconds after it, of those that passed: {passed}")
    print(*(flags := list(trial.flags())), f"{len(flags)} flags", sep="\n")
    return bool(flags or not after)


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
