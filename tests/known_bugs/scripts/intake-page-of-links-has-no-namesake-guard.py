"""Holds if a stranger's higher public version never takes the place of the team's wheel on a page of links.

Right: docs/intake.md says that "a page of links (`--find-links`) is treated in the same way" as another index, and an index that
has no file in common with the catalog's project is refused. Promises: IN-15, IN-6.
Trigger: plain use. `pip install --find-links PAGE acme-lib`; or an extra index whose folder for the project also holds a wheel of
another project, such as its stubs, so that the agent takes that listing for a page of links.
Cause: machine/pypi/links.py, `_answer`, only leaves out stopped files, and compares no project with the catalog's.
agent/index_probe.py, `IndexProbe.page`, sends every listing that `has_others` there.
Control: the same wheel on an extra index, alone in its folder.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index
from product import Cluster, Lab, require, run_check
from reportkit import Plain


def check(lab: Lab) -> str:
    public, team, faults = public_index(lab), Plain(lab), []
    folders = {
        "acme-control": ["acme-control"],
        "wheels": ["acme-linked"],
        "acme-mixed": ["acme-mixed", "acme-mixed-stubs"],
    }
    for folder, names in folders.items():
        public.add(marked_wheel(lab, names[0], "99.0", "stranger"))
        for ours in (marked_wheel(lab, it, "1.0", "team") for it in names):
            team.add_pypi(folder, ours.path.name, ours.data)
    with Cluster(
        lab, mirrors=1, max_age=30, arguments=["--upstream", f"pypi={public.url}/simple"]
    ) as cluster:
        desk = Desk(lab, cluster, public)
        for folder, (name, *_) in folders.items():
            source = (
                ["--find-links", f"{team.pypi}wheels/"]
                if folder == "wheels"
                else ["--extra-index-url", team.pypi]
            )
            print(name, got := desk.install(name, *source, name))
            if got.startswith("stranger"):
                require(name != "acme-control", f"cannot judge: the control gives {got}")
                faults.append(f"{name} by {source[0]} exits {desk.last.code} with the {got}")
    return verdict(faults, 2, "installs take a stranger's package for the team's")


run_check(check)
