"""Names that share a key are published, stopped and proved apart."""

import tempfile
from contextlib import contextmanager, suppress
from hashlib import sha256
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from keelmirror import native
from keelmirror.authority.rules import overlay, steps
from keelmirror.authority.rules.steps import Objection
from keelmirror.ecosystems import targets as naming
from keelmirror.ecosystems.targets import Target
from keelmirror.verify import leaves
from keelmirror.verify.records import DOUBT_BYTES
from keelmirror.wire.writes import Advise, Notice, Stop, Take
from tests.support.authority import upload
from tests.support.packages import npm_tarball
from tests.support.plans import Offline, add

# Their hashes start with the same six bytes, so they collide as versions and as file names.
TWINS = "1.0.2933712", "1.0.10076153"
NAMES, VERSIONS, FILES = "abc", "123", "xyz"


@contextmanager
def one_bit_keys():
    """Nearly all names collide, also with the keys of their versions and projects."""

    def weak(text, length):
        return bytes(length - 1) + bytes([sha256(text.encode()).digest()[0] & 1])

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(leaves, "_hash", weak)
        for module in (leaves, naming, steps, overlay):  # its C twin has a hash of its own
            patch.setattr(module, "file_key", native.PLAIN["file_key"])
        leaves.project_prefix.cache_clear()
        try:
            yield
        finally:
            leaves.project_prefix.cache_clear()


def verdicts_after(ops):
    with tempfile.TemporaryDirectory() as folder:
        offline = Offline(Path(folder))
        for op in ops:
            with suppress(Objection):
                offline.write(op)
        targets = [Target("pypi", n, v, f) for n in NAMES for v in VERSIONS for f in FILES]
        targets += [wider for it in targets for wider in (it.release, it.whole)]
        found = {it: offline.verdict(it) for it in targets}
        offline.catalog.close()
    return {it: (verdict.state, set(verdict.files)) for it, verdict in found.items()}


_name, _version, _file = map(st.sampled_from, (NAMES, VERSIONS, FILES))
_published = st.builds(
    lambda n, v, f: add(n, v, filename=f, seed=n + v + f), st.sampled_from("ab"), _version, _file
)
_taken = st.builds(lambda v, f: Take(upload("c", v, filename=f, seed=v + f).entry), _version, _file)
_targets = st.one_of(
    st.builds(Target, st.just("pypi"), _name),
    st.builds(Target, st.just("pypi"), _name, _version),
    st.builds(Target, st.just("pypi"), _name, _version, _file),
).map(str)
_ops = st.one_of(
    _published,
    _published,
    _taken,
    st.builds(Stop, st.sampled_from(["revoke", "hold", "release"]), _targets, st.just("why")),
    st.builds(Notice, st.just("pypi"), _name, _version, st.just("old")),
    st.builds(lambda n, v: Advise("pypi", n, "MAL-1", "bad", (v,)), _name, _version),
)


@settings(derandomize=True, max_examples=100, deadline=None, database=None)
@given(st.lists(_ops, min_size=15, max_size=40))
def test_no_verdict_depends_on_which_names_collide(ops):
    apart = verdicts_after(ops)
    with one_bit_keys():
        assert verdicts_after(ops) == apart


def test_two_versions_with_one_key_are_installed_stopped_and_logged_apart(cluster, tmp_path):
    first, second = (f"pkg:npm/twins@{version}" for version in TWINS)
    assert len({Target("npm", "twins", version).prefix for version in TWINS}) == 1

    def fetch(target, code=0):
        words = "fetch", target, "--to", tmp_path / "out", "--json"
        return cluster.keel(*words, code=code).json

    cluster.publish(npm_tarball(tmp_path, "twins", TWINS[0]))
    fetch(first), fetch(second, 5)
    cluster.publish(npm_tarball(tmp_path, "twins", TWINS[1]))
    assert [it["package"] for it in fetch(second)["files"]] == [second]

    cluster.keel("hold", first, "--reason", "unsure")
    fetch(first, 3), fetch(second)
    cluster.revoke(second, reason="malware")
    cluster.keel("release", first)
    assert fetch(second, 3)["reason"] == "malware"
    fetch(first)
    for target, actions in (first, "release hold publish"), (second, "revoke publish"):
        events = cluster.keel("log", target, "--json").json["events"]
        assert [event["action"] for event in events] == actions.split()
        assert all(it.startswith(target) for event in events for it in event["subjects"])


def test_a_file_that_joins_a_key_ends_the_fact_that_its_release_was_whole(offline):
    first, second = (add("a", filename=name) for name in TWINS)
    offline.write(first)
    offline.write(second)
    assert offline.catalog.view().record.doubted() == {first.entry.digest[:DOUBT_BYTES]}
