"""The platforms of a held index should stay held until someone releases the index.

STOP-3, STOP-4, and "a hold on an index covers its manifests" (spec/images.md). `keel review` goes on listing the hold.

Trigger: an image of two platforms is held while it is looked into, and then the one layer that is known to be bad is revoked. The other
platform, which nobody has released, can at once be pulled whole, by its digest and by its own tag. The command says nothing of that.
Cause: the layer revokes its platform and so the index. _from_above (authority/images.py) finds holds through _users, which leaves out
revoked indexes, and `affected` then marks the index's other manifests anew.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import agent_of, pull, write_token
from images2_kit import Repository, catch_up, image, index, layer
from product import REASON, Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        address = agent_of(machine := cluster.client())

        def other_platform_comes(name, revoke):
            ours, bad, other = (
                Repository(address, name, write_token(cluster)),
                layer(),
                image(architecture="arm64"),
            )
            ours.push(index(image(bad), ours.push(other, "v1-arm64")), "v1")
            require(
                pull(lab, f"{address}/{name}:v1-arm64")[1] == other.digest,
                "cannot judge: a valid image does not come",
            )
            cluster.admin.keel(
                "hold", f"{ours}@v1", "--reason", "its-build-machine-was-broken-into"
            ).ok("cannot judge: keel hold")
            cluster.revoke((bad if revoke else layer()).digest, reason=REASON)
            catch_up(machine)
            return pull(lab, f"{address}/{name}:v1-arm64")[1] == other.digest

        require(
            not other_platform_comes("acme/control", False),
            "cannot judge: the hold does not cover a platform at all",
        )
        came = other_platform_comes("acme/app", True)
        print(cluster.admin.keel("review").text)
    require(
        not came,
        "after a layer of one platform was revoked, skopeo pulled the held index's other platform, which nobody had released",
    )
    return "the other platform stays held"


run_check(check)
