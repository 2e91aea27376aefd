"""Holds if no valid install is refused in a surge whose backlog the mirrors can clear within the
clients' timeout (P5).

It is `bench compare surge` with three times the capacity for only 12 s. Served in order of
arrival, nobody would wait 30 s. Today a mirror takes the newest caller first and those who have
waited last, so some are passed over until they give up.
Controls: the load keeps to its schedule, installs work before the surge, and the backlog is
under 27 s of work. It needs six cores.
"""

import os
import re

from lib.product import Lab, require, run_check

TIMES, SECONDS, ROUNDS = 3, 12, 2


def check(lab: Lab) -> str:
    require(len(os.sched_getaffinity(0)) >= 6, "cannot judge: fewer than six cores")
    options = "--rounds", 1, "--rivals", 8, "--processes", 5, "--times", TIMES, "--seconds", SECONDS
    outcomes = []
    for _ in range(ROUNDS):
        python = lab.keel.with_name("python")
        result = lab.sh(python, "-m", "bench", "compare", "surge", *options, cwd=lab.checkout)
        print(result.ok("cannot judge: compare surge").out)

        def figure(row: str) -> float:
            found = re.search(rf"\| {row}[^|]*\| ([\d,.]+|inf)", result.out)
            require(found, f"cannot judge: compare surge has no row '{row}'")
            return float(found[1].replace(",", ""))

        backlog = max(0, 100 * TIMES / max(figure("delivered in the surge"), 1) - 1) * SECONDS
        if figure("the load's own lateness") < 500 and figure("p99 before") < 5000 and backlog < 27:
            outcomes.append((figure("installs refused"), backlog))
    require(outcomes, "cannot judge: the load was late, or the backlog too long, in every round")
    said = "; ".join(
        f"{refused:.0f}% of valid installs refused, with a backlog of {backlog:.0f} s" for refused, backlog in outcomes
    )
    require(not any(refused for refused, _ in outcomes), said)
    return said


run_check(check)
