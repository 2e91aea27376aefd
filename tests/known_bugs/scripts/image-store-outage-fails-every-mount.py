"""With one object store down, an image should still be copied from one repository to another.

STO-1, IMG-1. Tools mount a layer that the registry has elsewhere, as in each promotion of an image and each first push on a common base.

Trigger: the layer has left the replicas for the two stores, and one of those is down. The mount gets 201, and the manifest "a mounted blob has been erased since:
push the image again". Nothing was erased, and each new try ends the same way. An image with new layers can be pushed all the while.
Cause: the leader counts a file as lacking unless its disk or two regions' stores have it (authority/origin.py), and the agent has no bytes to
send for a mount (_mounted in agent/publishing.py), although mirrors serve them.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import agent_of, tool, write_token
from images2_kit import Repository, image, layer
from product import Cluster, require, run_check, wait_for
from store_kit import Store, on_disk, refusal, stores_file


def check(lab):
    near, far = Store(lab, "near", "region-0"), Store(lab, "far", "region-1")
    with Cluster(
        lab,
        authorities=3,
        regions=3,
        mirrors=1,
        arguments=["--stores", stores_file(lab, near, far)],
    ) as cluster:
        address, token = agent_of(cluster.client()), write_token(cluster)
        built = Repository(address, "build/app", token)
        content = built.push(image(part := layer(200_000)), "v1")
        wait_for(
            lambda: (
                near.has(part)
                and far.has(part)
                and not any(on_disk(it, part) for it in cluster.authorities)
            ),
            90,
            "cannot judge: the layer did not move to the stores",
        )

        def copy(to):
            return tool(
                lab,
                "crane",
                "copy",
                "--insecure",
                f"{address}/build/app:v1",
                f"{address}/{to}:v1",
                login=(address, token),
                timeout=40,
            )

        copy("staging/app").ok("cannot judge: a copy with both stores up")
        far.instead = lambda *_: refusal(503, "ServiceUnavailable")
        Repository(address, "build/other", token).push(image(), "v1")
        require(
            built.has_whole(content), "cannot judge: the image cannot be pulled with a store down"
        )
        if copy("prod/app").code:
            copy("prod/app").ok(
                "with one of two stores down, `crane copy` between two repositories failed twice"
            )
        require(Repository(address, "prod/app").has_whole(content), "the copy is not whole")
    return "the copy succeeds"


run_check(check)
