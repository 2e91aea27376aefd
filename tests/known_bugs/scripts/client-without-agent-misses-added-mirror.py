"""Holds if a machine that runs no agent goes on installing from a mirror that was added (P5).

"Installs of valid packages keep working from any reachable mirror", and `learn-mirrors`, which
is on by default, says "Follow the cluster's additions and removals of mirrors". A mirror is
added. The machine then fetches for three `max-age`, from a catalog that lists it. The first
mirror dies. Today only an agent ever reads that list, so `keel fetch` refuses every file,
although the added mirror serves. Control: a machine with the same file and a running agent goes
on.
"""

import shutil
import time
from pathlib import Path

from lib.authority_kit import Site
from lib.product import Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    early, late = (wheel(lab.folder(), name, "1.0") for name in ("early", "late"))
    with Site(lab, mirrors=1, arguments=["--signers", 0]) as site:
        site.publish(early, late)
        given = {"KEEL_CONFIG": str(shutil.copy(site.dir / "client.toml", lab.folder()))}
        plain, with_agent = site.client(env=given), site.client(env=given)
        with_agent.run("true").ok("cannot judge: starting an agent")
        site.operate("admin", "add-mirror", "added").ok("cannot judge: add-mirror")
        require(site.try_up(), "cannot judge: the cluster does not serve")
        until = time.monotonic() + 3 * site.max_age
        while time.monotonic() < until:
            plain.fetch(early).delivered("cannot judge: a fetch while both mirrors run")
            with_agent.run("true")
            time.sleep(2)
        next(it for it in site.mirrors if it.name != "added").kill()
        with_agent.fetch(late, patience=10).delivered("cannot judge: the machine with an agent")
        fetched = plain.fetch(late, patience=10)
        print(fetched.result.text.strip())
    figure = f"with the added mirror serving and the first one dead, a fetch on a machine without an agent exits {fetched.code}"
    require(fetched.right, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
