"""What a stop reads is checked, so that damage cannot pass for absence."""

import pytest

from keelmirror.catalog import store
from keelmirror.catalog.backlog import DIRECT_ROWS
from keelmirror.catalog.tables import committed, open_tables, version_key
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import BadAnswer, Damaged
from keelmirror.verify.leaves import AuditEvent, decode_leaves, encode_value
from tests.support.plans import Offline, add


def move_row(folder, table, key, to):
    env, tables = open_tables((folder / "current").resolve())
    with env, env.begin(write=True) as txn:
        txn.put(to, txn.pop(key, getattr(tables, table)), db=getattr(tables, table))


def test_a_leaf_whose_key_is_damaged_is_not_taken_for_absent(tmp_path):
    offline = Offline(tmp_path)
    offline.write(file := add("a"))
    offline.catalog.close()
    move_row(tmp_path, "leaves", key := Target.of(file.entry).prefix, key[:-1] + b"?")
    view = store.Catalog(tmp_path).view()
    assert view.at(key) == []
    with pytest.raises(Damaged, match="missing"):
        view.surely_at(key)


def test_waiting_rows_of_the_index_under_a_damaged_version_are_noticed(tmp_path):
    offline = Offline(tmp_path)
    offline.write(*(add(f"p{number}") for number in range(2 * DIRECT_ROWS)))
    offline.catalog.close()
    move_row(tmp_path, "backlog", version_key(2), version_key(3))
    with pytest.raises(Damaged, match="wrong version"):
        store.Catalog(tmp_path)


def test_a_peer_cannot_pass_on_a_line_of_the_audit_log_as_its_hash(tmp_path):
    event = AuditEvent(2, 1, 0, "ana", "revoke", "why", b"", b"salt")
    ((key, value),) = committed([(bytes(24), encode_value(event))])
    assert b"ana" not in value
    with pytest.raises(BadAnswer, match="hash alone"):
        Offline(tmp_path).put({key: decode_leaves(value)[0]})


def test_a_release_that_has_lost_one_of_its_leaves_is_not_taken_for_whole(tmp_path):
    offline = Offline(tmp_path)
    offline.write(file := add("a"), add("a", filename="other.whl"))
    offline.catalog.close()
    target = Target.of(file.entry)
    move_row(tmp_path, "leaves", target.prefix, b"?" + target.prefix[1:])
    view = store.Catalog(tmp_path).view()
    assert len(list(view.leaves(target.release.prefix))) == 1
    with pytest.raises(Damaged, match="do not match its root"):
        view.proved(target.release.prefix)
