"""Holds if a release installs as soon as its publish has returned, also while others are publishing
(CMD-2).

docs/commands.md: a script needs no sleep between a publish and an install. Here uv is pointed at
the agent by hand, as docs/agent.md allows, and two other jobs publish all the while, as intake
does in any real cluster. Mirrors then gather their pushes for up to 2.5 s, and today the agent
lists the project as of its last beat without asking for a newer one. So uv is told that the
version does not exist. Control: the same install works when it is repeated after a pause.
"""

import sys
import threading
import time

from lib.product import Cluster, Lab, require, run_check, wheel
from lib.run_kit import machine, programs

ROUNDS = 10


def check(lab: Lab) -> str:
    done, missed = threading.Event(), []
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        client = machine(cluster, lab.nowhere, programs(lab, uv="uv"))
        cluster.publish(wheel(lab.folder(), "lib", "1.0"))
        client.run("true").ok("cannot judge: starting the agent")

        def installs(version: str) -> bool:
            where = ["--python", sys.executable, "--target", lab.folder(), "--index-url", f"{client.agent_url}/pypi/simple/"]
            return client.plain("uv", "pip", "install", "--no-cache", *where, f"lib=={version}").code == 0

        def others(name: str) -> None:
            for number in range(10_000):
                if not done.is_set():
                    cluster.try_publish(wheel(lab.folder(), name, f"1.{number}"))

        require(installs("1.0"), "cannot judge: the first install")
        jobs = [threading.Thread(target=others, args=[name], daemon=True) for name in ("one", "two")]
        for job in jobs:
            job.start()
        time.sleep(8)
        for version in (f"2.{number}" for number in range(ROUNDS)):
            cluster.publish(wheel(lab.folder(), "lib", version))
            missed += [version] * (not installs(version))
        done.set()
        for job in jobs:
            job.join()
        time.sleep(4)
        require(all(map(installs, missed)), "cannot judge: it fails after a pause too")
    figure = f"{len(missed)} of {ROUNDS} installs were told that the release just published does not exist"
    require(not missed, figure)
    return figure


run_check(check, setup=False)
