"""Holds if a record of the company's own feed counts as private, also while a public feed has not yet been read.

Right: its open range holds the team's package, and no private name is asked for at the public upstream. Promises: IN-8, STOP-4, IN-5.
Trigger: intake has started with an empty folder, and the public feed is down, or only slower than the company's.
Cause: intake/advisories.py, `is_public`, asks `FeedIds.may_have`, which is true of every id until that feed has been read whole.
So namesakes.py spares the team's package as a stranger's namesake, and unlisted.py asks the public upstream for the names.
Control: the same kinds of record while the public feed has been read.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import marked_wheel, public_index, record
from intake_kit import Upstream, becomes, fetch_code
from product import REVOKED, Cluster, require, run_check


def check(lab):
    control, bad, *own = (
        marked_wheel(lab, f"acme-{it}", "1.0", "team")
        for it in ("control", "lib", "first", "second")
    )
    public, team, ours, theirs, faults = (
        public_index(lab),
        Upstream(lab, control, bad),
        Upstream(lab),
        Upstream(lab),
        [],
    )
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:team={team.url}/simple",
    ]
    arguments += ["--feed", ours.feed.replace("//", "//me:password@"), "--feed", theirs.feed]

    def leaked():
        return sorted({path for _, path in public.asked if "acme" in path})

    with Cluster(lab, mirrors=1, arguments=arguments) as cluster:
        cluster.publish(*own)
        cluster.client().fetch(control, bad).delivered("cannot judge: the first fetch")
        ours.records = [record(1, control.name, since="0"), record(2, own[0].name, "0.9")]
        require(
            becomes(lambda: fetch_code(cluster, control) == REVOKED, 20),
            "cannot judge: the control is not held",
        )
        time.sleep(8)
        require(not leaked(), f"cannot judge: the control leaks {leaked()}")
        (intake,) = cluster.having("intake")
        intake.kill()
        shutil.rmtree(intake.dir)
        theirs.outage = 503, {}, b""
        intake.start(), intake.wait_healthy()
        ours.records = [
            *ours.records,
            record(3, bad.name, since="0"),
            record(4, own[1].name, "0.9"),
        ]
        if not becomes(lambda: fetch_code(cluster, bad) == REVOKED, 25):
            theirs.outage = None
            heals = becomes(lambda: fetch_code(cluster, bad) == REVOKED, 25)
            faults.append(
                f"{bad.name} is not held"
                + ("" if heals else ", even 25 s after the public feed's return")
            )
            print("a fetch exits", fetch_code(cluster, bad))
        time.sleep(8)
        faults += [f"the public upstream is asked for {leaked()}"] * bool(leaked())
    return verdict(faults, 2, "rules for the company's own feed are broken")


run_check(check, setup=not Path(".venv/bin/keel").exists())
