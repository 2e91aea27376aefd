"""Facts are used only while records tie them to the newest beat and doubt none of them."""

from hashlib import sha256

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from keelmirror.client.freshness.trusted import StoredFacts, Trusted
from keelmirror.verify.facts import Facts, SavedFacts, finding
from keelmirror.verify.leaves import Entry, own_key
from keelmirror.verify.records import Record
from tests.support.signing import CONFIG, HandClock, statement

FILES = [Entry("npm", "a", str(n), "a.tgz", sha256(bytes([n])).digest(), 1) for n in range(4)]
KEYS = [bytes([n + 1]) * 24 for n in range(4)]


def says(record):
    return statement(record.version, record.version, record=record.hash)


step = st.tuples(
    st.sampled_from(["write", "revoke", "hear", "hear forged", "prove", "restart"]),
    st.integers(0, 3),
    st.integers(0, 3),
)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(steps=st.lists(step, min_size=15, max_size=40))
def test_no_order_of_beats_gaps_and_old_proofs_keeps_a_revoked_fact(tmp_path_factory, steps):
    trusted = Trusted(CONFIG, tmp_path_factory.mktemp("home"), HandClock())
    trusted.folder.mkdir()
    facts, chain, revoked_at = StoredFacts(trusted), [Record(1, b"", b"", b"")], {}
    head = chain[0]
    for action, file, count in steps:
        if action in ("write", "revoke"):
            chain.append(chain[-1].next(b"", [FILES[file].digest] if action == "revoke" else []))
            if action == "revoke":
                revoked_at.setdefault(file, chain[-1].version)
        elif action == "restart":
            facts.save()
            facts = StoredFacts(trusted)
        else:
            upto = chain[: max(1, len(chain) - count % 2 * file)]  # a mirror that may lag
            records = upto[len(upto) - count :] if count else []
            if action == "hear forged":
                records = [replace(record, doubts=b"") for record in records]
            head = max(head, upto[-1], key=lambda record: record.version)
            facts.advance(says(head), says(upto[-1]), records)
            if action == "prove" and revoked_at.get(file, 99) > upto[-1].version:
                found = finding(KEYS[file], [FILES[file]], says(upto[-1]))
                facts.learn(says(head), [(KEYS[file], found)])
        facts.advance(says(head), says(head), [])
        for number, version in revoked_at.items():
            found = facts.get(KEYS[number])
            assert not (version <= head.version and found and facts.holds(found))


@pytest.mark.parametrize(("has_records", "kept"), [(True, [0, 2, 3]), (False, [])])
def test_another_process_facts_count_only_if_no_later_record_doubts_them(
    tmp_path, has_records, kept
):
    trusted, first = Trusted(CONFIG, tmp_path, HandClock()), Record(1, b"", b"", b"")
    trusted.folder.mkdir()
    ours, theirs = StoredFacts(trusted), StoredFacts(trusted)
    theirs.advance(says(first), says(first), [])
    pairs = zip(KEYS, FILES, strict=True)
    theirs.learn(says(first), [(key, finding(key, [it], says(first))) for key, it in pairs])
    theirs.save()
    second = first.next(b"", [FILES[1].digest])
    ours.advance(says(second), says(second), [second] * has_records)
    ours.adopt(says(second))
    assert [at for at, key in enumerate(KEYS) if ours.get(key)] == kept


def test_a_revocation_drops_only_its_own_fact():
    facts, first = Facts(SavedFacts()), Record(1, b"", b"", b"")
    facts.advance(says(first), says(first), [])
    proved = [
        (key, finding(key, [file], says(first))) for key, file in zip(KEYS, FILES, strict=True)
    ]
    facts.learn(says(first), proved)
    second = first.next(b"", [FILES[1].digest])
    facts.advance(says(second), says(second), [second])
    kept = [bool((found := facts.get(key)) and facts.holds(found)) for key in KEYS]
    assert kept == [True, False, True, True]


def test_a_fact_about_a_releases_files_says_nothing_of_its_own_leaf():
    facts, first, release = Facts(SavedFacts()), Record(1, b"", b"", b""), KEYS[0][:18]
    facts.advance(says(first), says(first), [])
    facts.learn(says(first), [(release, finding(release, FILES[:1], says(first)))])
    assert facts.get(KEYS[0]) and not facts.get(own_key(release))
