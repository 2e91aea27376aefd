"""Holds if a webhook hears that there is no leader, as long as a replica with its data runs.

Of three replicas, one is down, and the first has lost its disk and runs again, empty. So
installs are about to stop, and a person is needed. Today the third replica leaves the alarm to
the first, since that answers. The first has no catalog and so knows no webhook, and nothing is
ever posted.
Control: once the empty replica is stopped too, the third posts the alarm.
"""

import shutil
import time

from lib.access_kit import Receiver
from lib.product import Cluster, Lab, require, run_check, wait_for, wheel

WAIT = 30  # seconds, in which an alarm is due many times over


def check(lab: Lab) -> str:
    with Cluster(lab, authorities=3, mirrors=1, arguments=["--signers", 0]) as cluster:
        cluster.publish(package := wheel(lab.folder(), "valid", "1.0"))
        receiver, (first, second, third) = Receiver(cluster), cluster.authorities

        def told() -> bool:
            return any("no leader" in it or "newest beat" in it for it in receiver.texts("alarm"))

        third.pause()  # so that it does not see the short time before the first is back
        first.kill()
        second.kill()
        shutil.rmtree(first.dir)
        first.start()
        wait_for(lambda: first.get("/v1/status")[0] == 200, 30, "cannot judge: the empty replica did not start")
        third.resume()
        receiver.events.clear()
        deadline = time.monotonic() + WAIT
        while not told() and time.monotonic() < deadline:
            time.sleep(0.5)
        heard, code = told(), cluster.client().fetch(package, patience=3).code
        print(*receiver.texts("alarm"), sep="\n")
        require("no leader" in cluster.admin.keel("status").text, "cannot judge: there is a leader")
        first.kill()
        wait_for(told, WAIT, "cannot judge: no alarm even without the empty replica")
    figure = f"{WAIT} s without a leader, a fetch exits {code}, and the webhook was {'told' if heard else 'not told'}"
    require(heard, figure)
    return figure


run_check(check)
