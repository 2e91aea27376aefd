"""Holds if a withdrawn token is of no use at a time signer either (`keel token withdraw`: "Make a
token useless").

Today a signer keeps every token that it has once accepted until it restarts, and goes on giving
its status and its metrics for it. docs/threat-model.md admits that. Nothing there can write.
Control: the token works at the signer before, and a replica refuses it afterwards.
"""

import json
import time
from pathlib import Path

from lib.access_kit import ask, holder, token_in
from lib.product import Cluster, Lab, require, run_check, wait_for


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, arguments=["--signers", 1]) as cluster:
        require(signers := cluster.having("signer"), "cannot judge: there is no signer")
        status = signers[0].url + "/v1/status"
        token = token_in(Path(holder(cluster, "leaked").env["KEEL_CONFIG"]))
        wait_for(lambda: ask(status, token)[0] == 200, 20, "cannot judge: the signer refuses a new token")
        cluster.admin.keel("token", "withdraw", "leaked", "--yes", "--dir", cluster.dir).ok("cannot judge: withdraw")
        require(ask(cluster.authorities[0].url + "/v1/status", token)[0] == 401, "cannot judge: not withdrawn")
        deadline = time.monotonic() + 6 * cluster.max_age
        while (answer := ask(status, token))[0] == 200 and time.monotonic() < deadline:
            time.sleep(1)
    if answer[0] == 200:
        require(False, f"after six times max-age the withdrawn token still gets the status of {json.loads(answer[1])['name']}")
    return f"the signer answers the withdrawn token with {answer[0]}"


run_check(check)
