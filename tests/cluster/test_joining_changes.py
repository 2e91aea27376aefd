"""Joined mirrors through the operator's changes of tokens, keys and hosts."""

import asyncio
import shutil
import subprocess
import sys
from datetime import timedelta
from pathlib import Path

import pytest

from keelmirror.cluster import joining as joiner
from keelmirror.errors import Rejected
from keelmirror.trust import certificates
from tests.support.cluster import eventually, running_cluster
from tests.support.joining import joining

NAME = "authority-0"


async def test_a_replaced_file_is_shown_without_waiting_for_the_next_call(tmp_path, monkeypatch):
    shown = asyncio.Queue()

    def read(path, _):
        shown.put_nowait(path.read_text())
        raise Rejected("no leader is needed")

    monkeypatch.setattr(joiner, "read_toml", read)
    monkeypatch.setattr(joiner.random, "uniform", lambda *_: 1e6)
    (file := tmp_path / "token").write_text("old")
    mirror = joiner.JoiningMirror(file, tmp_path, "http://127.0.0.1:1")
    with pytest.raises(Rejected):
        await mirror._get_in()
    file.write_text("new")
    staying = asyncio.create_task(mirror._stay_in(90))
    async with asyncio.timeout(60):
        assert [await shown.get(), await shown.get()] == ["old", "new"]
    staying.cancel()


def test_mirrors_join_after_a_key_was_rotated_from_an_older_folder(tmp_path):
    with running_cluster(tmp_path, mirrors=1, tls=True) as cluster, joining(cluster) as region:
        ignore = shutil.ignore_patterns("data", "cluster.json")
        older = shutil.copytree(cluster.folder, tmp_path / "older", ignore=ignore)
        region.token(token := tmp_path / "token")
        rotate = "admin", "rotate-key", NAME, "--dir", older
        cluster.keel(*rotate, code=None)
        ours, theirs = (it / "nodes" / NAME / "keys" for it in (older, cluster.folder))
        (old_key,) = theirs.iterdir()
        shutil.copytree(ours, theirs, dirs_exist_ok=True, ignore=lambda *_: [old_key.name])
        eventually(lambda: not cluster.keel(*rotate, code=None).returncode, 180)
        old_key.unlink()
        cluster.restart(NAME)
        mirror = region.start(token)
        eventually(lambda: region.listed() or mirror.process.poll(), 300)
        assert mirror.process.poll() is None


@pytest.mark.parametrize("host", ["auth.example", "eu.auth.example", "10.0.0.1"])
def test_the_leader_can_tell_where_nobody_would_accept_a_certificate(host):
    ca = certificates.new_ca()
    issuer = certificates.new_intermediate(ca, ["auth.example", "10.0.0.1"], timedelta(1))
    assert certificates.exclusion(issuer, f"https://{host}:1") == host.removeprefix("eu.")
    for other in ("xauth.example", "10.0.0.2", "[fd00::1]"):
        assert not certificates.exclusion(issuer, f"https://{other}:1")


@pytest.mark.mounts
@pytest.mark.timeout(900)
def test_a_mirror_joins_on_the_host_of_a_removed_one(tmp_path):
    apart = "unshare", "--map-root-user", "--net", sys.executable, "-m", "tests.cluster.own_hosts"
    subprocess.run([*apart, tmp_path], cwd=Path(__file__).parents[2], check=True)
