"""The reader of containerd's database, against the real containerd."""

import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from keelmirror.containers import bolt
from tests.support.cluster import run
from tests.support.containers import container_host, runnable_image


def keys_of(names):
    return [("v1", "default", "images", it, "target", "digest") for it in names]


@pytest.mark.mounts
def test_it_reads_what_containerd_lists_and_survives_damage(tmp_path):
    rng, database = random.Random(1), tmp_path / "containerd/io.containerd.metadata.v1.bolt/meta.db"
    names = [f"example.test/{rng.randbytes(40).hex()}:1" for _ in range(40)]  # of several pages
    runnable_image(tmp_path / "layout", "")
    run(["tar", "-C", tmp_path / "layout", "-cf", tmp_path / "image.tar", "."])
    with container_host(tmp_path) as host, ThreadPoolExecutor(1) as pool:
        host.start_containerd()
        host.ctr(
            "images", "import", "--no-unpack", "--index-name", names[0], tmp_path / "image.tar"
        )
        digest = host.ctr("images", "list").stdout.splitlines()[1].split()[2].encode()
        writing = pool.submit(host.ctr, "images", "tag", *names)
        while not writing.done():
            assert bolt.values(database, keys_of(names[:1])) == [digest]
        writing.result()
    absent = ["a", "z", names[7] + "x"]
    assert bolt.values(database, keys_of(names + absent)) == [digest] * 40 + [b""] * 3

    assert sorted(bolt.buckets(database, ("v1", "default", "images"))) == sorted(names)

    whole = database.read_bytes()
    for _ in range(200):
        damaged = bytearray(whole[: rng.choice([len(whole), rng.randrange(1, len(whole))])])
        for _ in range(20):
            damaged[(rng.randrange(0, len(damaged), 4096) + rng.randrange(64)) % len(damaged)] ^= (
                255
            )
        database.write_bytes(damaged)
        with suppress(ValueError):
            assert len(bolt.values(database, keys_of(names[:3]))) == 3
            bolt.buckets(database, ("v1", "default", "images"))
