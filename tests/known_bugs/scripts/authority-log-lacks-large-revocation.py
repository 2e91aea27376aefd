"""Holds if `keel log` tells of every digest of a large revocation during which the leader was lost.

docs/incidents.md: the log "is saved with each write". A list of 60,000 digests from a threat
report, none of them in the catalog, is revoked. The leader is killed after the first part. `keel
revoke` goes on with the next leader, and exits 0.

Today the tombstones are saved some versions before their lines. The second attempt finds those
that were saved revoked already, so they never get a line: nothing says who revoked them, or
when.
Control: without the kill the log has every digest.
"""

import hashlib
import threading

from lib.authority_kit import Site
from lib.product import Lab, require, run_check, wait_for, wheel

DIGESTS, SAMPLE = 60_000, 300


def check(lab: Lab) -> str:
    folder = lab.folder()
    with Site(lab, authorities=3, mirrors=1, max_age=30, arguments=["--signers", "0"]) as site:
        site.publish(wheel(folder, "any", "1.0"))

        def unlogged(reason: str, kill: bool) -> int:
            targets = [f"sha256:{hashlib.sha256(f'{reason}{n}'.encode()).hexdigest()}" for n in range(DIGESTS)]
            (folder / reason).write_text("\n".join(targets))
            leader = site.leader()
            before = site.status_of(leader)["version"]

            def kill_after_one_part() -> None:
                wait_for(lambda: site.status_of(leader)["version"] > before, 100, "no part was saved", 0.002)
                leader.kill()

            killer = threading.Thread(target=kill_after_one_part if kill else None)
            killer.start()
            words = "revoke", "--from", folder / reason, "--reason", reason, "--yes", "--timeout", 60
            print(site.admin.keel(*words).ok("cannot judge: keel revoke").out.splitlines()[0])
            killer.join()
            events = (
                site.admin.keel("log", "--json", "--limit", 0, *targets[:: DIGESTS // SAMPLE])
                .ok("cannot judge: keel log")
                .json["events"]
            )
            told = {it for event in events if event["action"] == "revoke" for it in event["subjects"]}
            return sum(target not in told for target in targets[:: DIGESTS // SAMPLE])

        require(not unlogged("calm", kill=False), "cannot judge: the log lacks digests even without a kill")
        lacking = unlogged("interrupted", kill=True)
    figure = f"{lacking} of {SAMPLE} sampled digests of a confirmed revocation have no line in `keel log`"
    require(not lacking, figure)
    return figure


run_check(check)
