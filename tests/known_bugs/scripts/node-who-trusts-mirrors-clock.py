"""Holds if `keel who --since` names a machine that has just fetched, or else says it is incomplete.

The mirror's wall clock is two hours behind, which the manual allows. It serves as usual, since
it has the time from the signed beats. Today it dates its access log by its own clock, so `keel
who --since 1h` lists no machine, and says that the answer is complete. `keel status --strict`
has no warning.
Control: the same question names the machine while the clock is right.
"""

import time

from lib.product import Cluster, Lab, require, run_check, wheel
from lib.time_kit import Machine


def check(lab: Lab) -> str:
    before, after = wheel(lab.folder(), "before", "1.0"), wheel(lab.folder(), "after", "1.0")
    machine = Machine(lab)
    with Cluster(lab, mirrors=1) as cluster:
        (mirror,) = cluster.mirrors
        mirror.kill()
        mirror.start(machine.env)
        mirror.wait_healthy()
        time.sleep(2)  # the gap of that restart ends before the files arrive

        def who(package):
            cluster.publish(package)
            cluster.client(env={"KEEL_MACHINE": "laptop"}).fetch(package).delivered("cannot judge")
            asked = cluster.admin.keel("who", package.purl, "--since", "1h", "--json")
            answer = asked.ok("cannot judge: keel who").json
            return [each["machine"] for each in answer["fetches"]], answer["complete"]

        require(who(before) == (["laptop"], True), "cannot judge: no answer with the clock right")
        machine.set(wall=-7200)
        time.sleep(cluster.max_age)
        machines, complete = who(after)
        print("keel status --strict: exit", cluster.admin.keel("status", "--strict").code)
    figure = f"{len(machines)} of 1 machines are listed, and `complete` is {complete}"
    require(machines or not complete, figure)
    return figure


run_check(check)
