"""Holds if a team's package that intake has compared installs during a public outage, also in the middle of the upgrade.

Promises: P5, UPG-1. Trigger: the upgrade from 666948e4 has reached intake, the machines and the mirrors, but not the replicas.
The team's index is a named upstream, the machine names the public one, and that goes down. It has no list of names, as with npm.
Cause: intake/copies.py, `for_listing`, takes a project for compared only if the catalog says so, and `_record` saves nothing
before format 5. That this very process has finished the comparison counts for 60 s.
Control: a second cluster, whose replica is upgraded too.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import operator2_kit
from intake2_kit import Desk, marked_wheel, public_index
from intake_kit import Upstream
from product import Cluster, require, run_check

operator2_kit.PREVIOUS = "666948e47293f816f20afd184dbdf80c25e3f8fb"


def check(lab):
    public, team = public_index(lab), Upstream(lab, marked_wheel(lab, "acme-lib", "1.0", "team"))
    page = public._page
    public._page = lambda handler: (
        (404, {}, b"") if handler.path.rstrip("/") == "/simple" else page(handler)
    )
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:team={team.url}/simple",
        "--signers",
        0,
    ]
    whole, half = (Cluster(lab, mirrors=1, max_age=30, arguments=arguments) for _ in range(2))
    half.admin.env |= operator2_kit.previous_release(lab)
    with whole, half:
        for node in (*half.having("intake"), *half.mirrors):
            node.kill(), node.start(), node.wait_healthy()
        desks = [Desk(lab, it, public) for it in (whole, half)]
        require(
            all(it.install("acme-lib") == "team 1.0" for it in desks),
            "cannot judge: the first install failed",
        )
        public.outage = 503, {}, b""
        time.sleep(65)
        control, got = (it.install("acme-lib") for it in desks)
        print(desks[1].last.text[-600:])
    require(control == "team 1.0", f"cannot judge: the control gives {control}")
    require(
        got == "team 1.0",
        f"before the replicas' upgrade, the team's own package gives {got} while the public index is down",
    )
    return "it installs"


run_check(check, setup=not Path(".venv/bin/keel").exists())
