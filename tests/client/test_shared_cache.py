"""KEEL_SHARED_CACHE: one download for a host, and no trust in the folder."""

import asyncio
import os
import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from hashlib import sha256
from pathlib import Path
from types import SimpleNamespace

import pytest

from keelmirror.client.sharing import shared_cache
from keelmirror.client.sharing.shared_folder import INNER, PART, USAGE, SharedFolder
from keelmirror.ecosystems.manifest import CHUNK
from tests.support.agent import RunningAgent
from tests.support.authority import publish, upload
from tests.support.cluster import KEEL, eventually
from tests.support.faults import SmallDisk
from tests.support.installing import installed, keel_install, lock
from tests.support.packages import npm_tarball
from tests.support.slow_link import slow_link

SIZES = 300_000, 300_000, 300_000, 5 * CHUNK
SLACK = 250_000  # for beats and proofs, and less than any file


class Host:
    """New packages, and homes that share a folder and reach one mirror through a counting link."""

    def __init__(self, cluster, folder, link):
        self.cluster, self.folder, self.link = cluster, folder, link
        names = [f"p{sha256(bytes(folder)).hexdigest()[:8]}-{n}" for n in range(len(SIZES))]
        self.paths = [
            npm_tarball(folder / "made", name, files={"noise": random.Random(name).randbytes(size)})
            for name, size in zip(names, SIZES, strict=True)
        ]
        cluster.publish(*self.paths)
        self.names, self.targets = names, [f"pkg:npm/{name}@1.0.0" for name in names]
        self.size = sum(path.stat().st_size for path in self.paths)
        self.shared = folder / "shared"
        self.env = {"KEEL_SHARED_CACHE": str(self.shared), "KEEL_MIRRORS": link.url}
        self.digests = [sha256(path.read_bytes()).digest() for path in self.paths]
        self.copies = [self.shared / INNER / digest.hex() for digest in self.digests]

    def words(self, home, timeout=280):
        return "fetch", f"--timeout={timeout}", f"--to={self.folder / home}-out", *self.targets

    def fetch(self, home, timeout=280, code=0, **options):
        words, env = self.words(home, timeout), self.env
        result = self.cluster.keel(*words, home=self.folder / home, env=env, code=code, **options)
        got = {it.name: it.read_bytes() for it in self.folder.glob(f"{home}-out/*")}
        assert got == {it.name: it.read_bytes() for it in self.paths if not code}
        return result

    def is_filled(self):
        pairs = zip(self.copies, self.paths, strict=True)
        return all(copy.is_file() and copy.read_bytes() == it.read_bytes() for copy, it in pairs)

    @contextmanager
    def halfway(self):
        """A process that has put part of the large file in the folder."""
        part, self.link.rate = Path(f"{self.copies[-1]}{PART}"), 700_000
        env = self.cluster.environment(self.folder / "first") | self.env
        with subprocess.Popen([*KEEL, *self.words("first")], env=env) as process:
            try:
                eventually(lambda: self.is_filled() or (part.exists() and part.stat().st_size))
                yield process
            finally:
                process.kill()


@pytest.fixture
def host(shared_cluster, tmp_path):
    with slow_link(shared_cluster.url("mirror-0")) as link:
        yield Host(shared_cluster, tmp_path, link)


def test_fresh_homes_that_fetch_at_once_download_each_file_once(host):
    host.link.rate = 3_000_000
    with ThreadPoolExecutor() as pool:
        list(pool.map(host.fetch, "abc"))
    host.fetch("later")
    assert host.size < host.link.delivered < host.size + SLACK
    assert host.is_filled() and {copy.stat().st_nlink for copy in host.copies} == {1}


def test_keel_install_fills_it_and_the_agent_and_other_installs_read_it(host):
    for name in "ab":
        project = lock(host.folder / name / "project", *host.paths)
        keel_install(host.cluster, project, "--timeout=280", env=host.env)
        assert installed(project) == dict.fromkeys(host.names, "1.0.0")
    relative = {"KEEL_SHARED_CACHE": os.path.relpath(host.shared, host.cluster.base)}
    agent = RunningAgent(host.cluster, host.folder / "agent", host.env | relative)
    for name, path in zip(host.names, host.paths, strict=True):
        assert agent.get(f"/npm/{name}/-/{path.name}").body == path.read_bytes()
    assert host.link.delivered < host.size + SLACK


