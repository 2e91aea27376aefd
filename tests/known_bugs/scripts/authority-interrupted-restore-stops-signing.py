"""Holds if two intact replicas of three go on signing after a restore of the third was interrupted.

docs/operations.md: "Start all the replicas. If a majority still have their data, they go on with
that instead." The operator begins a restore, sees that it is not needed, presses Ctrl-C, and
starts everything. No history is lost. Today the mark that guards the unfinished restore is taken
for an alarm by all, and installs stop until someone runs `keel repair`.
Control: with the same replica emptied and no restore begun, installs go on.
"""

import signal
import subprocess
import time

from lib.authority_kit import Site, empty
from lib.product import Lab, require, run_check, wait_for, wheel


def check(lab: Lab) -> str:
    with Site(lab, authorities=3, mirrors=1, arguments=["--signers", 0]) as cluster:
        (first, *others), backup = cluster.authorities, lab.folder("backup")
        cluster.publish(package := wheel(lab.folder(), "valid", "1.0"))
        cluster.backup(backup).ok("cannot judge: keel backup")
        cluster.publish(wheel(lab.folder(), "later", "1.0"))

        def interrupt_a_restore():
            words = ["restore", backup, "--config", cluster.config(first), *(f"--without={it.name}" for it in others)]
            process = subprocess.Popen([lab.keel, *words], env=cluster.admin.env, stdout=subprocess.DEVNULL)
            wait_for(lambda: (first.dir / "alarm").exists() or process.poll() is not None, 60, "cannot judge: no restore", 0.001)
            process.send_signal(signal.SIGINT)
            require(process.wait(30), "cannot judge: the restore ended before it could be interrupted")

        def restart(meanwhile):
            for node in cluster.authorities:
                node.kill()
            empty(first)
            meanwhile()
            for node in cluster.authorities:
                node.start()
            time.sleep(2 * cluster.max_age)
            return cluster.settled_fetch(package)

        require(restart(lambda: None) == 0, "cannot judge: installs stop without any restore")
        code = restart(interrupt_a_restore)
        print(cluster.admin.keel("status").text)
    figure = f"with two of three replicas intact, a fetch exits {code} after the interrupted restore"
    require(code == 0, figure)
    return figure


run_check(check)
