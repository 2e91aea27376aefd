"""Holds if a stranger's public project never takes the place of the team's, whatever the team's archive is called.

pip takes `.tar.bz2`, `.tar.xz` and `.tar`, versions such as `2.0-1`, and any archive with `#egg=NAME-VERSION`.
Right: a page with such a file has a project of its own, so the install is refused. Promises: IN-6, IN-15.
Trigger: plain use of `--find-links`.
Cause: machine/pypi/links.py, `_answer`, notes only the links that `file_target` can read.
Control: the same archive as `NAME-2.0.tar.gz`.
"""

import bz2
import lzma
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index
from product import Cluster, Lab, require, run_check
from reportkit import Plain, sdist_tar, zipped

LINKS = {
    "acme-control": ("acme-control-2.0.tar.gz", zipped),
    "acme-bz": ("acme-bz-2.0.tar.bz2", bz2.compress),
    "acme-xz": ("acme-xz-2.0.tar.xz", lzma.compress),
    "acme-post": ("acme-post-2.0-1.tar.gz", zipped),
    "acme-egg": ("v2.0.tar.gz#egg=acme-egg-2.0", zipped),
}


def check(lab: Lab) -> str:
    public, team, faults = public_index(lab), Plain(lab), []
    for name, (link, pack) in LINKS.items():
        data = pack(sdist_tar(lab, name, "2.0.post1" if name == "acme-post" else "2.0"))
        team.add_pypi(
            name, link.partition("#")[0], data, algorithm="", href=f"{team.url}/files/{link}"
        )
        public.add(marked_wheel(lab, name, "99.0", "stranger"))
    page = "".join(team.links[name][0] for name in LINKS).encode()
    team.hook = lambda request: (
        (200, {"Content-Type": "text/html"}, page) if request.path == "/wheels/" else None
    )
    with Cluster(
        lab, mirrors=1, max_age=30, arguments=["--upstream", f"pypi={public.url}/simple"]
    ) as cluster:
        desk = Desk(lab, cluster, public)
        for name, (link, _) in LINKS.items():
            got = desk.install(name, "-f", f"{team.url}/wheels/", name)
            print(link, got)
            if got.startswith("stranger"):
                require("control" not in name, f"cannot judge: the control gives the {got}")
                faults.append(f"{link} gives the {got}")
    return verdict(faults, 4, "installs take a stranger's package for the team's")


run_check(check)
