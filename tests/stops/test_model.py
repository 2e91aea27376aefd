"""Seeded histories of every kind of write, judged by the reference model after each step."""

import asyncio
from itertools import product
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from keelmirror.authority.rules import marking
from keelmirror.authority.rules.steps import Objection
from keelmirror.client.client import Client
from keelmirror.client.writer import Writer
from keelmirror.ecosystems.targets import Target
from keelmirror.trust.tokens import TOKEN_SETTINGS, new_token, token_id
from keelmirror.verify.leaves import EVERYTHING, State
from keelmirror.wire.writes import Advise, Publish, Set, Stop, Take
from tests.stops.model import ALL, Model
from tests.support.authority import upload, write
from tests.support.plans import ADMIN, Offline

VERSIONS, CONTENTS = "123", "pqrstu"
STATES = {State.REVOKED: "revoked", State.HELD: "held"}


class History:
    """`save` takes an op and the bytes that it names, and gives the catalog's version or None."""

    def __init__(self, seed, save):
        self.random, self.model, self.save, self.steps = Random(seed), Model(), save, []
        self.seed, self.version, self.last = seed, 1, None
        self.projects = [f"p{seed}-{it}" for it in "abc"]
        self.releases = list(product(self.projects, VERSIONS))
        self.digests = [self.item(self.releases[0], it).entry.digest for it in CONTENTS]
        self.questions = list(product(self.releases, [None, *self.digests]))

    def item(self, release, content):
        return upload(*release, seed=f"{self.seed}{content}")

    def step(self):
        random, model = self.random, self.model
        project, release = random.choice(self.projects), random.choice(self.releases)
        kinds = {"publish": 3, "take": 4, "advise": 4, "stop": 7}
        (kind,) = random.choices(list(kinds), list(kinds.values()))
        earlier, self.last = self.last, None
        item = self.item(release, random.choice(CONTENTS))
        if kind == "publish":
            op = Publish(item.entry, claim=random.random() < 0.3)
            assert self.send(op, item) == model.publish(release, item.entry.digest, op.claim), op
        elif kind == "take" and model.files.get(release, item.entry.digest) == item.entry.digest:
            admitted = random.random() < 0.4
            listed = replace(item.entry, state=State.SEEN, inspected=True)
            self.send(Take(item.entry if admitted else listed), item)
            model.take(release, item.entry.digest, admitted)
        elif kind == "advise":
            advisory, names = (
                random.choice("MN"),
                random.sample([*VERSIONS, ALL], random.randrange(3)),
            )
            versions = tuple(it for it in names if it != ALL)
            self.send(
                Advise("pypi", project, advisory, "", versions, (EVERYTHING,) * (ALL in names))
            )
            model.advise(project, advisory, names)
        elif kind == "stop":
            self.stop(project, release)
        if earlier and random.random() < 0.5:  # its answer was lost, and another write came between
            self.send(earlier)

    def stop(self, project, release):
        model, listed = self.model, self.model.files.get(release)
        action = self.random.choice(["hold", "release", "overrule"] * 3 + ["revoke"])
        choices = [release] * bool(listed or action in ("hold", "revoke") or release in model.held)
        choices += [project] * (action != "revoke")
        if listed and (
            action in ("hold", "revoke") or (action == "release" and listed in model.held)
        ):
            choices.append(listed)
        target = self.random.choice(choices)
        if action == "overrule" and target == release and not listed:
            return
        named = (
            Target(digest=target)
            if target == listed
            else Target("pypi", *([project] if target == project else release))
        )
        op = Stop(action.replace("overrule", "release"), str(named), "why", even_unknown=True)
        op = replace(op, overrule=action == "overrule", seen=self.version)
        self.send(op)
        getattr(model, action)(target)
        self.last = op if action != "overrule" else None

    def send(self, op, item=None):
        self.steps.append(op)
        version = self.save(op, {item.entry.blob: item.content} if item else {})
        self.version = version or self.version
        return version is not None

    def check(self, lookup):
        targets = [Target("pypi", *release, digest=digest) for release, digest in self.questions]
        for question, target, leaves in zip(self.questions, targets, lookup(targets), strict=True):
            found = STATES.get(target.verdict(leaves).state, "free")
            assert found == self.model.state(*question), "\n".join(
                map(str, [*self.steps, question])
            )


@pytest.mark.parametrize("files_in_a_version", [1, 2000])
@pytest.mark.parametrize("seed", range(0, 60, 20))
def test_the_authoritys_rules_are_the_models(tmp_path, monkeypatch, seed, files_in_a_version):
    monkeypatch.setattr(marking, "ENTRY_FILES", files_in_a_version)
    offline = Offline(tmp_path)

    def save(op, contents):
        try:
            offline.write(op)
        except Objection:
            return None
        return offline.version

    def lookup(targets):
        view = offline.catalog.view()
        for target in targets:
            keys = target.prefix, *target.wider_keys
            yield [leaf for key in keys for _, leaf in view.leaves(key)]

    for each in range(seed, seed + 20):
        history = History(each + files_in_a_version * 1000, save)
        for _ in range(40):
            history.step()
            history.check(lookup)


def test_a_cluster_follows_the_model_while_its_leaders_die(make_cluster, tmp_path):
    cluster, token = make_cluster(authorities=3, mirrors=2), new_token()
    write(cluster, Set(TOKEN_SETTINGS, token_id(token), msgspec.json.encode(ADMIN)))
    with asyncio.Runner() as runner:

        async def connect():
            writer = Writer(replace(cluster.admin_config, token=token), 120)
            return writer, await Client(cluster.client_config, tmp_path, timeout=120).__aenter__()

        async def save(op, contents):
            saving = writer.store([op], contents) if contents else writer.write([op], partial=True)
            outcome = await saving
            latest = await writer.write([], preview=True)
            while (await client.refresh(current=True)).version < latest.version:
                await asyncio.sleep(0.01)
            return None if outcome.problems else latest.version

        writer, client = runner.run(connect())
        for seed in range(3):
            history = History(seed, lambda *arguments: runner.run(save(*arguments)))
            for number in range(40):
                if number == 20:
                    cluster.kill(leader := cluster.leader())
                    cluster.start(leader)
                history.step()
                history.check(lambda targets: runner.run(client.lookup(targets)))
        runner.run(writer.close())
        runner.run(client.__aexit__())
