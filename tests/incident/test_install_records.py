"""A mirror's install records, against a plain model, and at their limits."""

import random
import sqlite3
from hashlib import sha256

import pytest

from keelmirror.disk import locked
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import BadAnswer
from keelmirror.incident.stop_times import times_in
from keelmirror.mirror.installs.database import TRIMMED, InstallDatabase, Moment
from keelmirror.mirror.installs.search import Criterion, Question, search
from keelmirror.wire import installs
from keelmirror.wire.calls import HttpError
from keelmirror.wire.http import Caller
from keelmirror.wire.incidents import Event
from keelmirror.wire.installs import FOR_GOOD, InstallRecord, Report, Reports, pack, unpack
from tests.support.installing import installed, lock
from tests.support.packages import npm_tarball
from tests.support.reports import answer, await_places, install

NOW = Moment(1_000_000, 5)


def record(machine, packages, began=0, folder="/app"):
    return InstallRecord(Report(machine, folder, "", began, False, "npm", packages), "::1", "ci")


def digest(name, version, file):
    return sha256(f"{name} {version} {file}".encode()).digest()[:8] if file else b""


@pytest.mark.parametrize("seed", range(20))
def test_a_search_finds_what_a_plain_model_does(tmp_path, seed):
    draw, database = random.Random(seed), InstallDatabase(tmp_path, 1 << 30)
    names = [f"npm/{it}" for it in ("a", "aa", "a-a", "@a/a", "b", "c", "d", "e", "f", "g")]

    def package():
        return draw.choice(names), draw.choice(["1.0.0", "1.0.1", "11.0.0"]), draw.randrange(3)

    lists = [[package() for _ in range(draw.randrange(6))] for _ in range(15)]
    done = [(str(draw.randrange(12)), draw.choice(lists), began) for began in range(1, 60)]
    draw.shuffle(done)
    for machine, packages, began in done:
        packed = pack((f"{it[0]} {it[1]}", digest(*it)) for it in packages)
        database.add(NOW, [record(machine, packed, began)])
    wanted = [(*package(), draw.choice("pvf")) for _ in range(draw.choice([1, 2, 9]))]
    criteria = [
        Criterion(
            0,
            FOR_GOOD,
            [(name, None if kind == "p" else version)],
            [digest(name, version, file or 1)],
            kind == "f",
        )
        for name, version, file, kind in wanted
    ]

    def is_wanted(own_name, own_version, own_file):
        return any(
            own_name == name
            and (kind == "p" or own_version == version)
            and (kind != "f" or own_file in (0, file or 1))
            for name, version, file, kind in wanted
        )

    since, expected = draw.randrange(30), {}
    for machine, packages, began in done:
        if began >= since and (hits := {it[:2] for it in packages if is_wanted(*it)}):
            first, last, known = expected.get(machine, (began, began, set()))
            expected[machine] = min(first, began), max(last, began), known | hits
    found, _ = search(database.path, Question(criteria, since, False, []))
    targets = [parse_target(name) for name, _ in found.found]
    pairs = [(f"npm/{it.project}", it.version) for it in targets]
    got = {it.machine: (it.first, it.last, {pairs[at] for at in it.found}) for it in found.matches}
    assert got == expected


@pytest.mark.parametrize("seed", range(5))
def test_a_garbled_list_is_read_or_refused_and_never_taken_as_empty(tmp_path, seed):
    draw, sound = random.Random(seed), pack([("npm/a 1.0.0", b"x" * 32), ("npm/b\n 1", b"")])
    cuts = [sound[:at] for at in range(len(sound))]
    for packed in cuts:
        with pytest.raises(BadAnswer):
            unpack(packed)
    noise = [draw.randbytes(draw.randrange(40)) for _ in range(200)]
    database = InstallDatabase(tmp_path, 1 << 30)
    database.add(NOW, [record(str(at), it) for at, it in enumerate(cuts + noise)])
    criterion = Criterion(0, FOR_GOOD, [("npm/z", None)], [], False)
    found, _ = search(database.path, Question([criterion], 0, False, []))
    assert [it.found for it in found.matches] == [[]] * len(cuts + noise)


def test_the_oldest_records_give_way_and_leave_a_gap(tmp_path):
    draw, database = random.Random(1), InstallDatabase(tmp_path, 1 << 20)
    for at in range(1, 1000):
        packages = [("npm/a 1.0.0", b""), *(("npm/b 1", draw.randbytes(8)) for _ in range(400))]
        database.add(NOW, [record(f"{at}", pack(packages), at * 1000)])
        while database.trim(NOW):
            pass
    criterion = Criterion(0, FOR_GOOD, [("npm/a", None)], [], False)
    found, gaps = search(database.path, Question([criterion], 0, False, []))
    kept = sorted(int(it.machine) for it in found.matches)
    assert kept == [*range(kept[0], 1000)] and 100 < len(kept) < 400
    assert [it.end for it in gaps if it.why == TRIMMED] == [kept[0]]
    assert database.path.stat().st_size < 1.2 * (1 << 20)


def test_a_damaged_database_is_set_aside_and_its_successor_says_when_it_begins(tmp_path):
    (tmp_path / "records-1.db").write_bytes(b"garbage" * 1000)
    database = InstallDatabase(tmp_path, 1 << 20)
    with pytest.raises(sqlite3.DatabaseError):
        database.add(NOW, [])
    database.add(Moment(2_000_000, 9), [])
    _, (gap,) = search(database.path, Question([], 0, False, []))
    assert (gap.start, gap.end, gap.version) == (0, 2_000_000, 9)


async def test_behind_a_stalled_disk_reports_are_dropped_and_installs_go_on(make_cluster, tmp_path):
    cluster, target = make_cluster(mirrors=1, workers=1), "pkg:npm/worm@1.0.0"
    cluster.publish(bad := npm_tarball(tmp_path, "worm", "1.0.0"))
    large = record("crowd", pack(("npm/b 1", random.randbytes(8)) for _ in range(50_000))).report
    caller = Caller(cluster.token)
    with locked(cluster.data("mirror-0") / "installs" / "lock"):
        with pytest.raises(HttpError, match="503"):
            for _ in range(100):
                await caller.read(
                    cluster.url("mirror-0"), installs.REPORT, Reports([large]), patience=60
                )
        install(cluster, project := lock(tmp_path / "app", bad), "pc", "--no-agent")
        assert installed(project) == {"worm": "1.0.0"}
        assert any("not written yet" in it for it in answer(cluster, target)["gaps"])
    await caller.close()
    cluster.keel("run", "--", "true", home=tmp_path / "home")
    await_places(cluster, {("pc", "app")}, target)
    (gap,) = answer(cluster, target)["gaps"]
    assert "it dropped reports" in gap


def test_a_stop_lasts_from_its_first_hold_to_its_release_and_a_revocation_for_good():
    version, file = "pkg:npm/a@1.0.0", "pkg:npm/a@1.0.0?file_name=a-1.0.0.tgz"
    actions = "hold", "hold", "release", "revoke", "release"
    events = [
        Event(at, 10 * at, "", it, "", 2, ["pkg:npm/a", file]) for at, it in enumerate(actions)
    ]
    times = times_in(events[::-1], [parse_target(version)])
    assert [(str(it.target), *it[1:]) for it in times] == [
        (file, 0, 0, 20_000),
        (file, 3, 30_000, FOR_GOOD),
    ]
