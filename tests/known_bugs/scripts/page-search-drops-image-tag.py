"""A search for the pin `acme/app@v1` should open that image, as `lib@1.0.0` opens that version (IMG-8, INC-3).

The tag is dropped, and the page opens the repository. A revoked tag and a sound one then both read "partly stopped", and a hold
that is placed there stops every image. Only the title and the form's remark show that the tag has gone.
Cause: `_named` (dashboard/search.py) keeps a version only if `is_exact`, which for images means a digest, so a tag counts as a range.
Control: a hold on what `pkg:oci/NAME@v1` opens spares v2.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import gateway, write_token
from images2_kit import Repository, image
from product import REASON, Cluster, require, run_check, wait_for
from web2_kit import Page


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster, gateway(lab, cluster.client()) as address:
        page = Page(cluster)

        def other_tag(name, typed):
            repository = Repository(address, name, write_token(cluster))
            for tag in ("v1", "v2"):
                repository.push(image(), tag)
            require(found := list(page.search(typed)), f"nothing matches {typed}")
            require(page.hold(found[0], REASON)["done"], "cannot judge: the hold was not saved")
            wait_for(
                lambda: repository.get("v1").status == 403, 30, "cannot judge: v1 was not refused"
            )
            return found[0], repository.get("v2").status

        require(
            other_tag("acme/control", "pkg:oci/acme/control@v1")[1] == 200,
            "cannot judge: the control stops v2",
        )
        opened, status = other_tag("acme/app", "acme/app@v1")
    require(
        status == 200,
        f"the search for acme/app@v1 opens {opened}, and after a hold there v2 answers {status}",
    )
    return "only v1 is held"


run_check(check, setup=not Path(".venv/bin/keel").exists())
