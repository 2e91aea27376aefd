"""Holds if a signal that is sent to the whole process group reaches the command once, as without
keel.

`timeout`, CI runners and `kill -- -PGID` end a job in this way. The command gets its own copy,
and the launcher passes on another. So today a program that cleans up on the first interrupt and
gives up on the second, as Terraform and Docker Compose do, is cut short.
Control: without keel it arrives once.
"""

import sys

from lib.product import Cluster, Lab, require, run_check

PROGRAM = """import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
os.killpg(0, signal.SIGINT)
count = 0
while signal.sigtimedwait([signal.SIGINT], 0.5):
    count += 1
print(count)"""


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1) as cluster:
        client = cluster.client()
        require(client.plain(sys.executable, "-c", PROGRAM).out == "1\n", "cannot judge: without keel")
        counts = [client.run(sys.executable, "-c", PROGRAM).out.strip() for _ in range(10)]
    wrong = sum(it != "1" for it in counts)
    figure = f"one SIGINT to the group did not arrive exactly once in {wrong} of 10 runs {counts}"
    require(not wrong, figure)
    return figure


run_check(check)
