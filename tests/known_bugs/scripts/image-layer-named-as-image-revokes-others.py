"""`keel revoke pkg:oci/REPOSITORY@sha256:HEX` with the digest of a layer should be refused, and revoke no image of other repositories.

"A blob can be stopped only as sha256:HEX" (spec/images.md), IMG-7, P5. The guard is there because "whoever takes a layer for an image must
not stop all the images that share it". keel's own messages name layers in just this form.

Trigger: the repository is an upstream's, and that layer was never fetched through it, because the machines already had it, as is usual for a
base layer. The command exits 5, "not in the catalog". But it has revoked, for good, the company's own images on that base in other repositories.
Cause: refuse_unclear_image (authority/stopping.py) knows a layer only by an entry in that repository, and not by the manifests that list it or by
its entries elsewhere. `stop` takes it for an image that is not here yet (is_new), and puts a tombstone on its bytes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import HOST, Registry, agent_of, cluster_for, write_token
from images2_kit import Repository, catch_up, image, layer, offer
from product import require, run_check


def check(lab):
    upstream = Registry(lab)
    with cluster_for(lab, upstream) as cluster:
        address = agent_of(machine := cluster.client())

        def own_image_after_mistake(name, base_is_fetched):
            base, top = layer(), layer()
            upstream.hook = lambda it: (
                upstream.answer("/none") if it.path.endswith(f"/manifests/{base.digest}") else None
            )
            own = Repository(address, f"acme/{name}", write_token(cluster))
            own.push(image(base, layer()), "v1")
            public, theirs = (
                offer(upstream, f"vendor/{name}", image(base, top), "v1"),
                Repository(address, f"{HOST}/vendor/{name}"),
            )
            pulled = "v1", public.within[0], top, *[base] * base_is_fetched
            require(
                all(theirs.get(it).status == 200 for it in pulled),
                "cannot judge: a valid image does not come",
            )
            result = cluster.try_revoke(f"{theirs}@{base.digest}")
            print(result.text)
            catch_up(machine)
            return result.code, own.get("v1")

        code, answer = own_image_after_mistake("control", True)
        require(
            code and answer.status == 200,
            f"cannot judge: with a fetched layer, it exits {code} and the own image gets {answer}",
        )
        code, answer = own_image_after_mistake("app", False)
    require(
        answer.status == 200,
        f"the command exited {code}, and a pushed image of another repository is gone for good: {answer}",
    )
    return "the other repository's image stays"


run_check(check)
