"""Holds if a `keel release` that waits for the authority does not end a hold that was saved after
it started (STOP-9).

docs/incidents.md: "No command undoes a decision that was saved after it started." One person
releases a package, while their network is away for a few seconds, so the command waits, as
`--timeout` allows. Meanwhile another person holds that package for a new and graver reason, with
exit 0. Today the release is dated by the version that the leader has when it is first reached,
and not by its start. So it ends the new hold too, exits 0, and the package installs everywhere.
Control: if the network fails just after the leader was first reached, the new hold stands.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.product import REASON, REVOKED, Answer, Client, Cluster, Lab, Package, Proxy, Request, require, run_check, wheel


class Blip(Proxy):
    """Requests whose path starts with `late` wait until the network is `back`."""

    late, waiting, back = "/", threading.Event(), threading.Event()

    def answer(self, request: Request) -> Answer:
        if request.target.startswith(self.late):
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

        def overlap(package: Package, late: str) -> tuple[int, int]:
            cluster.admin.keel("hold", package.purl, "--reason", "licence unclear").ok("cannot judge: the first hold")
            blip.late = late
            blip.waiting.clear()
            blip.back.clear()
            release = pool.submit(remote.keel, "release", package.purl, "--reason", "licence is fine")
            require(blip.waiting.wait(20), "cannot judge: the release sent nothing")
            time.sleep(2)
            cluster.admin.keel("hold", package.purl, "--reason", REASON).ok("cannot judge: the second hold")
            blip.back.set()
            print(release.result().text)
            return release.result().code, cluster.client().fetch(package).code

        require(overlap(packages[0], "/v1/write")[1] == REVOKED, "cannot judge: in the control the new hold ends too")
        released, fetched = overlap(packages[1], "/")
    figure = f"the release that started before the new hold exits {released}, and a fetch of the package then exits {fetched}"
    require(fetched == REVOKED, figure)
    return figure


run_check(check)
