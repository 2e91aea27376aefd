"""Holds if a stranger's public project never takes the place of the team's, which is on an extra index that is no upstream.

The team has `acme-lib` 1.0. A stranger who has none of its files uploads their own 1.0, and a 99.0.
Right: the two have no file in common, so `pip install --extra-index-url TEAM acme-lib` is refused, or gets the team's.
Promises: IN-6, IN-15 (spec/intake.md: "Has files, and none in common with that source: a refusal").
Trigger: the team's index states no hashes, as a web server's listing of a folder does, or only MD5.
Cause: agent/comparison.py, `difference`, asks `Known.may_be`, for which an equal file name is enough unless a hash of the same
kind differs. So the team's listing is passed on, and pip takes the highest version of both.
Control: the same index with SHA-256.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import Desk, marked_wheel, public_index
from product import Cluster, Lab, require, run_check
from reportkit import Plain

CASES = {"acme-control": "sha256", "acme-bare": "", "acme-old": "md5"}


def check(lab: Lab) -> str:
    public, team, faults = (
        public_index(lab, marked_wheel(lab, "common", "1.0", "public")),
        Plain(lab),
        [],
    )
    for name, algorithm in CASES.items():
        ours = marked_wheel(lab, name, "1.0", "team")
        team.add_pypi(name, ours.path.name, ours.data, algorithm=algorithm)
        for version in ("1.0", "99.0"):
            public.add(marked_wheel(lab, name, version, "stranger"))
    with Cluster(
        lab, mirrors=1, max_age=30, arguments=["--upstream", f"pypi={public.url}/simple"]
    ) as cluster:
        desk = Desk(lab, cluster, public)
        got = desk.install("common", "--extra-index-url", team.pypi, "common")
        require(got == "public 1.0", f"cannot judge: a public package gives {got}")
        for name, algorithm in CASES.items():
            got = desk.install(name, "--extra-index-url", team.pypi, name)
            print(name, got)
            if got.startswith("stranger"):
                require(algorithm != "sha256", f"cannot judge: the control gives {got}")
                faults.append(
                    f"with {algorithm or 'no hash'} pip exits {desk.last.code} with the {got}"
                )
    return verdict(faults, 2, "installs take a stranger's package for the team's")


run_check(check)
