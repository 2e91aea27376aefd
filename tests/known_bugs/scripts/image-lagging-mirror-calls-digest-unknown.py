"""A pull by digest of a saved image should work, or be refused as stale. It must not be told that the image does not exist.

The promises are CMD-7, CMD-6 and P5: a 404 means proved not to be listed, as of every write saved so far, and
spec/protocol.md gives 412 for "a missing file or project while the catalog cannot be confirmed as current". The same
image by its tag, `keel fetch`, and the files of all other formats get that. The trigger is an ordinary fault: the
machine's mirror is cut off, with a beat that is still fresh, while the image is pushed elsewhere. The cause:
machine/oci/pulling.py `_own_refusals` takes "unlisted" from `Client.verdicts`, which does not insist on a current catalog.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import get, require, run_check
from record2_kit import crane, image, token_in
from rig import Rig


def check(lab):
    rig = Rig(lab, 90, mirrors=2, regions=1, replicas=1)
    builder, node = rig.client(["m0"]), rig.client(["m1"])
    for machine in (builder, node):
        machine.run("true").ok("cannot judge: no agent")

    def push_and_pull(tag):
        folder, digest = image(lab)
        crane(
            builder,
            "push",
            folder,
            f"127.0.0.1:{builder.port}/acme/app:{tag}",
            token=token_in(rig.prod / "admin.toml"),
        ).ok("cannot judge: the push")
        pulled = crane(
            node,
            "pull",
            "--format=oci",
            f"127.0.0.1:{node.port}/acme/app@{digest}",
            lab.folder() / "to",
        )
        return pulled, get(f"{node.agent_url}/v2/acme/app/manifests/{digest}", timeout=40)[0]

    push_and_pull("control")[0].ok("cannot judge: a pull with no link cut")
    rig.isolate("m1")
    pulled, status = push_and_pull("v2")
    rig.close()
    print(pulled.text)
    require(
        status != 404 and "MANIFEST_UNKNOWN" not in pulled.text,
        "behind a cut-off mirror, a pull by digest of a confirmed image got 404 MANIFEST_UNKNOWN, with advice to publish it",
    )
    return f"the pull got {status}"


run_check(check, setup=False)
