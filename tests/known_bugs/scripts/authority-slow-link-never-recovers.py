"""Holds if a replica that restarts behind a slow link catches up (REC-1, REC-2).

One replica of three is down while 60,000 digests are revoked, which is 7.5 MB of log. It starts
again on its own disk. Its links carry 5 Mbit/s each and never pause, so 12 s would do. Today it
asks for 2 MB at a time, asks again every 0.7 s, gives up after 2.5 s and drops the answer that
then comes. The copies queue ahead of the next round's messages. So it downloads the same entries
again and again, applies none, and stays "recovering", so the cluster has no replica to spare.
Controls: behind the same links it catches up with a small revocation, and with the large one
once they are fast.
"""

import json
import os
import time

from lib.intake_kit import becomes
from lib.product import REASON, Lab, Node, require, run_check
from lib.time_kit import Bandwidth, Fleet, Wire

MBIT, DIGESTS, PATIENCE, FAST = 5, 60_000, 90, 1e10


def status(node: Node) -> dict:
    code, body = node.get("/v1/status", timeout=2)
    return json.loads(body) if code == 200 else {}


def check(lab: Lab) -> str:
    fleet = Fleet(lab, 30, {"a": {"authority": 1, "mirror": 1}, "b": {"authority": 1}, "c": {"authority": 1}})
    *near, far = (node for node in fleet.nodes if node.role == "authority")
    links = {node.url: Bandwidth(MBIT * 1e6 / 8) for node in near}
    fleet.route([far], {url: Wire(url, link) for url, link in links.items()})
    fleet.start()

    def miss(count: int) -> int:
        """It is down during a revocation. Returns that one's version."""
        far.kill()
        (listed := lab.folder() / "digests").write_text("".join(f"sha256:{os.urandom(32).hex()}\n" for _ in range(count)))
        words = "revoke", "--from", listed, "--reason", f"{REASON}, from a threat report", "--yes", "--json"
        version = fleet.admin.keel(*words).ok("cannot judge: keel revoke").json["version"]
        time.sleep(4)
        far.start()
        return version

    def reaches(version: int, seconds: float) -> bool:
        return becomes(lambda: status(far).get("version", 0) >= version and far.healthy(), seconds)

    require(reaches(miss(100), 30), "cannot judge: it does not catch up with a small revocation")
    version, began = miss(DIGESTS), time.monotonic()
    caught_up, last = reaches(version, PATIENCE), status(far)
    carried = sum(link.carried for link in links.values())
    figure = (f"after {time.monotonic() - began:.0f} s and {carried / 1e6:.0f} MB at {MBIT} Mbit/s, the replica is"
              f" {last.get('state')}, at version {last.get('version')} of {version}")  # fmt: skip
    for link in links.values():
        link.rate = FAST
    require(reaches(version, 60), "cannot judge: it does not catch up over fast links either")
    require(caught_up, figure)
    return figure


run_check(check)
