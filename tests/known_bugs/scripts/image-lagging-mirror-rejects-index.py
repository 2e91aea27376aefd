"""A push of an image with two platforms should be saved, or refused as stale. It must not be told that it lacks a
manifest which the same push has just had confirmed.

The promises are CMD-1, IMG-2 and CMD-7. The trigger is an ordinary fault: the machine's mirror is cut off, with a beat
that is still fresh, while the machine itself reaches the authority. An image with one platform is pushed all the same.
The cause: machine/oci/pushing.py `_check_sizes` answers 400 MANIFEST_BLOB_UNKNOWN, which no tool retries, for whatever
its own mirror's catalog lacks, without knowing that this is current.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Client, require, run_check
from record2_kit import crane, image, token_in
from rig import Rig


def check(lab):
    rig = Rig(lab, 90, mirrors=1, regions=1, replicas=1)
    writer = token_in(rig.prod / "admin.toml")
    # It names the replica, since the address that the mirror has for that is the link which is cut.
    (config := rig.dir / "builder.toml").write_text(
        (rig.prod / "admin.toml").read_text().replace(writer, rig.token)
    )
    builder = Client(lab, config)
    builder.run("true").ok("cannot judge: no agent")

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
    print("one platform: exit", push(1).code)
    pushed = push(2)
    rig.close()
    print(pushed.text)
    require(
        "MANIFEST_BLOB_UNKNOWN" not in pushed.text,
        "behind a cut-off mirror, a valid index was rejected with MANIFEST_BLOB_UNKNOWN for a manifest that its own push had saved",
    )
    return f"the push exited {pushed.code}, and was not told that a manifest is missing"


run_check(check, setup=False)
