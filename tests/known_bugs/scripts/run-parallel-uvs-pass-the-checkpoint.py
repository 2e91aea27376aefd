"""Holds if every uv that a script starts by its path is refused a revoked wheel, also when many
start at once (P3).

This is `test_many_uvs_past_the_shim_are_each_vetted`, which failed in a full run on a busy
machine: seven of its eight uvs installed the revoked wheel. Here the revocation is older than
max-age, so no lag can excuse an install, and other programs take and drop many file locks
meanwhile. Today about one uv in a hundred then goes through unvetted, and none does without
those locks: the agent lets go of everyone who waits, but vets only those whom it found in
/proc/locks.
Control: the same script installs while the wheel is allowed, and one uv alone is refused
afterwards.
"""

import subprocess
import sys
import time

from lib.product import Cluster, Lab, require, run_check, wheel

SECONDS, AT_ONCE = 120, 8
LOCKER = """
import fcntl, sys, time
files = [open(f"{sys.argv[1]}/{n}", "w") for n in range(900)]
until = time.monotonic() + 170
while time.monotonic() < until:
    for how in (fcntl.LOCK_EX, fcntl.LOCK_UN):
        for file in files:
            fcntl.flock(file, how)
"""


def check(lab: Lab) -> str:
    package, uv = wheel(lab.folder(), "crowded", "1.0"), lab.keel.with_name("uv")
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(package)
        client, venv = cluster.client(), lab.venv(pip=False)

        def installs(count: int) -> int:
            folder = lab.folder()
            one = f"{uv} pip install -q -t $n {package.path}"
            client.run("sh", "-c", f"for n in $(seq {count}); do {one} & done; wait", cwd=folder, venv=venv)
            return len(list(folder.glob(f"*/{package.module}/__init__.py")))

        require(installs(AT_ONCE) == AT_ONCE, "cannot judge: the allowed wheel did not install")
        cluster.revoke(package)
        time.sleep(cluster.max_age)
        require(installs(1) == 0, "a single uv installed the revoked wheel")
        for _ in range(4):
            subprocess.Popen([sys.executable, "-c", LOCKER, lab.folder()])
        leaks, tries, until = 0, 0, time.monotonic() + SECONDS
        while not leaks and time.monotonic() < until:
            leaks, tries = installs(AT_ONCE), tries + AT_ONCE
    figure = f"{leaks} of {tries} uvs installed a wheel that was revoked more than max-age before"
    require(not leaks, figure)
    return figure


run_check(check)
