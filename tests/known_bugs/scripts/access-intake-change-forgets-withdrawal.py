"""Holds if a change of intake's settings does not undo, in the operator's folder, a withdrawal that
was saved meanwhile.

One operator runs `keel up --stores FILE --reserve PREFIX`, which first restarts the replicas in
turn. While it waits for one of them, another operator withdraws a stolen token that may revoke.
Today the first command then stores intake's settings by writing back the record that it read at
its start. Both exit 0, but the folder has forgotten the withdrawal: `keel token list` has the
stolen token again, and `keel admin resend` grants it again.
Control: the token is refused once both commands have ended.
"""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from lib.authority_kit import Site, accepted, token_in
from lib.product import Lab, StaticRegistry, require, run_check, wait_for
from lib.store_kit import Store, stores_file


def check(lab: Lab) -> str:
    stores = stores_file(lab, Store(lab, "eu", "eu"), Store(lab, "us", "us"))
    options = ["--signers", 0, "--upstream", f"npm={StaticRegistry(lab).npm}"]
    with Site(lab, authorities=3, mirrors=1, arguments=options) as site:
        withdraw, admin = ("token", "withdraw", "stolen", "--yes", "--timeout", 60), site.admin
        site.operate("token", "issue", "stolen", "--scope", "revoke", "--out", file := lab.folder() / "stolen.toml").ok(
            "cannot judge: issue"
        )
        leaked = token_in(file)
        words = [lab.keel, "up", "--stores", stores, "--reserve", "npm/@acme/", "--dir", site.dir, "--timeout", "60"]
        change = subprocess.Popen(words, env=admin.env, cwd=admin.home, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        wait_for(
            lambda: not all(it.processes() for it in site.authorities), 30, "cannot judge: no replica was restarted", every=0.01
        )
        os.kill(change.pid, signal.SIGSTOP)  # as a replica that is slow to return would keep it waiting
        withdrawal = ThreadPoolExecutor().submit(site.operate, *withdraw)
        wait([withdrawal], timeout=15)
        os.kill(change.pid, signal.SIGCONT)
        withdrawal.result().ok("cannot judge: keel token withdraw")
        print("keel up exits", change.wait(100))
        replica = next(it for it in site.authorities if it.healthy())
        require(not accepted(replica, leaked), "cannot judge: it was not withdrawn")
        listed = "stolen" in site.operate("token", "list").out.split()
        print(site.operate("admin", "resend").text.strip())
        time.sleep(2)
        revived = accepted(replica, leaked)
    figure = f"`keel token list` has the withdrawn token: {listed}; after `resend` it works: {revived}"
    require(not (listed or revived), figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
