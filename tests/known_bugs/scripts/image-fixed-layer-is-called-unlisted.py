"""Every layer of a valid upstream image should come, whoever has asked for that layer just before.

P5, IMG-3, IMG-7. A 404 is kept for what is proved absent, and runtimes do not retry it. This fails line 143 of
test_a_revoked_image_does_not_come_again_and_nor_do_its_platforms whenever line 140 passes and the machine is quick.

Trigger: an image is revoked, and a late puller is rightly refused its base layer. Within a second, somebody pulls the fix, which has that layer too.
Cause: ImageAdmitter._admit (intake/images.py) joins the earlier flight, whose Absent lingers for LINGER_SECONDS although the catalog has changed.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import HOST, Registry, agent_of, cluster_for
from images2_kit import Repository, catch_up, image, layer, offer
from product import require, run_check


def check(lab):
    upstream = Registry(lab)
    with cluster_for(lab, upstream) as cluster:
        address = agent_of(machine := cluster.client())

        def base_of_fix(name, pause):
            ours, base = Repository(address, f"{HOST}/{name}"), layer()
            bad, fix = (offer(upstream, name, image(base, layer()), tag) for tag in ("v1", "v2"))
            require(
                ours.get("v1").status == 200 and ours.has_whole(bad),
                "cannot judge: a valid image does not come",
            )
            cluster.revoke(f"{ours}@v1")
            catch_up(machine)
            time.sleep(2)
            require(ours.get(base).status != 200, "cannot judge: the revoked image's layer comes")
            time.sleep(pause)
            require(
                ours.get("v2").body == fix.data, "cannot judge: the fix's manifest does not come"
            )
            return ours.get(base)

        require(
            (answer := base_of_fix("vendor/control", 3)).status == 200,
            f"cannot judge: after a pause: {answer}",
        )
        for attempt in range(5):
            answer = base_of_fix(f"vendor/app{attempt}", 0)
            require(answer.status == 200, f"a layer of the valid fix gets {answer}")
    return "the fix comes whole"


run_check(check)
