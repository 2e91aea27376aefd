"""Revoking an upstream's tag should stop its platforms at any depth.

IMG-5: "revoking an index revokes its manifests at any depth, under every name" (spec/images.md). That page excepts only an index that is revoked
unread, and says that naming the repository avoids it. Here it is named by its tag, and upstream is healthy.

Trigger: the tag's index has an index in it, which nobody has pulled.
Cause: images_meant (client/tags.py) has only the outer index admitted, so variants_below (authority/images.py) ends at the inner one. That gets a
tombstone, and is never read, since the agent does not ask intake for what is revoked.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import HOST, Registry, agent_of, cluster_for, pull
from images2_kit import catch_up, image, index, offer
from product import require, run_check


def check(lab):
    upstream = Registry(lab)
    with cluster_for(lab, upstream) as cluster:
        address = agent_of(machine := cluster.client())

        def platform_comes(name, nested):
            inner = index(platform := image())
            offer(upstream, name, index(inner) if nested else inner, "v1")
            reference = f"{address}/{HOST}/{name}@{platform.digest}"
            pull(lab, reference)[0].ok("cannot judge: a valid pull")
            cluster.revoke(f"pkg:oci/{HOST}/{name}@v1")
            catch_up(machine)
            return pull(lab, reference)[1] == platform.digest

        require(
            not platform_comes("vendor/control", False),
            "cannot judge: the platform of a plain index comes too",
        )
        came = platform_comes("vendor/app", True)
    require(
        not came,
        "`keel revoke` of the tag exited 0, and skopeo then pulled a platform of the index within it",
    )
    return "the platform is stopped"


run_check(check)
