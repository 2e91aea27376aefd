"""Holds if a team's project stays with its named upstream although a stranger has uploaded its file publicly, beside a 99.0.

Right: `pip install acme-lib` goes on getting the team's. Promises: IN-6, IN-14 (only a project of which the named upstream
has nothing but copies moves).
Trigger: the team's index needs no login and states no times, and the stranger's upload is earlier than the cluster's first
listing. Or it is at any later time, if the default upstream states no times, as a caching proxy with HTML pages does.
Cause: intake/copies.py, `_are_copies` and `_objection`, cannot tell who copied whom: the team's files are dated by their first
listing here, and a public file with no time counts as the older one.
Control: the stranger has only 99.0.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index
from product import Cluster, Lab, require, run_check
from reportkit import Plain


def check(lab: Lab) -> str:
    public, team = public_index(lab), Plain(lab)
    ours = {
        name: marked_wheel(lab, name, "1.0", "team")
        for name in ("acme-control", "acme-early", "acme-late")
    }
    theirs = {name: marked_wheel(lab, name, "99.0", "stranger") for name in ours}
    for it in ours.values():
        team.add_pypi(it.name, it.path.name, it.data)
    for it in (theirs["acme-control"], theirs["acme-early"], ours["acme-early"]):
        public.add(it)
    public.projects[
        "acme-late"
    ] = {}  # so that the list of names has it. Its page is HTML, with no times
    public.hook = lambda request: (
        Plain.answer(public, request) if "/simple/acme-late" in request.path else None
    )
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:team={team.url}/simple",
    ]
    with Cluster(lab, mirrors=1, max_age=30, arguments=arguments) as cluster:
        cluster.client().fetch(*ours.values()).delivered("cannot judge: the team's packages")
        time.sleep(2)
        for it in (ours["acme-late"], theirs["acme-late"]):
            public.add_pypi(it.name, it.path.name, it.data)
        desk = Desk(lab, cluster, public)
        print(got := {name: [desk.install(name), desk.install(name)] for name in ours})
    require(
        got.pop("acme-control") == ["team 1.0"] * 2,
        "cannot judge: the control does not get the team's",
    )
    faults = [name for name, both in got.items() if "stranger 99.0" in both]
    return verdict(faults, 2, "admitted projects of the team go to a stranger, whose 99.0 installs")


run_check(check)
