"""A gateway should refuse a withdrawn token, also while one of its mirrors is cut off from the authority.

Promises: ACC-3, GW-3. Trigger: one of two mirrors cannot reach the other nodes, and the gateway still reaches both. A token
is withdrawn. Long after `max-age` it still downloads through the gateway, also what was published after the withdrawal.
Cause: `Tokens._ask` in gateway/tokens.py asks a second mirror after a refusal, and one "yes" wins. `/v1/reader` does not
say of which version it speaks, and a mirror answers it however old its beat is.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import token_in
from operator2_kit import Gateway, behind_wires, issue, operate
from product import Cluster, get, require, run_check, wheel

TRIES = 5


def check(lab):
    with Cluster(lab, mirrors=2) as cluster:
        cluster.publish(first := wheel(lab.folder(), "first", "1.0"))
        wires = behind_wires(cluster, cluster.mirrors[1])
        gateway = Gateway(cluster)
        tokens = {name: token_in(issue(cluster, name)) for name in ("control", "leaver")}
        for token in tokens.values():
            require(
                get(gateway.link(first, token), token, 30)[1] == first.data,
                "cannot judge: a valid token got nothing",
            )

        def downloads_after_withdrawal(name):
            operate(cluster, "token", "withdraw", name, "--yes").ok(
                "cannot judge: keel token withdraw"
            )
            cluster.publish(later := wheel(lab.folder(), f"after-{name}", "1.0"))
            time.sleep(2 * cluster.max_age)
            url, got = gateway.link(later, cluster.token), 0
            require(
                get(url, cluster.token, 30)[1] == later.data,
                "cannot judge: the gateway serves no valid token",
            )
            for _ in range(TRIES):
                got += get(url, tokens[name], 30)[1] == later.data
                time.sleep(2.2)
            return got

        require(
            not downloads_after_withdrawal("control"),
            "cannot judge: a withdrawn token reads with no fault at all",
        )
        for wire in wires:
            wire.cut()
        got = downloads_after_withdrawal("leaver")
    require(
        not got,
        f"2 to 3 max-age after its withdrawal, a token got a file published since, in {got} of {TRIES} tries",
    )
    return "the withdrawn token got nothing"


run_check(check)
