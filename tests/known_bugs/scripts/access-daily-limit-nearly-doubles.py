"""Holds if a token that "may revoke 5 a day by itself" cannot revoke more than 5 within an hour.

Today its day starts with its first revocation, and the count is dropped whole 24 hours later. So
after one revocation yesterday, 9 fit into a few minutes. The only replica's clock is moved to
pass the day.
Control: within the first day, the sixth revocation waits for a second person.
"""

import time

from lib.access_kit import clock_off_by, holder
from lib.product import Cluster, Lab, require, run_check

LIMIT, DAY = 5, 86400


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        replica, (env, offset) = cluster.authorities[0], clock_off_by(lab, 0)
        replica.kill()
        replica.start(env)
        replica.wait_healthy()
        cluster.admin.keel("admin", "second-person", LIMIT, "--dir", cluster.dir).ok("cannot judge: the limit")
        ana, digests = holder(cluster, "ana", "--scope", "revoke"), (f"sha256:{n:064x}" for n in range(1, 99))

        def revoked(seconds: int, tries: int) -> int:
            offset.with_name("next").symlink_to(str(seconds))
            offset.with_name("next").replace(offset)
            time.sleep(2)
            answers = (ana.keel("revoke", next(digests), "--reason", "test", "--yes", "--json") for _ in range(tries))
            return sum(not it.ok("cannot judge: keel revoke").json["awaiting"] for it in answers)

        first, late = revoked(0, 1), revoked(DAY - 300, LIMIT)
        require((first, late) == (1, LIMIT - 1), f"cannot judge: {first} and {late} were revoked in the first day")
        total = late + revoked(DAY + 60, LIMIT)
    figure = f"with a limit of {LIMIT} a day, one token revoked {total} digests by itself within 7 minutes"
    require(total <= LIMIT, figure)
    return figure


run_check(check)
