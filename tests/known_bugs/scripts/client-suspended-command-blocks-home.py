"""A suspended command (Ctrl-Z, a paused container) should not make the valid installs of its KEEL_HOME fail (P5, MORE-14).

A `keel fetch` is stopped while it saves its trusted state. For as long as it stays so, every other command of that home
waits out its timeout and exits 1, with a healthy mirror and a fresh beat. docs/reliability.md admits it.
Cause: `Trusted._write` in client/trusted.py needs one exclusive lock, which a stopped process keeps, and nothing is released before that save.
Control: a `keel fetch` that is stopped while it holds no such lock delays nobody.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, Lab, require, run_check, wheel

TIMEOUT, LIMIT, TRIES = 5, 40, 40


def saves(pid: int) -> bool:
    """Whether the process has a lock on a file called `lock`, beside one called `trusted`."""
    try:
        for link in Path(f"/proc/{pid}/fd").iterdir():
            path = link.readlink()
            if path.name == "lock" and path.with_name("trusted").exists():
                return "lock:" in Path(f"/proc/{pid}/fdinfo/{link.name}").read_text()
    except OSError:
        pass
    return False


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "neighbour", "1.0")
    with Cluster(lab, mirrors=1, max_age=10) as cluster:
        cluster.publish(package)
        client = cluster.client()
        client.fetch(package).delivered("cannot judge: a first fetch")

        def start() -> subprocess.Popen:
            time.sleep(0.7)  # for a newer beat
            command = lab.keel, "fetch", package.purl, "--to", lab.folder()
            return subprocess.Popen(command, env=client.env, stdout=subprocess.DEVNULL)

        def beside(stopped: subprocess.Popen):
            try:
                time.sleep(1)
                return client.fetch(package, patience=TIMEOUT, timeout=LIMIT)
            finally:
                stopped.send_signal(signal.SIGCONT)
                stopped.wait(30)

        (first := start()).send_signal(signal.SIGSTOP)
        beside(first).delivered("cannot judge: beside a command that holds nothing")
        for _ in range(TRIES):
            other = start()
            while other.poll() is None and not saves(other.pid):
                pass
            if other.returncode is None:
                other.send_signal(signal.SIGSTOP)
                os.waitid(os.P_PID, other.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                if saves(other.pid):
                    break
                other.send_signal(signal.SIGCONT)
                other.wait(30)
        else:
            return f"none of {TRIES} commands could be stopped while it held the home's lock"
        fetched = beside(other)
    print(fetched.result.text[:300])
    require(
        fetched.right,
        f"beside a suspended command, a valid fetch exited {fetched.code} after {fetched.result.seconds:.0f} s",
    )
    return f"keel fetch gave exit {fetched.code} after {fetched.result.seconds:.0f} s"


run_check(check, setup=False)
