"""Holds if mirrors keep their beats fresh while one replica of five is dead and its name fails only
after 10 s, as when its site's name servers have died with it, and the other replicas are
restarted one at a time (P5).

Today a mirror looks that name up again for every call, in two threads, and a look-up that was
given up stays in their queue. The queue grows while the name is silent, and every new connection
waits behind it, also to a node whose name resolves at once. So no mirror finds a replica again,
and all installs are refused though a majority is well.
Control: with the same name failing at once, the same steps refuse nothing.
"""

import time
from pathlib import Path

from lib.product import Cluster, Fetched, Lab, require, run_check, wheel
from lib.time_kit import SILENT_ZONE, Machine, beat_age, described

MAX_AGE = 20


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "bystander", "1.0")
    with Cluster(lab, authorities=5, mirrors=2, max_age=MAX_AGE) as cluster:
        cluster.publish(package)
        (*live, dead), machine = cluster.authorities, Machine(lab)
        for node in cluster.mirrors:
            config = Path(described(cluster, node)["config"])
            text = config.read_text().replace(f'"{dead.url}"', f'"https://replica{SILENT_ZONE}:7443"')
            for url in (f'"{replica.url}"' for replica in live):
                text = text.replace(url, url.replace("127.0.0.1", "localhost"))
            node.kill()
            config.write_text(text)
            node.start(machine.env)
        dead.kill()
        for node in cluster.mirrors:
            node.wait_healthy()
        users = [cluster.client(mirror) for mirror in cluster.mirrors]

        def after_use_and_restarts() -> Fetched:
            for user in users * 15:
                user.run("true")
                time.sleep(0.3)
            for replica in live:
                replica.kill()
                replica.start()
                replica.wait_healthy()
                time.sleep(1)
            time.sleep(MAX_AGE)
            return cluster.client().fetch(package, patience=10)

        after_use_and_restarts().delivered("cannot judge: with a name that fails at once")
        machine.set(resolver=10)
        fetched = after_use_and_restarts()
        ages = [round(beat_age(mirror)) for mirror in cluster.mirrors]
        require(min(map(beat_age, live)) < MAX_AGE / 2, "cannot judge: the authority makes no beats")
    figure = (
        f"with four live replicas, the mirrors' beats are {ages} s old (max-age {MAX_AGE}), and a valid fetch "
        f"gives exit {fetched.code}"
    )
    require(fetched.right, figure)
    return figure


run_check(check)
