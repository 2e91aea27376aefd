"""The bounds on what an install keeps in memory."""

import gzip
import os
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from keelmirror.errors import KeelError
from keelmirror.install import backlog
from keelmirror.verify.leaves import Entry
from tests.install.test_store_faults import published
from tests.support.cluster import run
from tests.support.installing import installed
from tests.support.stores import archive

WITHOUT_MEMORY = """
from keelmirror.cli import main
from keelmirror.install import backlog
backlog.IN_MEMORY_BYTES = backlog.FILE_BYTES = 0
main()
"""


def contents(*sizes):
    return {archive(it := os.urandom(size))[0]: memoryview(it) for size in sizes}


def test_what_is_over_the_limit_waits_on_disk_and_is_checked_again(tmp_path, monkeypatch):
    monkeypatch.setattr(backlog, "IN_MEMORY_BYTES", 1000)
    waiting, first, second = backlog.Backlog(str(tmp_path)), contents(600), contents(300, 200)
    kept = waiting.keep(first)
    assert not waiting.keep(second)
    aside = waiting.put_aside(second)
    assert aside() == second and not os.listdir(tmp_path)
    assert kept() == first and waiting.keep(second)
    os.pwrite(waiting._file.fd, bytes(20), 400)
    with pytest.raises(KeelError, match="changed during the install"):
        aside()


def test_without_room_on_disk_it_stays_in_memory(tmp_path):
    assert backlog.Backlog(f"{tmp_path}/absent").put_aside(some := contents(9))() == some


def test_an_install_lays_what_has_waited_on_disk(shared_cluster, tmp_path):
    names, project = published(shared_cluster, tmp_path, 5)
    command = sys.executable, "-c", WITHOUT_MEMORY, "install", "--no-agent"
    run(command, cwd=project, env=shared_cluster.environment(tmp_path / "home"))
    assert installed(project) == dict.fromkeys(names, "1.0.0")


def test_huge_tarballs_are_inflated_one_at_a_time():
    inflating, huge = backlog.Inflating(), Entry("npm", "a", "1", "a.tgz", bytes(32), 50 << 20)

    def inflate():
        with inflating.room_for(huge):
            pass

    with ThreadPoolExecutor() as threads:
        with inflating.room_for(huge):
            second = threads.submit(inflate)
            assert not wait([second], 0.05).done
        second.result()


@pytest.mark.parametrize(("archives", "fits"), [(600, True), (4500, False)])
def test_a_large_plan_leaves_less_room_for_inflating(archives, fits):
    inflating, entry = backlog.Inflating(archives), Entry("npm", "a", "1", "a.tgz", b"", 2 << 20)
    stated = backlog.stated_size(gzip.compress(bytes(50 << 20), 1))

    def inflate():
        with inflating.room_for(entry, stated):
            pass

    with ThreadPoolExecutor() as threads, inflating.room_for(entry, stated):
        assert bool(wait([threads.submit(inflate)], 60 if fits else 0.05).done) == fits
