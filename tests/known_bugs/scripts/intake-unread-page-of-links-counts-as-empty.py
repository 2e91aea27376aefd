"""Holds if a page of links that pip can read is never passed on as an empty one.

The team's page has `acme-lib` 2.0, and a stranger has a public 1.5. pip alone takes the team's.
Right: the team's package, or a refusal. Promises: IN-6, IN-15.
Trigger: the page is in the simple API's JSON, whatever was asked for, or it is HTML in UTF-16, as Windows PowerShell writes it.
Cause: machine/pypi/links.py, `_links`, reads every body as HTML in UTF-8, whatever its Content-Type, and so finds no link.
Control: the page is HTML in UTF-8.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index
from product import Cluster, Lab, require, run_check
from reportkit import Plain


def check(lab: Lab) -> str:
    public, team = public_index(lab, marked_wheel(lab, "acme-lib", "1.5", "stranger")), Plain(lab)
    ours, faults = marked_wheel(lab, "acme-lib", "2.0", "team"), []
    team.add_pypi(ours.name, ours.path.name, ours.data)
    file = {"filename": ours.path.name, "url": f"{team.url}/files/{ours.path.name}", "hashes": {}}
    document, (link,) = (
        {"meta": {"api-version": "1.0"}, "name": ours.name, "files": [file]},
        team.links[ours.name],
    )
    pages = {
        "/control/": (200, {"Content-Type": "text/html"}, link.encode()),
        "/as-json/": (
            200,
            {"Content-Type": "application/vnd.pypi.simple.v1+json"},
            json.dumps(document).encode(),
        ),
        "/as-utf-16/": (200, {"Content-Type": "text/html; charset=utf-16"}, link.encode("utf-16")),
    }
    team.hook = lambda request: pages.get(request.path)
    with Cluster(
        lab, mirrors=1, max_age=30, arguments=["--upstream", f"pypi={public.url}/simple"]
    ) as cluster:
        desk = Desk(lab, cluster, public)
        for path in pages:
            alone, got = (
                desk.install(ours.name, "-f", team.url + path, ours.name, keel=it)
                for it in (False, True)
            )
            require(alone == "team 2.0", f"cannot judge: pip alone gives {alone}")
            if got.startswith("stranger"):
                require(path != "/control/", f"cannot judge: the control gives the {got}")
                faults.append(f"{path} gives the {got}")
    return verdict(faults, 2, "installs take a stranger's package where pip alone takes the team's")


run_check(check)
