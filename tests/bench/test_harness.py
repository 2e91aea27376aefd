"""The harness keeps its records, says when it was late, and times real installs beside the load."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from base64 import b64encode
from hashlib import sha512
from pathlib import Path

from tests.support import packages
from tests.support import workloads as w
from tests.support.cluster import eventually

CATALOG = [w.file("a"), w.file("b"), w.file("bad")]


def workers(parent, name):
    """The pids of the harness's processes of this name, below a process."""
    found = []
    for children in Path(f"/proc/{parent}/task").glob("*/children"):
        for pid in map(int, children.read_text().split()):
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if "bench.replay.worker" in words:
                found += [pid] * (name in words) + workers(pid, name)
    return found


def real_project(folder):
    """As `compare install` keeps one."""
    (folder / "npm").mkdir(parents=True)
    (folder / "registry").mkdir()
    tarball = packages.npm_tarball(folder / "registry", "real-one", "1.0.0")
    root = {"name": "app", "dependencies": {"real-one": "1.0.0"}}
    integrity = "sha512-" + b64encode(sha512(tarball.read_bytes()).digest()).decode()
    places = {"": root, "node_modules/real-one": {"version": "1.0.0", "integrity": integrity}}
    (folder / "npm/package.json").write_text(json.dumps(root))
    lock = {"name": "app", "lockfileVersion": 3, "packages": places}
    (folder / "npm/package-lock.json").write_text(json.dumps(lock))
    return folder


def test_installs_go_on_without_their_agents_and_their_folder_and_lateness_is_said(tmp_path):
    events = [
        w.install(0, [0, 1], cold=True),
        cold := w.install(8, [0, 1], client=1, cold=True),
        w.fault(8, "pause", "mirror", 1, 0.1),
    ]
    events = w.save_workload(tmp_path, CATALOG, events)
    (cwd := tmp_path / "deleted").mkdir()
    command = sys.executable, "-m", "bench", "replay", "..", "--out", "../run", "--replicas", "1"
    env, lines = os.environ | {"PYTHONPATH": str(w.ROOT)}, tmp_path / "run/machine/lines.jsonl"
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, cwd=cwd, env=env, **output) as running:
        try:
            eventually(lines.exists, seconds=200)
            cwd.rmdir()
            (load,), (agents,) = workers(running.pid, "load"), workers(running.pid, "agents")
            if len(os.sched_getaffinity(0)) > 1:
                assert not os.sched_getaffinity(load) & os.sched_getaffinity(agents)
            for pid in agents, running.pid:  # which applies the faults
                os.kill(pid, signal.SIGSTOP)
            try:
                eventually(lambda: f'"event":{events.index(cold)},' in lines.read_text())
                time.sleep(1)
            finally:
                for pid in agents, running.pid:
                    os.kill(pid, signal.SIGCONT)
            last_line = w.finish(running).splitlines()[-1]
        finally:
            running.terminate()
    assert last_line.startswith("0 violations, LATE (faults by up to ")
    history = w.load_lines(tmp_path / "run/history.jsonl")
    assert [line["outcome"] for line in history] == ["ok", "ok", "applied"]


def test_an_error_is_recorded_with_its_traceback(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "import sys\n"
        "if {'bench.client.launcher', 'agents'} & {*sys.orig_argv}:\n"
        "    from bench.client.store import HashingReceiver\n"
        "    def broken_save(self): raise LookupError\n"
        "    HashingReceiver.save = broken_save\n"
    )
    w.save_workload(tmp_path, CATALOG, [w.install(0, [0], cold=True), w.install(0, [0], client=1)])
    options = "--out", tmp_path / "run", "--replicas", 1
    w.bench("replay", tmp_path, *options, code=1, env={"PYTHONPATH": str(tmp_path)})
    history = w.load_lines(tmp_path / "run/history.jsonl")
    assert ["in broken_save" in line["traceback"] for line in history] == [True, True]


def test_a_built_catalog_serves_a_later_workload_with_real_installs_beside_it(tmp_path):
    host, site, part = "127.0.0.2", tmp_path / "site", tmp_path / "parts/last"
    hosts = ["--authorities", host, "--mirrors", host, "--load", host, "--replicas", 3, "--tls"]
    hosts += ["--real", real_project(tmp_path / "app")]
    w.save_workload(tmp_path / "first", CATALOG, [w.install(0, [0])])
    built = "--out", tmp_path / "built", "--build-catalog"
    assert "importing" in w.bench("prepare", tmp_path / "first", *built, *hosts)

    def prepare(workload, out, **options):
        earlier = "--catalog-of", tmp_path / "built"
        return w.bench("prepare", tmp_path / workload, "--out", out, *earlier, *hosts, **options)

    w.save_workload(tmp_path / "other", CATALOG[:2], [w.install(0, [0])])
    assert "has another catalog" in prepare("other", tmp_path / "refused", code=2)
    events = [
        w.install(0, [0, 1], cold=True),
        w.write(1, "revoke", [2]),
        w.fault(3, "pause", "mirror", 1, 1),
    ]
    w.save_workload(tmp_path / "w", CATALOG, events, seconds=4)
    layout = prepare("w", site).strip()
    places = "--layout", layout, "--machine", host, "--data", tmp_path / "data", "--out", part
    try:
        began = time.time()
        assert "importing" not in w.bench("stage", tmp_path / "absent", *places)
        start = time.time() + max(8, 2 * (time.time() - began))  # longer on a busy machine
        w.bench("replay", tmp_path / "absent", *places, "--start", start)
    finally:
        w.bench("stop", "--data", tmp_path / "data")

    shutil.copytree(part, tmp_path / "parts/copy")
    w.bench("merge", tmp_path / "w", tmp_path / "parts", "--layout", layout, "--out", tmp_path)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["revocation_ms"]["count"] == 2  # which the copy has not doubled
    real = report["real_installs"]
    assert real["failed"] == 0
    assert sum(it["count"] for it in real["projects"]["app"].values()) == 4
    assert not w.processes_naming(tmp_path)
