"""Holds if a newly added private npm registry whose login is wrong gives none of its names to the public one.

Such a registry answers its ping, and hides every package behind a 404, as npm's and GitHub's do.
Right: the team's package is unavailable until the login is mended, and is then the team's. Promises: IN-6, IN-3.
Cause: intake/witnesses.py, `Witnesses.find`, takes an answered ping with no list of names for an empty registry, although npm's
first page never lists any. The stranger's file is admitted, which keeps the name public.
Control: the login works from the start.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import npm_package
from intake_kit import Upstream
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    ours, theirs = (
        npm_package(lab.folder(), "acme-lib", description=it) for it in ("team", "stranger")
    )

    def whose(cluster: Cluster) -> str:
        fetched = cluster.client().fetch(ours, patience=10)
        return (
            "team"
            if fetched.right
            else "stranger"
            if theirs.data in fetched.files.values()
            else f"exit {fetched.code}"
        )

    for is_control in (True, False):
        public, team = Upstream(lab, npm_package(lab.folder(), "ms"), theirs), Upstream(lab, ours)
        if not is_control:
            team.hook = lambda request: (
                None if request.path == "/-/ping" else (404, {}, b'{"error": "Not found"}')
            )
        arguments = [
            "--upstream",
            f"npm={public.url}",
            "--upstream",
            f"npm:team={team.url.replace('//', '//keel:secret@')}",
        ]
        with Cluster(lab, mirrors=1, arguments=arguments) as cluster:
            first, team.hook = whose(cluster), None
            later = whose(cluster)
        require(
            not is_control or first == later == "team", f"cannot judge: the control gives {first}"
        )
    figure = f"with a wrong login the fetch gives: {first}; once it is mended: {later}"
    require("stranger" not in (first, later), figure)
    return figure


run_check(check)
