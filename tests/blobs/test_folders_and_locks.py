"""New folders are durable, and a wait for a lock can end."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from keelmirror.blobs.store import BlobStore
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import local_topology
from keelmirror.disk import locked
from tests.support.blobs import blobs


@pytest.mark.parametrize(
    "make",
    [
        lambda folder: Deployment.create(folder, local_topology()),
        lambda folder: BlobStore(folder, durable=True).put_many(blobs(1, 10)),
    ],
    ids=["deployment", "blobs"],
)
def test_every_new_folder_is_synced_in_its_parent(tmp_path, monkeypatch, make):
    covered, fsync = set(), os.fsync

    def record(fd):
        if os.path.isdir(path := os.readlink(f"/proc/self/fd/{fd}")):
            covered.update(f"{path}/{name}" for name in os.listdir(path))
        fsync(fd)

    monkeypatch.setattr(os, "fsync", record)
    make(tmp_path / "a" / "b" / "c")
    assert {str(path) for path in tmp_path.rglob("*") if path.is_dir()} <= covered


def test_a_wait_for_a_lock_ends_at_its_deadline_or_when_the_lock_is_free(tmp_path):
    def take(seconds):
        with locked(tmp_path / "lock", deadline=time.monotonic() + seconds):
            return True

    with ThreadPoolExecutor() as pool:
        with locked(tmp_path / "lock"):
            patient = pool.submit(take, 120)
            with pytest.raises(BlockingIOError):
                take(0.1)
            assert not patient.done()
        assert patient.result()
