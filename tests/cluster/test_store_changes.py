"""No store is dropped on the word of the operator's folder alone."""

from contextlib import nullcontext

import pytest

from keelmirror.cluster import store_changes
from keelmirror.config import StoreConfig
from keelmirror.errors import KeelError
from keelmirror.wire.messages import Status

A, B, C = (StoreConfig(it, it, "https://s3.example", it, "key", "secret") for it in "abc")


def of_0_3_0(**stores):
    return Status("authority-0", "authority", "", True, 1, 1, 1, 1, stores=stores)


@pytest.mark.parametrize(
    "leader, old, new, allowed",
    [
        (None, (A, B), (B, C), False),
        (None, (A, B), (A, B, C), True),
        (None, (), (A, B), True),
        (of_0_3_0(a=True, b=True), (A, B), (B, C), False),
        (of_0_3_0(a=False, b=True), (A, B), (B, C), True),
        (of_0_3_0(a=True, b=True), (A, B), (A, B, C), True),
        (of_0_3_0(c=True, d=True), (), (A, B), False),
        (of_0_3_0(c=True, d=True), (A, B), (A, B), False),
    ],
)
def test_without_a_leader_of_this_release(tmp_path, monkeypatch, leader, old, new, allowed):
    monkeypatch.setattr(store_changes, "_ask", lambda _: ([leader] if leader else [], leader))
    monkeypatch.setattr(store_changes, "AUDIT_SECONDS", 0)
    with nullcontext() if allowed else pytest.raises(KeelError):
        store_changes.check_change(tmp_path, None, old, new)
