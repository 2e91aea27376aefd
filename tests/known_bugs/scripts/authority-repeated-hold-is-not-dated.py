"""Holds if a `keel release` that is under way does not end a later hold whose reason is part of the
earlier one's (STOP-9).

docs/incidents.md: "No command undoes a decision that was saved after it started." A package is
held as "suspected malware". One person releases it, and the write is delayed on its way for a
few seconds, within its `--timeout`. Meanwhile another person holds it as "malware", with exit 0.
Today a hold whose reason is found in the standing one saves nothing, not even its date. So the
release ends it, and the package installs everywhere. Control: with a reason in other words, the
new hold stands.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.product import REASON, REVOKED, Answer, Client, Cluster, Lab, Package, Proxy, Request, require, run_check, wheel


class Blip(Proxy):
    """Writes wait until the network is `back`."""

    waiting, back = threading.Event(), threading.Event()

    def answer(self, request: Request) -> Answer:
        if request.target.startswith("/v1/write"):
            self.waiting.set()
            self.back.wait(20)
        return super().answer(request)


def check(lab: Lab) -> str:
    packages = [wheel(lab.folder(), name, "1.0") for name in ("first", "second")]
    with Cluster(lab, mirrors=1) as cluster, ThreadPoolExecutor() as pool:
        cluster.publish(*packages)
        blip, config = Blip(lab, replica := cluster.authorities[0]), cluster.dir / "remote.toml"
        config.write_text((cluster.dir / "admin.toml").read_text().replace(f'"{replica.url}"', f'"{blip.url}"'))
        remote = Client(lab, config)

        def overlap(package: Package, reason: str) -> tuple[int, int]:
            cluster.admin.keel("hold", package.purl, "--reason", "suspected malware").ok("cannot judge: the first hold")
            blip.waiting.clear()
            blip.back.clear()
            release = pool.submit(remote.keel, "release", package.purl, "--reason", "false alarm")
            require(blip.waiting.wait(20), "cannot judge: the release sent nothing")
            time.sleep(2)
            cluster.admin.keel("hold", package.purl, "--reason", reason).ok("cannot judge: the second hold")
            blip.back.set()
            print(release.result().text)
            return release.result().code, cluster.client().fetch(package).code

        require(overlap(packages[0], REASON)[1] == REVOKED, "cannot judge: in the control the new hold ends too")
        released, fetched = overlap(packages[1], "malware")
    figure = f"the release that started before the new hold exits {released}, and a fetch of the package then exits {fetched}"
    require(fetched == REVOKED, figure)
    return figure


run_check(check)
