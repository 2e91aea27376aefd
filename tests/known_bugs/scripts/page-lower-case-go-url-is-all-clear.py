"""The page's search should lead to a revoked Go module from its package URL in lower case, as the standard has it (INC-3).

For pkg:golang/github.com/burntsushi/toml@v1.3.2 the only result is "not in the catalog", which opens as "It has no revocation or
hold." `keel review` says the same. Neither names the revoked github.com/BurntSushi/toml.
Cause: `find_targets` (dashboard/search.py) returns a package URL that parses as it is, and `_listed_as` tries other punctuation,
but no other case. Only the search for a part of a name ignores case.
Control: the module's own spelling finds the revocation.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from ecosystems_kit import module
from product import Cluster, require, run_check
from web2_kit import Page

RELEASE = "github.com/BurntSushi/toml@v1.3.2"  # made up here, and never asked for anywhere


def check(lab):
    module(top := lab.folder(), RELEASE)
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(next(top.rglob("*.zip")))
        cluster.revoke(purl := f"pkg:golang/{RELEASE}")
        require(
            Page(cluster).search(purl) == {purl: "revoked"},
            "cannot judge: its own spelling is not found",
        )
        found = Page(cluster).search(purl.lower())
        print(cluster.admin.keel("review", purl.lower()).text)
    leads_there = any(
        "BurntSushi" in target or state == "revoked" for target, state in found.items()
    )
    require(leads_there, f"the search for a revoked module gives only {found}")
    return "the revoked module is found"


run_check(check, setup=not Path(".venv/bin/keel").exists())
