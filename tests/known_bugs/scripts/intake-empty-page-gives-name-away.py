"""Holds if a named upstream that answers every request with an empty page does not lose its names
to the public one.

docs/intake.md: "While a named upstream fails, new projects are unavailable." The team's index
has supplied a project before. Then it lists no file for any project, also not for that one, as
an index does while its storage is not mounted. Intake calls that an outage for the project that
it knows. For a new name it today passes the empty page over, and asks for no witness. It admits
the stranger's namesake, and the name stays public after the index is back.
Control: while the index answers 404 for everything, the name is unavailable, and it is the
team's afterwards.
"""

import json

from lib.intake_kit import Upstream, becomes
from lib.product import Cluster, Lab, require, run_check, wheel

GONE = 404, {"Content-Type": "text/plain"}, b"not found"


def empty_html(handler):
    name = handler.path.strip("/").rpartition("/")[2]
    page = f"<!DOCTYPE html><html><head><title>Links for {name}</title></head><body><h1>Links for {name}</h1></body></html>"
    return 200, {"Content-Type": "text/html"}, page.encode()


def empty_json(handler):
    page = {"meta": {"api-version": "1.0"}, "name": handler.path.strip("/").rpartition("/")[2], "files": []}
    return 200, {"Content-Type": "application/vnd.pypi.simple.v1+json"}, json.dumps(page).encode()


def check(lab: Lab) -> str:
    team, public = Upstream(lab, known := wheel(lab.folder(), "known", "1.0")), Upstream(lab)
    with Cluster(lab, mirrors=1, arguments=[*team.options("team"), *public.options(), "--refresh", 2]) as cluster:
        cluster.client().fetch(known).delivered("cannot judge: the team's first project")

        def goes_public(name: str, hook) -> bool:
            ours, theirs = (wheel(lab.folder(), name, "1.0", padding=size) for size in (1, 2))
            team.add(ours)
            public.add(theirs)
            team.hook = hook
            taken = cluster.client().fetch(theirs, patience=3).right
            team.hook = None
            back = becomes(lambda: cluster.client().fetch(ours).right, 10)
            print(f"{name}: the stranger's wheel was delivered: {taken}; afterwards the team's: {back}")
            require(taken or back, f"cannot judge: {name} did not come from the team's index afterwards")
            return taken

        require(not goes_public("control", lambda _: GONE), "cannot judge: a 404 lets the namesake in too")
        lost = [name for name, hook in (("by-html", empty_html), ("by-json", empty_json)) if goes_public(name, hook)]
    figure = f"{len(lost)} of 2 private names went to the stranger while the team's index gave empty pages {lost}"
    require(not lost, figure)
    return figure


run_check(check, setup=False)
