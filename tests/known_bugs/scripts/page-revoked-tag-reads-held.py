"""A revoked image's tag should read "revoked", also while its repository is held (INC-3, STOP-1).

`keel review`, the page and its search call it "held", which says that a release would free it. The revocation is still listed below.
Cause: `summarize_together` (node/stops.py) takes the mildest state of a target and its builds, as suits a Maven snapshot. A tag has
no files, so its own state is the repository's "held", and that beats its image's "revoked".
Control: before the hold it reads "revoked".
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import gateway, write_token
from images2_kit import Repository, image
from install_kit import verdict
from product import Cluster, require, run_check
from web2_kit import Page


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster, gateway(lab, cluster.client()) as address:
        (repository := Repository(address, "acme/app", write_token(cluster))).push(image(), "v1")
        cluster.revoke(tag := f"{repository}@v1")

        def wrong():
            line = (
                cluster.admin.keel("review", tag)
                .ok("cannot judge: keel review")
                .out.splitlines()[0]
            )
            states = {"keel review": line, "the page": Page(cluster).open(tag)["state"]}
            return [
                f"{where} says {state!r}"
                for where, state in states.items()
                if "revoked" not in state
            ]

        require(not wrong(), "cannot judge: it is not called revoked before the hold")
        cluster.admin.keel("hold", repository, "--reason", "checking the others", "--yes").ok(
            "cannot judge: keel hold"
        )
        return verdict(wrong(), 2, "states of a revoked tag are wrong")


run_check(check, setup=not Path(".venv/bin/keel").exists())
