"""`keel token issue --prefix 'npm/@acme/*'` should work, or be refused for a true reason.

Promise: ACC-2. Trigger: a prefix with one star at its end, as sign-in rules and keel's own refusals write it.
It is refused with "a `*` can stand only at the end, and only once", which is just what was typed.
Cause: `normal_prefix` in cli/token.py does not take the last star off before it calls `name_start`.
Control: the prefix without the star is taken.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from operator2_kit import issue, operate
from product import Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        issue(cluster, "control", "--scope", "revoke", "--prefix", "npm/@acme/")
        options = (
            "--scope",
            "revoke",
            "--prefix",
            "npm/@acme/*",
            "--out",
            lab.folder() / "team.toml",
        )
        said = operate(cluster, "token", "issue", "team", *options).text.strip()
    require("only at the end" not in said, said)
    return "the prefix is taken, or refused for a true reason"


run_check(check, setup=not Path(".venv/bin/keel").exists())
