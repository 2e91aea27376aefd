"""Holds if a page of links gives its wheels although its folder has the name of a project that is published here.

A requirements file has `-f https://HOST/tools/`, and the company also publishes a package called `tools`.
Right: pip gets the page's `acme-lib` 2.0, or fails, and never takes a stranger's lower version. Promises: IN-15, IN-6.
Cause: machine/pypi/registry.py, `_listing`, answers that address with the catalog's listing of `tools`, since no other index is
asked about a name that is published here. pip finds nothing on it, and goes on to the public index.
Control: the same page in a folder of another name.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake2_kit import Desk, marked_wheel, public_index
from product import Cluster, Lab, require, run_check
from reportkit import Plain


def check(lab: Lab) -> str:
    public, team, got = (
        public_index(lab, marked_wheel(lab, "acme-lib", "1.0", "stranger")),
        Plain(lab),
        {},
    )
    ours = marked_wheel(lab, "acme-lib", "2.0", "team")
    with Cluster(
        lab, mirrors=1, max_age=30, arguments=["--upstream", f"pypi={public.url}/simple"]
    ) as cluster:
        cluster.publish(marked_wheel(lab, "tools", "1.0", "team"))
        for folder in ("wheels", "tools"):
            team.add_pypi(folder, ours.path.name, ours.data)
            (listed := lab.folder() / "requirements.txt").write_text(
                f"-f {team.url}/{folder}/\nacme-lib\n"
            )
            desk = Desk(lab, cluster, public)
            require(
                desk.install("acme-lib", "-r", str(listed), keel=False) == "team 2.0",
                "cannot judge: pip alone misses the page",
            )
            got[folder] = desk.install("acme-lib", "-r", str(listed))
    require(
        not got["wheels"].startswith("stranger"), f"cannot judge: the control gives {got['wheels']}"
    )
    require(
        not got["tools"].startswith("stranger"),
        f"pip exits {desk.last.code} with the {got['tools']}, and by itself takes the page's 2.0",
    )
    return got["tools"]


run_check(check)
