"""A gateway should refuse the layers of a held image, also while somebody is pushing them again.

STOP-3, GW-1: "a blob is held while every manifest of its repository that has it is" (spec/images.md). The manifest stays refused.

Trigger: a build pushes a held image's layer again, as it must since HEAD says 404, and ends before its manifest. From then on every reader
gets that layer from the gateway, and each request puts off its deletion.
Cause: blob (machine/oci/pulling.py) falls back to a staged blob after any refusal, and then asks only about stops by `sha256:`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import gateway, write_token
from images2_kit import Repository, image, layer
from product import REASON, Cluster, require, run_check, wait_for


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster, gateway(lab, cluster.client()) as address:
        builder, reader = (
            Repository(address, "acme/app", it) for it in (write_token(cluster), cluster.token)
        )
        builder.push(image(part := layer()), "v1")
        require(reader.get(part).body == part.data, "cannot judge: a valid layer does not come")
        cluster.admin.keel("hold", f"{builder}@v1", "--reason", REASON).ok(
            "cannot judge: keel hold"
        )
        wait_for(lambda: reader.get(part).status == 403, 60, "cannot judge: the layer was not held")
        builder.put(part)
        answer = reader.get(part)
    require(
        answer.status != 200,
        "after an unfinished push, a reader got the layer of a held image, which the gateway had refused before",
    )
    return "the layer stays refused"


run_check(check)
