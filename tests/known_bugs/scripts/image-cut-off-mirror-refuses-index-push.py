"""A push of an image with two platforms should be saved while the authority is well and the beat is fresh (IMG-2, CMD-1).

Trigger: the machine's mirror is cut off, with a fresh beat, and the machine reaches the authority. The HEAD of a platform's
manifest gets 412, "stale", which ends crane. A client that skips the HEAD has both platforms saved, and gets 412 for the index.
Cause: `manifest` in machine/oci/pulling.py calls `sure_refusals` for a push's HEAD too.
`_completed` in machine/oci/pushing.py wants the mirror's catalog to show manifests that this very agent has just had
confirmed, although the authority checks an index's contents anyway.
Controls: the same push works before the cut, and an image with one platform is pushed during it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Client, require, run_check
from record2_kit import crane, image, token_in
from rig import Rig


def check(lab):
    rig = Rig(lab, 300, mirrors=1, regions=1, replicas=1)
    writer = token_in(rig.prod / "admin.toml")
    # It names the replica, since the address that the mirror has for that is the link which is cut.
    (config := rig.dir / "builder.toml").write_text(
        (rig.prod / "admin.toml").read_text().replace(writer, rig.token)
    )
    (builder := Client(lab, config)).run("true").ok("cannot judge: no agent")

    def push(platforms):
        return crane(
            builder,
            "push",
            image(lab, platforms)[0],
            f"127.0.0.1:{builder.port}/acme/app:latest",
            token=writer,
        )

    push(2).ok("cannot judge: a push with no link cut")
    crane(
        builder,
        "pull",
        "--format=oci",
        f"127.0.0.1:{builder.port}/acme/app:latest",
        lab.folder() / "to",
    ).ok("cannot judge: a pull")
    rig.isolate("m0")
    push(1).ok("cannot judge: a push of one platform during the cut")
    pushed = push(2)
    rig.close()
    require(
        pushed.code == 0,
        f"behind a cut-off mirror with a fresh beat, a push of two platforms exits {pushed.code}: {pushed.text[-260:]}",
    )
    return "the index is saved"


run_check(check, setup=not Path(".venv/bin/keel").exists())
