"""A pull whose image is revoked between its manifest and its layers should be told so (IMG-5, CMD-6, MORE-9).

Trigger: a puller has the manifest, the image is revoked, and it asks for the layer. It gets 404 BLOB_UNKNOWN, "unlisted ...
check the name and the version, or publish it", with no word of the revocation or its reason.
Cause: the revocation drops the entries of the image's own blobs, so `blob` in machine/oci/pulling.py finds nothing.
Controls: the layer is served before the revocation, and the manifest gets 403 with the reason after it.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import REASON, Cluster, get, require, run_check, wait_for
from record2_kit import crane, image, token_in


def check(lab):
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        (machine := cluster.client()).run("true").ok("cannot judge: no agent")
        folder, digest = image(lab)
        writer, top = token_in(cluster.dir / "admin.toml"), f"{machine.agent_url}/v2/acme/app"
        crane(machine, "push", folder, f"127.0.0.1:{machine.port}/acme/app:v1", token=writer).ok(
            "cannot judge: the push"
        )
        manifest = f"{top}/manifests/{digest}"
        layer = f"{top}/blobs/" + json.loads(get(manifest, timeout=30)[1])["layers"][0]["digest"]
        require(get(layer, timeout=30)[0] == 200, "cannot judge: the layer is not served")
        cluster.revoke("pkg:oci/acme/app@v1")
        wait_for(
            lambda: REASON.encode() in get(manifest)[1],
            30,
            "cannot judge: the manifest is not refused",
        )
        status, body = get(layer, timeout=30)
    require(
        status == 403 and REASON.encode() in body,
        f"the revoked image's layer gets {status}: {body.decode()}",
    )
    return "the layer is refused with the reason"


run_check(check, setup=not Path(".venv/bin/keel").exists())
