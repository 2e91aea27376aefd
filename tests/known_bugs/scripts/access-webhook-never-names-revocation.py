"""Holds if a revocation is posted although 20 holds came before it while the receiver was down.

The manual says that what fails is sent again. Today a message has the oldest 20 events, only
counts the rest, and they are then taken as told. So a short outage, or one batch of a feed's
holds, leaves a revocation's package, reason and author unposted for good. The protocol's page
does state the limit of 20.
Control: a revocation made during an outage with no holds before it is posted afterwards.
"""

import time

from lib.access_kit import Receiver
from lib.product import Cluster, Lab, require, run_check, tarball, wait_for


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        folder = lab.folder()
        control, bad, *held = packages = [tarball(folder, f"package-{n}", "1.0.0") for n in range(22)]
        cluster.publish(*packages)
        receiver = Receiver(cluster)

        def named(package) -> bool:
            return any(package.purl in it.get("targets", ()) for it in receiver.events)

        receiver.status = 503
        cluster.revoke(control)
        time.sleep(1.5)
        receiver.status = 200
        wait_for(lambda: named(control), 30, "cannot judge: nothing is sent again")
        receiver.status, before = 503, len(receiver.events)
        for package in held:
            cluster.admin.keel("hold", package.purl, "--reason", f"{package.name} looks odd").ok("cannot judge: a hold")
        cluster.revoke(bad)
        receiver.status = 200
        wait_for(lambda: len(receiver.events) > before, 90, "cannot judge: nothing came after the outage")
        time.sleep(10)
        told = named(bad)
    figure = f"a revocation that followed 20 holds in a receiver's outage was {'posted' if told else 'never named'}"
    require(told, figure)
    return figure


run_check(check)
