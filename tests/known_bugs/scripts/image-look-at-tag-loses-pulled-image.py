"""A tag that has been pulled should keep working while upstream is down, also if somebody has only looked at it since (IMG-3, IMG-10).

Trigger: v1 is pulled. Upstream moves it, and a bot asks for its digest (`crane digest`, one HEAD). Upstream goes down: v1 now gives 503,
although the image that was last pulled by it is whole in the catalog.
Cause: `_follow` (intake/images.py) moves the tag once the top manifest is admitted, and nothing fetches the platforms that were in use.
Right: the pull succeeds, with either image.
Control: a tag that moved too, and at which nobody has looked, does.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import HOST, Registry, cluster_for, tool
from images2_kit import image, index, offer, started_agent
from intake_kit import becomes
from product import require, run_check, wait_for

TAGS = "v1", "control"


def check(lab):
    upstream, said = Registry(lab), []
    with cluster_for(lab, upstream) as cluster:
        app = f"{started_agent(lab, cluster.client())}/{HOST}/vendor/app"

        def comes(tag):
            said.append(tool(lab, "crane", "pull", f"{app}:{tag}", "image.tar"))
            return not said[-1].code

        for tag in TAGS:
            offer(upstream, "vendor/app", index(image()), tag)
            wait_for(lambda: comes(tag), 60, "cannot judge: no first pull")
        new, _ = (offer(upstream, "vendor/app", index(image()), it) for it in TAGS)
        wait_for(
            lambda: new.digest in tool(lab, "crane", "digest", f"{app}:v1").out,
            60,
            "cannot judge: the tag did not follow",
        )
        blobs = [f"/v2/vendor/app/{it.path}" for it in new.within[0].within]
        becomes(
            lambda: all(("GET", it) in upstream.asked for it in blobs), 30
        )  # should it fetch them
        upstream.hook = lambda _: (503, {}, b"down")
        wait_for(lambda: comes("control"), 60, "cannot judge: the control did not come")
        came = comes("v1") or comes("v1")
    require(came, f"a tag that was pulled needs upstream: {said[-1].text[-250:]}")
    return "the tag keeps working"


run_check(check, setup=not Path(".venv/bin/keel").exists(), limit=290)
