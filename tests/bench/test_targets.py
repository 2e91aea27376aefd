"""The targets' commands run from start to end, and their regions really lie apart."""

import json
import re
from random import Random

import pytest

from bench.generate.shapes import Shape
from bench.history import Line, Run, Setup
from bench.judge.report import NEVER
from bench.replay.layout import Hosts, prepare
from bench.replay.network import Limiter
from bench.targets.commands import cold_waits
from bench.targets.scenarios import BURST, MOST_FILES, SCENARIOS, Script
from bench.workload import Fault, Install, Link, Revoke, Workload, write_lines
from keelmirror.cluster.deployment import Deployment
from tests.support import workloads as w

SMALL = "--mirrors 6 --clients 8 --files-per-s 500 --versions 500 --lockfiles 5 --seconds 7"
CATALOG = [w.file("small"), w.file("bad"), w.file("large", size=300_000)]


@pytest.mark.parametrize(
    ("name", "faults", "links", "revocations"),
    [
        ("calm", [], 0, 0),
        ("dead", [("kill", 0), ("kill", 1)], 0, BURST),
        ("frozen", [("pause", 0), ("pause", 1)], 0, BURST),
        ("slow", [], 2, BURST),
        ("region", [("kill", 0), ("kill", 6)], 0, 0),
        ("flapping", [("pause", 0), ("pause", 1)] * 5, 0, BURST),
        ("region-stalled", [], 2, 0),
        ("region-slow", [], 2, 0),
        ("dead-connection", [], 12, 0),
        ("reach", [], 0, BURST),
        ("reach-frozen", [("pause", 0), ("pause", 1)], 0, BURST),
        ("split", [], 30, 48),
    ],
)
def test_a_target_has_the_trouble_that_it_names(tmp_path, name, faults, links, revocations):
    shape = Shape(seconds=12, versions=20_000, lockfiles=100, mirrors=12, files_per_s=2000)
    SCENARIOS[name].script(script := Script(shape, 0))
    script.save(name, tmp_path)
    workload = Workload(tmp_path)
    assert [(it.kind, it.index) for it in workload.of_type(Fault).values()] == faults
    assert len(workload.manifest.slow_links) == links
    assert len(workload.of_type(Revoke)) == revocations
    assert max(len(it.files) for it in workload.of_type(Install).values()) == MOST_FILES


def test_a_full_home_region_is_laid_out_and_slowed_whole(tmp_path):
    shape = Shape(seconds=12, versions=500, lockfiles=5, mirrors=12, files_per_s=2000)
    SCENARIOS["region-slow"].script(script := Script(shape, 0, home_mirrors=20))
    script.save("region-slow", tmp_path)
    layout = prepare(Workload(tmp_path), tmp_path / "site", Hosts(), Setup(distance=True))
    mirrors = Deployment(tmp_path / "site/cluster").topology.of("mirror")
    home = {it.name for it in mirrors if it.region == "region-0"}
    assert (len(mirrors), len(home)) == (30, 20)
    assert {it.node for it in layout.manifest.slow_links} == home


def test_a_limit_on_connections_spares_datagrams_and_older_connections():
    def leaves(port, size=0, flags=0x10, protocol=6):
        header = bytes(19) + bytes([protocol]) + bytes(12) + port.to_bytes(2) + bytes(9)
        return limiter.leaves(header + bytes([flags]) + bytes(size), "", at=1, now=5)

    stall = Link(0, 9, "mirror-0", 0, connections=1, after_bytes=1000)
    limiter = Limiter([stall], Random(0))
    assert [leaves(1, flags=0x12), leaves(1, 800), leaves(1, 800)] == [5, 5, None]
    assert [leaves(2, 2000), leaves(1, 2000, protocol=17), leaves(1, flags=0x12)] == [5, 5, 5]


def test_a_failed_install_waits_for_ever_and_a_right_refusal_does_not_count(tmp_path):
    w.save_workload(tmp_path, CATALOG, [w.install(at, [0, 1], cold=at < 5) for at in range(6)])
    outcomes = "error", "ok", "ok", "revoked", "unavailable", "ok"
    lines = (Line(n, "install", n, n + 0.5, outcome=it, late=0.4) for n, it in enumerate(outcomes))
    write_lines(tmp_path / "history.jsonl", lines)
    waits = cold_waits(Workload(tmp_path), Run(tmp_path), since=1)
    assert waits == {"count": 3, "p50": 500, "p99": NEVER, "max": NEVER}


@pytest.mark.mounts
def test_distance_delays_packets_and_a_slow_link_limits_them(tmp_path):
    """In the end only the first region has a mirror, which is 200 ms from the sixth."""
    events = [
        w.fault(2, "partition", "client", 4, 2),
        cut_off := w.install(2.5, [0], client=4, cold=True),
        slowed := w.install(8, [2], client=0, cold=True),
        *(w.fault(13, "kill", "mirror", number, 3) for number in range(1, 6)),
        far := w.install(15, [0], client=5, cold=True),
    ]
    slow = [
        {"at": 7, "seconds": 5, "node": f"mirror-{number}", "bytes_per_s": 100_000}
        for number in range(6)
    ]
    events = w.save_workload(tmp_path, CATALOG, events, mirrors=6, clients=6, slow_links=slow)
    options = tmp_path, "--out", tmp_path / "run", "--replicas", 1, "--tls"
    assert "needs `replay --distance`" in w.bench("replay", *options, code=2)
    w.bench("replay", *options, "--distance")
    history = w.load_lines(tmp_path / "run/history.jsonl")
    assert history[events.index(far)]["end"] > 15 + 0.2
    assert history[events.index(cut_off)]["end"] > 4
    assert history[events.index(slowed)]["end"] > 8 + 2.5
    assert json.loads((tmp_path / "run/report.json").read_text())["harness"]["packets"]["packets"]
    assert not w.processes_naming(tmp_path)


@pytest.mark.parametrize(
    ("command", "last_line"),
    [
        pytest.param(f"empty {SMALL}", r"empty: [1-9].* p99 \d+ ms", marks=pytest.mark.mounts),
        ("overload --seconds 1 --times 1 --rivals 0", r"overload: .* goodput \d+ %"),
        ("core --versions 500 --rounds 1 --seconds 0.1", r"core: .* [\d.]+ installs a second"),
    ],
    ids=["empty", "overload", "core"],
)
def test_a_target_prints_its_figure_last(command, last_line):
    assert re.fullmatch(last_line, w.bench("target", *command.split()).splitlines()[-1])