def test_keel_who_names_the_machines_that_read_it(host):
    for machine in ("downloader", "reader"):
        host.env["KEEL_MACHINE"] = machine
        host.fetch(machine)
    project = lock(host.folder / "installer" / "project", *host.paths)
    keel_install(host.cluster, project, env=host.env | {"KEEL_MACHINE": "installer"})
    answer = host.cluster.keel("who", "--json", *host.targets).json
    assert {(it["machine"], it["sha256"]) for it in answer["fetches"]} == {
        (machine, digest.hex())
        for machine in ("downloader", "reader", "installer")
        for digest in host.digests
    }


def test_damaged_files_are_downloaded_again_and_replaced(host):
    host.fetch("a")
    (outside := host.folder / "outside").write_text("mine")
    flipped, pipe, link, large = host.copies
    for path in (flipped, large):
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    pipe.unlink()
    os.mkfifo(pipe)
    link.unlink()
    for path in (link, Path(f"{link}{PART}")):
        path.symlink_to(outside)
    (host.shared / INNER / USAGE).write_bytes(b"odd")
    host.fetch("b")
    assert host.is_filled() and outside.read_text() == "mine"
    os.truncate(large, 2 * CHUNK + 5)
    host.fetch("c")
    assert host.is_filled()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_writer_that_dies_or_stands_still_costs_only_time(host, fault):
    with host.halfway() as writer:
        writer.send_signal(fault)
        host.link.rate = float("inf")
        host.fetch("second", timeout=30)
    assert host.is_filled()


def test_locks_that_are_never_freed_cost_only_time(host):
    with SharedFolder(host.shared) as folder:
        assert all(map(folder.lock, host.digests))
        host.fetch("a", timeout=30)


def test_a_fresh_home_refuses_a_revoked_file_that_is_there_and_erases_it(host):
    host.fetch("a")
    host.cluster.revoke(host.targets[0], host.targets[-1])
    host.fetch("b", code=3)
    assert [copy.exists() for copy in host.copies] == [False, True, True, False]


def test_an_agent_erases_a_revoked_file_that_it_never_used_and_keeps_a_held_one(host):
    host.fetch("a")
    RunningAgent(host.cluster, host.folder / "agent", host.env)
    host.cluster.keel("hold", "--reason=a test", host.targets[0])
    host.cluster.revoke(host.targets[-1])
    eventually(lambda: not host.copies[-1].exists())
    assert host.copies[0].exists()


