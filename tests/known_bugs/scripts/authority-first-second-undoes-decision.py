"""A release must not end a hold that was saved after the release had started (STOP-4, STOP-9 of 0.4.0).

`keel release` is started for an old hold, over a link on which its first request takes 0.8 s. Once that request is on
its way, somebody else holds the version for a new reason, and is told that this is saved.
Right: the new hold stands. Today the release ends it and exits 0. The manual admits this (LESS-40).
Cause: `seen.version_now` takes any answer within a second for the state at the command's start.
Control: if the request takes 1.5 s, the new hold stands.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from product import REASON, Cluster, Proxy, require, sleep_until, wheel


class Slow(Proxy):
    """It keeps the next request for `seconds`, and meanwhile calls `meanwhile`."""

    meanwhile, seconds, took, lock = None, 0.0, 0.0, threading.Lock()

    def answer(self, request):
        with self.lock:
            if meanwhile := self.meanwhile:
                self.meanwhile, began = None, time.monotonic()
                meanwhile()
                sleep_until(began + self.seconds)
                self.took = time.monotonic() - began
        return super().answer(request)


def check(lab):
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        proxy, config = Slow(lab, cluster.authorities[0]), cluster.dir / "far.toml"
        config.write_text(
            (cluster.dir / "admin.toml").read_text().replace(cluster.authorities[0].url, proxy.url)
        )

        def fetch_afterwards(name, seconds):
            cluster.publish(package := wheel(lab.folder(), name, "1.0"))
            cluster.admin.keel("hold", package.purl, "--reason", "old").ok(
                "cannot judge: keel hold"
            )
            holds = []
            proxy.seconds = seconds
            proxy.meanwhile = lambda: holds.append(
                cluster.admin.keel("hold", package.purl, "--reason", REASON)
            )
            print(
                cluster.admin.keel("release", package.purl, env={"KEEL_CONFIG": str(config)}).text
            )
            require(holds and not holds[0].code, "cannot judge: the new hold was not saved")
            return cluster.client().fetch(package).code

        require(
            fetch_afterwards("control", 1.5) == 3,
            "cannot judge: the hold is undone after 1.5 s too",
        )
        for attempt in range(5):
            code = fetch_afterwards(f"lib-{attempt}", 0.8)
            if proxy.took < 0.9:
                require(
                    code == 3,
                    f"a release ended a hold that was saved after its start: a fetch exits {code}",
                )
                return "the later hold stands"
    require(False, "cannot judge: this machine is too slow to save a hold in 0.8 s")
    return None


run(check)
