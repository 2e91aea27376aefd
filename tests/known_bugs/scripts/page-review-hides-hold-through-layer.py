"""`keel review` and the page should show the hold that stops an image (INC-3: "every hold and all that stops a target").

A layer is held by its digest, or an index by its tag. Pulls of the image, or of the index's platform, are refused with the reason.
`keel review` of that image says "held, with no revocation or hold", and the page "It has no revocation or hold.", with no reason
and no target to release.
Cause: authority/images.py passes such a hold on as only a state and a reason of the manifest's entry. `_Reader.about` and `findings`
(node/stops.py) read holds on the entry, its names and its own bytes, and never those of its layers or its index.
Control: both show a hold on the image's own tag.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import gateway, write_token
from images2_kit import Repository, image, index, layer
from install_kit import verdict
from product import REASON, Cluster, require, run_check, wait_for
from web2_kit import Page


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster, gateway(lab, cluster.client()) as address:
        page, keel = Page(cluster), cluster.admin.keel

        def silent(name, pushed, held, asked):
            (repository := Repository(address, f"acme/{name}", write_token(cluster))).push(
                pushed, "v1"
            )
            keel("hold", held or f"{repository}@v1", "--reason", REASON, "--yes").ok(
                "cannot judge: keel hold"
            )
            wait_for(
                lambda: repository.get(asked).status == 403,
                30,
                "cannot judge: the image was not refused",
            )
            review, shown = (
                keel("review", target := f"{repository}@{asked.digest}").text,
                page.open(target),
            )
            print(review, "the page:", shown["state"], shown["stops"])
            texts = {
                "keel review": review,
                "the page": json.dumps([shown["stops"], shown["bundles"]]),
            }
            return [
                f"{where}, held through its {name}"
                for where, text in texts.items()
                if REASON not in text
            ]

        require(
            not silent("tag", own := image(), None, own),
            "cannot judge: a hold on the tag is not shown",
        )
        faults = silent("layer", built := image(base := layer(), layer()), base.digest, built)
        faults += silent(
            "index", index(platform := image(), image(architecture="arm64")), None, platform
        )
    return verdict(faults, 4, "accounts of a held image show no hold")


run_check(check, setup=not Path(".venv/bin/keel").exists())
