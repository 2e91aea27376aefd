"""A valid push should succeed, also if a push of a revoked image to the same repository is refused meanwhile.

IMG-1, IMG-2. Each of its blobs was confirmed with 201.

Trigger: both have one base layer, which the repository lacks, as it does once its only image is revoked. A job that is run again pushes the revoked
image while the fix is between its layers and its manifest. The fix gets MANIFEST_BLOB_UNKNOWN.
Cause: after a refusal, _save (machine/oci/pushing.py) discards every staged part of the refused manifest, whoever else has uploaded it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import gateway, write_token
from images2_kit import Repository, image, layer
from product import Cluster, require, run_check, wait_for


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster, gateway(lab, cluster.client()) as address:

        def push_of_fix(name, beside_refused):
            ours, base = Repository(address, name, write_token(cluster)), layer()
            bad, fix = ours.push(image(base, layer()), "v1"), image(base, layer())
            cluster.revoke(f"{ours}@v1")
            wait_for(
                lambda: ours.get(bad).status == 403, 60, "cannot judge: the image was not refused"
            )
            require(
                all(ours.put(it).status == 201 for it in fix.within),
                "cannot judge: an upload failed",
            )
            for it in bad.everything * beside_refused:
                ours.put(it)
            return ours.put(fix, "v2")

        require(
            push_of_fix("acme/control", False).status == 201,
            "cannot judge: the fix fails also alone",
        )
        answer = push_of_fix("acme/app", True)
    require(answer.status == 201, f"the valid push failed: {answer}")
    return "the valid push succeeds"


run_check(check)
