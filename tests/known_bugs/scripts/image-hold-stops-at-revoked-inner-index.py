"""A hold on an index covers its manifests, also once another of them is revoked (spec/images.md, STOP-3, IMG-8).

Trigger: an index within an index has two platforms. One is revoked. `keel hold sha256:OUTER` says "Held", exits 0 and holds nothing.
In the other order, `keel release sha256:OUTER` leaves the other platform held.
Cause: `pass_to_bytes` (authority/image_holds.py) goes down one level and passes over a variant that has a tombstone, as the inner index now has.
Control: without the outer index, the hold covers the other platform and the release frees it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import agent_of, pull, write_token
from images2_kit import Repository, catch_up, image, index
from product import Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        address = agent_of(machine := cluster.client())

        def other_comes(name, nested, *actions):
            inner = index(bad := image(), other := image(architecture="arm64"))
            whole = Repository(address, name, write_token(cluster)).push(
                index(inner) if nested else inner, "v1"
            )
            for action in actions:
                if action == "revoke":
                    cluster.revoke(bad.digest)
                elif action == "hold":
                    cluster.admin.keel("hold", whole.digest, "--reason", "under-review").ok(
                        "cannot judge: keel hold"
                    )
                else:
                    cluster.admin.keel("release", whole.digest)
            catch_up(machine)
            return pull(lab, f"{address}/{name}@{other.digest}")[1] == other.digest

        holding, releasing = ("revoke", "hold"), ("hold", "revoke", "release")
        require(
            not other_comes("acme/a", False, *holding) and other_comes("acme/b", False, *releasing),
            "cannot judge: a plain index fails too",
        )
        wrong = ["`keel hold` exits 0 and skopeo still pulls the other platform"] * other_comes(
            "acme/c", True, *holding
        )
        wrong += ["`keel release` leaves the other platform held"] * (
            not other_comes("acme/d", True, *releasing)
        )
    require(not wrong, f"with one platform of a nested index revoked, {', and '.join(wrong)}")
    return "both reach the other platform"


run_check(check)
