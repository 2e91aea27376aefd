"""Holds if public projects that came through a named upstream's redirect still get their releases and advisories after the upgrade.

pypiserver and GitLab redirect to the public index for what they lack. Under 0.4.0 every public project thus has such a named
upstream as its source. Right: after the upgrade `pip install lib` gives the newest release or a refusal, a pin of it is not
called absent, and a malware record holds its project. Promises: IN-1, IN-3, IN-7, IN-8, UPG-1.
Trigger: a plain upgrade.
Cause: intake/registry.py takes the redirect for a 404 that shows nothing, so these projects are never refreshed again. To
intake/copies.py they are not undecided, and intake/namesakes.py spares one as the team's own once the public one is deleted.
Control: 0.4.0 before the upgrade, and a project that is first used after it.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index, record
from intake_kit import Upstream, becomes, fetch_code
from operator2_kit import previous_release
from product import REVOKED, UNLISTED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    lib = [marked_wheel(lab, "lib", it, "public") for it in ("1.0", "2.0", "3.0")]
    bad, control = (marked_wheel(lab, it, "1.0", "malware") for it in ("bad", "control"))
    public, team, faults = (
        public_index(lab, lib[0], bad, control),
        Upstream(lab, marked_wheel(lab, "acme", "1.0", "team")),
        [],
    )

    def redirect(request):
        if request.path.startswith("/simple/") and request.path not in (
            "/simple/",
            "/simple/acme/",
        ):
            return 303, {"Location": public.url + request.path}, b""
        return None

    team.hook = redirect
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:team={team.url}/simple",
    ]
    cluster = Cluster(lab, mirrors=1, arguments=[*arguments, "--feed", public.feed])
    cluster.admin.env |= previous_release(lab)
    with cluster:
        cluster.client().fetch(lib[0], bad).delivered("cannot judge: a first fetch")
        public.add(lib[1])
        require(
            becomes(lambda: fetch_code(cluster, lib[1]) == 0, 20),
            "cannot judge: 0.4.0 takes no new release",
        )
        del cluster.admin.env["PYTHONPATH"]
        for node in (
            *cluster.having("intake"),
            *cluster.mirrors,
            *cluster.having("signer"),
            *cluster.authorities,
        ):
            node.kill()
            node.start()
            node.wait_healthy()
        require(
            becomes(lambda: fetch_code(cluster, control) == 0, 30),
            "cannot judge: no new project comes",
        )
        public.add(lib[2])
        desk = Desk(lab, cluster, public)
        faults += ["`pip install lib` exits 0 with 2.0, and not 3.0"] * (
            desk.install("lib") == "public 2.0"
        )
        faults += ["a fetch of 3.0 exits 5"] * (fetch_code(cluster, lib[2]) == UNLISTED)
        for number, package in enumerate((bad, control)):
            del public.projects[package.name]
            public.records.append(record(number, package.name, since="0"))
        public.records.append(record(2, "lib", "1.0"))
        for package in (control, lib[0]):
            require(
                becomes(lambda: fetch_code(cluster, package) == REVOKED, 60),
                "cannot judge: the control is not held",
            )
        time.sleep(2 * cluster.max_age)
        faults += ["deleted malware with a record installs"] * desk.install("bad").startswith(
            "malware"
        )
    return verdict(
        faults, 3, "things go wrong for public projects that had come through a redirect"
    )


run_check(check)
