"""Holds if `keel admin set-stores` does not undo, in the operator's folder, a change that it had to
wait for.

One operator withdraws the token of client.toml while the authority is slow. Another starts
`set-stores`, which waits for the folder's lock. Today it has read the folder's record before
that wait, and then writes that copy back. Both exit 0, but the folder has forgotten the
withdrawal: `keel token list` shows the leaked token as in force again, and `keel admin resend`
grants it again.
Control: the old token is refused once both commands have ended.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.authority_kit import Site, accepted, token_in
from lib.product import Lab, paused, require, run_check, wait_for
from lib.store_kit import Store, stores_file


def check(lab: Lab) -> str:
    stores = stores_file(lab, Store(lab, "eu", "eu"), Store(lab, "us", "us"))
    with Site(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        withdraw, record = ("token", "withdraw", "client", "--yes"), cluster.dir / "deployment.json"
        cluster.operate(*withdraw).ok("cannot judge: an earlier withdrawal")
        leaked, before = token_in(cluster.dir / "client.toml"), record.read_bytes()
        pool = ThreadPoolExecutor()
        with paused(*cluster.authorities):
            first = pool.submit(cluster.operate, *withdraw, "--timeout", 60)
            wait_for(lambda: record.read_bytes() != before, 90, "cannot judge: the withdrawal did not begin")
            second = pool.submit(cluster.operate, "admin", "set-stores", stores)
            time.sleep(5)
        first.result().ok("cannot judge: keel token withdraw")
        print(second.result().text.strip())
        require(cluster.try_up(), "cannot judge: the cluster does not serve")
        require(not accepted(replica := cluster.authorities[0], leaked), "cannot judge: it was not withdrawn")
        print(listed := cluster.operate("token", "list").out)
        print(cluster.operate("admin", "resend").text.strip())
        time.sleep(2)
        revived = accepted(replica, leaked)
    count = sum(line.split()[:1] == ["client"] for line in listed.splitlines())
    figure = f"`keel token list` has {count} tokens named client; after `resend` the withdrawn one works: {revived}"
    require(count == 1 and not revived, figure)
    return figure


run_check(check)
