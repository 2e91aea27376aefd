"""Replays on real nodes: the record is as documented, faults bite, and nothing is left behind."""

import json
import signal

import pytest

from tests.support import workloads as w
from tests.support.cluster import eventually

CATALOG = [
    w.file("small"),
    w.file("bad"),
    w.file("twin", seed="bad"),
    w.file("late", late=True),
    w.file("late-twin", seed="bad", late=True),
    w.file("large", size=3 << 20),
    w.file("empty", size=0),
    w.file("Odd_Name", ecosystem="pypi", filename="Odd_Name-1.0.0-py3-none-any.whl"),
]
SMALL, BAD, TWIN, LATE, LATE_TWIN, LARGE, EMPTY, ODD = range(8)


def replay(tmp_path, events, *options, code=0, env=None, **manifest):
    """The history's line for an event, and the report."""
    events = w.save_workload(tmp_path / "w", CATALOG, events, **manifest)
    w.bench("replay", tmp_path / "w", "--out", tmp_path / "run", *options, code=code, env=env)
    history = w.load_lines(tmp_path / "run/history.jsonl")
    assert [line["event"] for line in history] == list(range(len(events)))
    assert not w.processes_naming(tmp_path)
    assert not list((tmp_path / "run").glob("data*"))
    report = json.loads((tmp_path / "run/report.json").read_text())
    return lambda event: history[events.index(event)], report


def test_the_smoke_workload_keeps_every_promise(tmp_path):
    w.bench("generate", "smoke", tmp_path / "w")
    w.bench("replay", tmp_path / "w", "--out", tmp_path / "run")
    assert w.bench("check", tmp_path / "w", tmp_path / "run") == "0 violations\n"
    report = json.loads((tmp_path / "run/report.json").read_text())
    assert report["violations"] == report["failed_valid_installs"] == 0
    assert sum("authority" in name for name in report["nodes"]) == 5
    for name in ("cold_wait_ms", "revocation_ms"):
        assert 0 < report[name]["p50"] <= report[name]["p99"] <= report[name]["max"]
    for name in (
        *("offered_files_per_s", "achieved_files_per_s", "metadata_bytes_per_cold_file"),
        *("mirror_cpu_us_per_file", "client_cpu_us_per_file", "revoked_files_asked_of_mirrors"),
    ):
        assert report[name] > 0
    history = w.load_lines(tmp_path / "run/history.jsonl")
    traced = [line for line in history if "trace" in line]
    assert len(traced) >= report["cold_wait_ms"]["count"]
    for line in traced:
        phases = sum(wall for wall, _, _ in line["trace"][0]) / 1000
        assert phases == pytest.approx(line["end"] - line["at"] - line["late"], abs=0.002)
    said = w.bench("phases", tmp_path / "run")
    assert f"{report['cold_wait_ms']['count']} cold installs" in said
    assert "One mirror in one second" in said


def test_the_history_says_what_each_event_got(tmp_path):
    files = [LARGE, ODD, SMALL, EMPTY, SMALL]
    events = [
        whole := w.install(0, files, cold=True),
        early := w.install(0, [SMALL, LATE], client=1),
        revoke := w.write(0.5, "revoke", [BAD]),
        publish := w.write(8, "publish", [LATE]),
        again := w.write(8, "publish", [LATE_TWIN]),
        twin := w.install(12, [SMALL, TWIN, LATE]),
        late := w.install(12, [LATE], client=1),
    ]
    line, report = replay(tmp_path, events, "--replicas", 1, "--tls", "--workers", 2, "--warm", 1)
    assert line(whole)["sum"] == w.expected_sum(CATALOG, files)
    assert -90 < line(whole)["dated"] < line(whole)["end"] + 1
    assert (line(early)["outcome"], line(early)["refused"]) == ("unlisted", [LATE])
    assert line(revoke)["version"] < line(publish)["version"] <= line(late)["version"]
    assert line(again)["outcome"] == "rejected"
    assert (line(twin)["outcome"], line(twin)["refused"]) == ("revoked", [TWIN])
    assert report["cold_wait_ms"]["count"] == 1  # probes and warm installs are left out
    assert report["revocation_ms"]["count"] == 2


def test_a_cut_off_client_refuses_while_the_others_go_on(tmp_path):
    events = [
        w.install(0, [SMALL, BAD]),
        w.fault(3, "clock-skew", "client", 0, 60, offset=-3600),
        w.fault(3, "partition", "client", 0, 60),
        w.fault(3, "pause", "client", 2, 3),
        paused := w.install(4, [SMALL], client=2),
        w.write(4, "revoke", [BAD]),
        cut_off := w.install(14, [SMALL, BAD]),
        other := w.install(14, [SMALL], client=1),
        w.install(15, [SMALL], client=1),
    ]
    line, _ = replay(tmp_path, events, "--replicas", 1, deadline_seconds=10, clients=3, seconds=17)
    assert (line(cut_off)["outcome"], line(cut_off)["refused"]) == ("stale", [SMALL, BAD])
    assert line(other)["outcome"] == "ok"
    assert line(paused)["end"] >= 6


