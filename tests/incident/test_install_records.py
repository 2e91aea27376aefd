"""A mirror's install records, against a plain model of them."""

import random
import zlib

import pytest

from keelmirror.errors import BadAnswer
from keelmirror.mirror.installs.database import FAILURES, InstallDatabase
from keelmirror.mirror.installs.search import Wanted, release_of, search
from keelmirror.trust.restrictions import ReadAccess
from keelmirror.wire.installs import MAX_LIST, InstallRecord, encode_list, list_name, unpack_lists


def database(folder, budget=1 << 30, began=5):
    return InstallDatabase(folder, budget, lambda: (began, 1))


def add(db, machine, packages, when=10, *, own=True, with_list=True):
    name = list_name(encoded := encode_list(packages))
    record = InstallRecord(name, machine, "/app", "ci", "::1", f"job {when}", when, when)
    return db.add([record], unpack_lists([zlib.compress(encoded)] * with_list), own=own)


def machines(db, since=0, **wanted):
    found = search(db.path, Wanted(since, **wanted))
    return {it.machine for it in found.matches if it.found}


def test_searches_agree_with_a_model_and_so_do_copies(tmp_path):
    draw, db, copy = random.Random(1), database(tmp_path / "a"), database(tmp_path / "b")
    known = [(f'npm/é"{at % 20}', f"1.0.{at // 20}", f"{at:016x}") for at in range(300)]
    lists = [draw.sample(known, draw.randint(1, 30)) for _ in range(25)]
    model = [(f"m{draw.randrange(30)}", draw.choice(lists), draw.randrange(99)) for _ in range(200)]
    for install in model:
        if add(db, *install, with_list=False):
            assert not add(db, *install)
    records, serial = db.uncopied()
    packed = [zlib.compress(db.encoded_list(it)) for it in copy.add(records, {}, own=False)]
    assert not copy.add(records, unpack_lists(packed), own=False)
    db.mark_copied(serial)
    db.add(records, {}, own=False)
    assert db.uncopied()[0] == copy.uncopied()[0] == []
    for _ in range(40):
        some, since = draw.sample(known, draw.choice([1, 12])), draw.randrange(99)
        expected = {name for name, has, when in model if when >= since and {*has} & {*some}}
        assert machines(db, since, digests={it[2] for it in some}) == expected
        assert machines(copy, since, releases={release_of(*it[:2]) for it in some}) == expected


def test_a_file_matches_its_own_digest_and_installs_whose_file_is_not_known(tmp_path):
    db = database(tmp_path)
    for machine, digest in (("that", "aa"), ("another", "bb"), ("not known", "")):
        add(db, machine, [("pypi/demo", "1.0", digest), ("pypi/demo", "no version", "")])
    release = {release_of("pypi/demo", "1.0.0")}
    assert machines(db, digests={"aa"}, releases_of_digests=release) == {"that", "not known"}
    assert len(machines(db, releases=release)) == 3


def test_a_digest_does_not_give_a_restricted_name_away(tmp_path):
    add(db := database(tmp_path), "payments", [("npm/@acme/pay-api", "1.0.0", "aa")])
    closed = ReadAccess(("npm/@acme/pay-",))
    found = search(db.path, Wanted(0, closed, digests={"aa"}))
    assert (found.matches, found.found) == ([], [])
    assert machines(db, access=closed._replace(granted=("npm/@acme/pay-a",)), digests={"aa"})


def test_an_install_whose_list_never_came_is_in_every_answer(tmp_path):
    db = database(tmp_path)
    assert add(db, "gone", [("npm/a", "1.0.0", "")], with_list=False)
    found = search(db.path, Wanted(0, projects={"npm/b"}))
    assert [(it.machine, it.found) for it in found.matches] == [("gone", [])]


def test_the_oldest_go_first_and_the_answer_says_up_to_when(tmp_path):
    db = database(tmp_path, budget=100_000)
    for when in range(1, 800):
        add(db, f"{when:0100}", [("npm/a", "1.0.0", ""), ("npm/b", f"1.0.{when}", "")], when)
    while db.trim():
        pass
    found = search(db.path, Wanted(0, projects={"npm/a"}))
    assert 0 < found.trimmed < 799
    assert sorted(it.last for it in found.matches) == [*range(found.trimmed + 1, 800)]


def test_damaged_records_start_anew_with_a_later_beginning(tmp_path):
    db = database(tmp_path, began=77)
    db.path.write_bytes(b"damage" * 5000)
    with pytest.raises(FAILURES):
        add(db, "told to try again", [("npm/a", "1.0.0", "")])
    add(db, "later", [("npm/a", "1.0.0", "")])
    assert machines(db, projects={"npm/a"}) == {"later"}
    assert search(db.path, Wanted(0)).began == 77


def test_a_list_that_is_malformed_or_too_large_is_refused():
    texts = b"[[1]]", b'[["a","b"', b'[["\xff","",""]]', b"[%b]" % (b" " * MAX_LIST)
    for compressed in (b"no zlib", *map(zlib.compress, texts)):
        with pytest.raises(BadAnswer):
            unpack_lists([compressed])
