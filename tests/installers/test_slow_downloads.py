"""Large files over a slow link arrive without a timeout, unless they are revoked meanwhile."""

import os
import re
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from keelmirror.agent.base import control
from tests.support.cluster import eventually
from tests.support.nodes import INSTALLERS, Js
from tests.support.packages import wheel
from tests.support.paths import REASON
from tests.support.pythons import Python
from tests.support.slow_link import slow_link

MEGABYTES = int(os.environ.get("WHEEL_MEGABYTES", 250))
PIP_PATIENCE = 15  # its default, in seconds


def behind_slow_link(trial, rate):
    link = trial.stack.enter_context(slow_link(trial.cluster.url("mirror-0"), rate=rate))
    trial.env["KEEL_MIRRORS"] = link.url
    return link


def agents_peak_megabytes(trial):
    pid = control.find(trial.home).pid
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1000


def test_a_wheel_that_takes_longer_than_pip_waits_installs_in_bounded_memory(trial):
    py = Python(trial, "pip")
    archive = wheel(trial.dist, py.name)
    with zipfile.ZipFile(archive, "a") as zipped:
        for number in range(MEGABYTES // 10):
            zipped.writestr(f"{py.name}/{number}.bin", os.urandom(10**7))
    trial.publish(archive)
    size = archive.stat().st_size
    archive.unlink()
    behind_slow_link(trial, min(size / (1.5 * PIP_PATIENCE), 12e6))
    started = time.monotonic()
    result = trial.run(*py.install, "--retries", "0", "--resume-retries", "0", py.name)
    peak = agents_peak_megabytes(trial)
    print(f"{size} bytes in {time.monotonic() - started:.0f} s; the agent's peak: {peak:.0f} MB")
    assert len(list((py.site / py.name).glob("*.bin"))) == MEGABYTES // 10, result.output
    assert peak < 200


@pytest.mark.parametrize("revoked", [False, True], ids=["control", "revoked"])
@pytest.mark.parametrize("installer", INSTALLERS)
def test_a_download_in_flight_is_cut_by_a_revocation(trial, installer, revoked):
    js = Js(trial, installer)
    trial.victim = f"pkg:npm/{js.name}@1.0.0"
    js.publish(files={"data": os.urandom(24 << 20)})
    link = behind_slow_link(trial, 1e6)
    with ThreadPoolExecutor() as pool:
        install = pool.submit(trial.run, *js.add, js.name, code=None)
        eventually(lambda: link.delivered > 2 << 20 or install.done())
        link.rate = 5e4
        if revoked:
            trial.revoke()
        link.rate = 1e8
        result = install.result()
    assert (result.returncode != 0) == revoked, result.output
    assert js.versions() == (set() if revoked else {"1.0.0"})
    assert (REASON in result.output) == revoked