def test_it_keeps_to_its_budget_and_drops_what_was_used_least_recently(host):
    (config := host.folder / "client.toml").write_text(
        f"shared-cache-bytes = {2 * CHUNK}\n{host.cluster.client_file.read_text()}"
    )
    (host.shared / INNER).mkdir(parents=True)
    (foreign := host.shared / INNER / "notes").write_text("not keel's")
    old, abandoned = host.shared / INNER / ("a" * 64), host.shared / INNER / ("b" * 64 + PART)
    old.write_bytes(bytes(3 * CHUNK // 2))
    abandoned.write_bytes(b"half")
    os.utime(old, (1, 1))
    host.fetch("a", config=config)
    assert [copy.exists() for copy in host.copies] == [True, True, True, False]
    assert foreign.exists() and not old.exists() and not abandoned.exists()


def test_any_user_may_read_fill_and_erase_whatever_the_umask(host):
    host.fetch("a", umask=0o077)
    paths = host.shared, host.shared / INNER, host.shared / INNER / USAGE, *host.copies
    assert [it.stat().st_mode & 0o1777 for it in paths] == [0o1777, 0o777, 0o666, *[0o644] * 4]


def test_a_folder_that_cannot_be_used_is_reported_once(host):
    host.shared.write_text("a file")
    assert host.fetch("a").stderr.count("cannot use the shared cache") == 1


@pytest.mark.mounts
def test_a_full_disk_costs_only_time(host):
    host.shared.mkdir()
    with closing(SmallDisk(host.shared)) as disk:
        host.cluster.prefixes |= {host.folder / home: disk.prefix for home in "ab"}
        with disk.full(), ThreadPoolExecutor() as pool:
            list(pool.map(host.fetch, "ab"))


def test_a_folder_that_its_owner_has_made_read_only_stays_so(host):
    host.fetch("a")
    host.copies[0].unlink()
    subprocess.run(["chmod", "-R", "a-w", host.shared], check=True)
    as_a_user = "setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"
    host.cluster.prefixes[host.folder / "b"] = as_a_user * (os.getuid() == 0)
    host.fetch("b")
    assert not host.copies[0].exists() and not (host.shared / INNER).stat().st_mode & 0o222


@pytest.mark.mounts
def test_it_makes_room_for_a_download_of_a_home_on_its_disk(host):
    with closing(SmallDisk(folder := host.folder / "disk", 32)) as disk:
        SharedFolder(disk.path / "shared").__exit__()
        (disk.path / "others").write_bytes(bytes(18 * CHUNK))
        for number in range(10):
            (disk.path / "shared" / INNER / f"{number:064x}").write_bytes(bytes(CHUNK))
        env = host.env | {"KEEL_SHARED_CACHE": str(folder / "shared"), "TMPDIR": str(folder)}
        host.cluster.prefixes[home := folder / "home"] = disk.prefix
        host.cluster.keel("fetch", host.targets[-1], "--to", host.folder, home=home, env=env)
    assert (host.folder / host.paths[-1].name).read_bytes() == host.paths[-1].read_bytes()


def test_an_agent_erases_what_was_revoked_in_a_burst_that_it_missed(host):
    host.fetch("a")
    publish(host.cluster, many := [upload(f"burst{it}", size=16) for it in range(3000)])
    others = "".join(f"sha256:{it.entry.digest.hex()}\n" for it in many)
    host.cluster.revoke(host.targets[-1], "--from=-", "--wait", input=others)
    RunningAgent(host.cluster, host.folder / "a", host.env)
    eventually(lambda: not host.copies[-1].exists())
    assert host.copies[0].exists()


@pytest.mark.parametrize("hung", ["the folder", "a small file", "a large file"])
def test_a_file_system_that_hangs_costs_only_time(host, hung):
    source, library = Path(__file__).with_name("hung_folder.c"), host.folder / "hung.so"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library, "-ldl"], check=True)
    small, *_, large = (it.name + PART for it in host.copies)
    names = {"the folder": INNER, "a small file": small, "a large file": large}
    host.env |= {"LD_PRELOAD": str(library), "HUNG_PATH": names[hung]}
    host.fetch("a", timeout=30)


async def test_a_writer_is_followed_while_all_its_files_together_keep_the_pace(
    tmp_path, monkeypatch
):
    now, got = 0, []
    monkeypatch.setattr(shared_cache, "time", SimpleNamespace(monotonic=lambda: now))
    cache = shared_cache.SharedCache(tmp_path, 1 << 30, timeout=30)
    files = [SimpleNamespace(digest=bytes([n]) * 32, size=4 * CHUNK) for n in range(1, 7)]

    async def follow(file):
        async def take_from(chunks):
            async for _ in chunks:
                got.append(file)

        async with cache.sharing(
            SimpleNamespace(entry=file, take_from=take_from, done=lambda: True)
        ):
            pass

    async def wait(deadline, real=cache._wait):
        nonlocal now
        is_patient = await real(deadline)
        waiting.add(asyncio.current_task())
        if len(waiting) == len(files) and len(got) == len(files) * (now // 4):
            waiting.clear()
            now += 1
            for file in files * (now % 4 == 0):  # so 1.5 MiB/s in all
                with (tmp_path / INNER / (file.digest.hex() + PART)).open("ab") as part:
                    part.write(bytes(CHUNK))
        return is_patient

    cache._wait, waiting = wait, set()
    with SharedFolder(tmp_path) as writer:
        assert all(writer.lock(it.digest) for it in files)
        await asyncio.gather(*map(follow, files))
    assert len(got) == 4 * len(files)


def test_an_agent_erases_what_was_revoked_while_it_could_not_use_the_folder(host):
    host.fetch("a")
    host.shared.rename(whole := host.folder / "whole")
    host.shared.write_text("a file")
    agent = RunningAgent(host.cluster, host.folder / "agent", host.env)
    agent.revoke(host.targets[-1])
    logs = host.folder.joinpath("agent").rglob
    eventually(lambda: any("cannot use the shared" in it.read_text() for it in logs("agent/log")))
    (link := host.folder / "link").symlink_to(whole)
    link.rename(host.shared)
    eventually(lambda: not host.copies[-1].exists())
    assert host.copies[0].exists()
