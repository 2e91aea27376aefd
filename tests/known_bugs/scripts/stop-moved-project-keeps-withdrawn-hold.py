"""Holds if a withdrawn record frees the bytes that it had held, also when their project has moved to a named upstream meanwhile.

Right: when a record is withdrawn, its holds end, on copies under other names too. Promises: IN-8, STOP-4, P5.
Trigger: the held release was listed and not admitted, and an installer then asks the team's index for that name.
Cause: the move drops the file's entry (intake/reconcile.py, `dropping`; authority/upstream.py, `_bring`) without adding its digest
to the project's `former`, as a publish does. So the withdrawal has no way to the hold on the bytes.
Control: a project that does not move.
"""

import sys
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import Desk, marked_wheel, public_index, record
from intake_kit import Upstream, becomes, fetch_code
from product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, team, copies = (
        public_index(lab),
        Upstream(lab, marked_wheel(lab, "acme-lib", "1.0", "team")),
        {},
    )
    for name in ("control", "moved"):
        accused = marked_wheel(lab, name, "5.0", "public")
        (path := accused.path.with_name(f"copy{accused.path.name}")).write_bytes(accused.data)
        copies[name] = replace(accused, name=f"copy{name}", path=path)
        for it in (marked_wheel(lab, name, "4.0", "public"), accused, copies[name]):
            public.add(it)
    arguments = [
        "--upstream",
        f"pypi={public.url}/simple",
        "--upstream",
        f"pypi:team={team.url}/simple",
    ]
    with Cluster(lab, mirrors=1, arguments=[*arguments, "--feed", public.feed]) as cluster:
        desk = Desk(lab, cluster, public)
        cluster.client().fetch(*copies.values()).delivered("cannot judge: the first fetch")
        for name in copies:
            desk.client.run("pip", "index", "versions", name).ok("cannot judge: a listing")
        public.records = [record(at, name, "5.0") for at, name in enumerate(copies)]
        for copy in copies.values():
            require(
                becomes(lambda: fetch_code(cluster, copy) == REVOKED, 30),
                "cannot judge: the record holds no copy",
            )
        team.add(marked_wheel(lab, "moved", "1.0", "team"))
        require(
            (got := Desk(lab, cluster, team).install("moved")) == "team 1.0",
            f"cannot judge: the team's index gives {got}",
        )
        public.records = [
            it | dict.fromkeys(("modified", "withdrawn"), "2026-01-02T00:00:00Z")
            for it in public.records
        ]
        require(
            becomes(lambda: fetch_code(cluster, copies["control"]) == 0, 30),
            "cannot judge: the control stays held",
        )
        is_free = becomes(lambda: fetch_code(cluster, copies["moved"]) == 0, 20)
    require(is_free, "a valid package is still refused for a record that has been withdrawn")
    return "freed"


run_check(check)
