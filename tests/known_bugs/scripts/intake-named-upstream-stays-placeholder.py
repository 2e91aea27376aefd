"""Holds if a team's index that has been serving its packages is believed when it says that it lacks a name.

The machine's only index is the team's, which is a named upstream. The team's packages have been installed from it through keel.
It lacks `acme-new`, which is not uploaded yet or whose folder is lost, and a stranger has that name on the public index.
Right: not found, as with pip alone. Promise: IN-6, "keel never answers in another index's name with other bytes"; the manual's
exception is only for "a default index that has never been seen to list a project".
Cause: agent/indexes.py marks a host as having projects only in `_compare` and `_mark_if_it_has`. `_offered` returns before
those for a project whose source is that very index, so a named upstream counts as an empty placeholder for ever.
Control: the same after the index has also listed a copy of a public project, which does mark it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index
from intake_kit import Upstream
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    common, faults = marked_wheel(lab, "common", "1.0", "public"), []
    public = public_index(lab, common, marked_wheel(lab, "acme-new", "99.0", "stranger"))
    for is_control in (True, False):
        team = Upstream(lab, marked_wheel(lab, "acme-lib", "1.0", "team"))
        arguments = [
            "--upstream",
            f"pypi={public.url}/simple",
            "--upstream",
            f"pypi:team={team.url}/simple",
        ]
        with Cluster(lab, mirrors=1, max_age=30, arguments=arguments) as cluster:
            desk = Desk(lab, cluster, team)
            if is_control:
                cluster.client().fetch(common).delivered("cannot judge: a public package")
                team.add(common)
                require(
                    desk.install("common") == "public 1.0",
                    "cannot judge: the copy does not install",
                )
            for tool in ("pip", "uv"):
                require(
                    (got := desk.install("acme-lib", tool=tool)) == "team 1.0",
                    f"cannot judge: the team's package gives {got}",
                )
                require(
                    desk.install("acme-new", tool=tool, keel=False).startswith("exit"),
                    f"cannot judge: {tool} alone finds it",
                )
                if not (got := desk.install("acme-new", tool=tool)).startswith("exit"):
                    require(not is_control, f"cannot judge: the control gives {got}")
                    faults.append(f"{tool} exits {desk.last.code} with the {got}")
    return verdict(faults, 2, "installers get a stranger's package in the name of the team's index")


run_check(check)
