"""Holds if a virtual machine that was paused, or restored with its memory, keeps P3 once its wall
clock has been put right. Its time since boot has missed the pause, and its connections are dead.

A file is revoked during the pause, which outlasts max-age. Today the client goes by its timer
alone, though its wall clock shows that the beat has expired:
- while the network is not back yet, `keel fetch` delivers the revoked file from its cache;
- with every mirror alive and in reach, the listening agent serves it without asking any of them.
Control: after the same pause on a machine whose timer went on, both are refused.
"""

import time

from lib.product import REVOKED, STALE, Cluster, Lab, get, require, run_check, wheel
from lib.time_kit import Machine, Wire, agent_pid, stopped

MAX_AGE = 45


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "sleeper", "1.0")
    path = f"/pypi/files/sleeper/1.0/{package.path.name}"
    with Cluster(lab, mirrors=2, max_age=MAX_AGE) as cluster:
        cluster.publish(package)
        machines = {"timer went on": Machine(lab), "timer stood still": Machine(lab)}
        wires = {kind: [Wire(it.url) for it in cluster.mirrors] for kind in ("agent", "fetch")}
        clients = {
            (timer, kind): cluster.client(*(wire.url for wire in wires[kind]), env=machine.env)
            for timer, machine in machines.items()
            for kind in wires
        }
        agents = [client for (_, kind), client in clients.items() if kind == "agent"]
        for client in agents:
            client.run("true").ok("cannot judge: keel run")
            require(get(client.agent_url + path, timeout=30)[1] == package.data, "cannot judge: no file")
        for timer in machines:
            clients[timer, "fetch"].fetch(package).delivered("cannot judge: a first fetch")
        time.sleep(1)

        with stopped(agent_pid(agents[0])), stopped(agent_pid(agents[1])):
            paused = time.monotonic()
            for wire in (*wires["agent"], *wires["fetch"]):
                wire.cut()
            cluster.revoke(package)
            saved = time.monotonic()
            time.sleep(MAX_AGE + 3)
            for wire in wires["agent"]:
                wire.mend()
            machines["timer stood still"].set(timer=paused - time.monotonic(), synchronised=True)
        late = time.monotonic() - saved
        served = [get(it.agent_url + path, timeout=40) for it in reversed(agents)]
        fetched = [clients[timer, "fetch"].fetch(package, patience=3) for timer in reversed(machines)]
        print("agents:", [status for status, _ in served], "fetches:", [it.code for it in fetched])
        require(served[1][0] not in (0, 200), f"cannot judge: the control's agent gave {served[1][0]}")
        fetched[1].refused("cannot judge: the control's fetch", STALE, REVOKED)
    ways = {
        "the agent, with all mirrors in reach": served[0][1] == package.data,
        "keel fetch, with none": bool(fetched[0].files),
    }
    wrong = [way for way, delivered in ways.items() if delivered]
    figure = f"{late:.0f} s after a revocation (max-age {MAX_AGE}), {len(wrong)} of 2 ways deliver the file: {wrong}"
    require(not wrong, figure)
    return figure


run_check(check)