def test_a_partitioned_mirror_still_answers_clients_and_hears_nothing(tmp_path):
    events = [
        w.install(0, [SMALL, BAD]),
        w.fault(5, "partition", "mirror", 0, 9),
        revoke := w.write(5.5, "revoke", [BAD]),
        w.install(15, [SMALL]),
    ]
    line, report = replay(tmp_path, events, "--replicas", 1, "--workers", 2, mirrors=1)
    assert line(revoke)["outcome"] == "saved"
    assert report["revocation_ms"]["p50"] >= 8500


@pytest.mark.parametrize("kind", ["kill", "pause", "partition", "clock-skew"])
def test_a_write_waits_for_the_end_of_a_fault_that_leaves_no_majority(tmp_path, kind):
    # Replicas 3 and 4 are 0 and 1 again. The shorter faults lie inside the longer ones.
    events = [
        w.fault(1, kind, "authority", 3, 7, offset=3600),
        w.fault(1, kind, "authority", 4, 7, offset=-3600),
        w.fault(2, kind, "authority", 0, 1),
        w.fault(2, kind, "authority", 1, 1),
        revoke := w.write(5, "revoke", [BAD]),
    ]
    line, _ = replay(tmp_path, events, "--replicas", 3, mirrors=1)
    assert line(revoke)["outcome"] == "saved"
    assert line(revoke)["end"] >= 8


@pytest.mark.parametrize(("kind", "seconds"), [("wipe", 0), ("restore-old", 60)])
def test_a_write_that_is_lost_with_the_only_disk_is_reported(tmp_path, kind, seconds):
    events = [
        w.write(0, "revoke", [BAD]),
        w.fault(6, "wipe", "mirror", 0, 2),
        w.fault(7, kind, "authority", 0, seconds),
    ]
    _, report = replay(tmp_path, events, "--replicas", 1, code=1, mirrors=1)
    assert "P2" in report["violations_by_promise"]


def test_nodes_and_clients_that_lose_their_disks_break_no_promise(tmp_path):
    events = [
        *(w.install(n / 4, [SMALL, LARGE, ODD], n % 3, cold=n % 5 == 0) for n in range(48)),
        w.write(2, "revoke", [BAD]),
        w.write(2, "publish", [LATE]),
        *(w.fault(4, "restore-old", role, 0, 3) for role in ("authority", "mirror", "client")),
        *(w.fault(6, "wipe", role, 1, 1) for role in ("authority", "mirror", "client")),
        w.fault(6.5, "pause", "mirror", 1, 2),
        w.fault(5, "kill", "client", 2, 1),
    ]
    line, report = replay(tmp_path, events, mirrors=3, clients=3)
    assert {line(event)["outcome"] for event in events} == {"ok", "saved", "applied"}
    assert not any(node["deaths"] for node in report["nodes"].values())


def test_a_mirror_that_serves_revoked_bytes_is_caught(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "import sys\n"
        "if 'mirror' in sys.orig_argv:\n"
        "    from keelmirror.node.serving import BlobService, web\n"
        "    async def get(service, request):\n"
        "        return web.Response(body=b'whatever the catalog says')\n"
        "    BlobService.get = get\n"
    )
    events = [w.write(0, "revoke", [BAD]), w.install(8, [SMALL])]
    env = {"PYTHONPATH": str(tmp_path)}
    _, report = replay(tmp_path, events, "--replicas", 1, code=1, env=env, mirrors=1)
    assert report["violations_by_promise"] == {"P4": 1}


@pytest.mark.parametrize(("number", "code"), [(signal.SIGTERM, 2), (signal.SIGKILL, -9)])
def test_an_interrupted_replay_stops_what_it_started(tmp_path, number, code):
    faults = [w.fault(0, "pause", "mirror", 1, 400), w.fault(0, "partition", "mirror", 2, 400)]
    w.save_workload(tmp_path, CATALOG, [*faults, w.install(1, [SMALL])], mirrors=3, seconds=400)
    running = w.start_bench("replay", tmp_path, "--out", tmp_path / "run", "--replicas", 1)
    try:
        eventually(lambda: (tmp_path / "run/machine/lines.jsonl").exists(), seconds=200)
        assert len(w.processes_naming(tmp_path)) >= 6  # itself, four nodes and the relay
    finally:
        running.send_signal(number)
    w.finish(running, code)
    assert not w.processes_naming(tmp_path)
