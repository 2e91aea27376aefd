"""A hold of an index by `sha256:`, and a revocation of it that awaits a second person, should stop its platforms under every name.

STOP-5, STOP-11, IMG-8. "A hold on an index covers its manifests. A hold ... by sha256:HEX [covers] all [repositories]" (spec/images.md), and
"until then, copies under other names are held too" (docs/sign-in.md). A revocation by one person does stop such a copy.

Trigger: one platform of the image was copied to another repository, as `skopeo copy` does without --all, or a pull, tag and push.
Cause: stop (authority/stopping.py) goes through variants_below only for the action "revoke". A hold reaches manifests only by
_from_above (authority/images.py), which looks within one repository, and _stop_of_bytes passes no inherited hold on to their bytes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import agent_of, pull, write_token
from images2_kit import Repository, catch_up, image, index
from product import REASON, Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        address, token = agent_of(machine := cluster.client()), write_token(cluster)

        def copy_comes(name, *command):
            built, platform = Repository(address, f"build/{name}", token), image()
            whole = built.push(index(platform, image(architecture="arm64")), "v1")
            Repository(address, f"prod/{name}", token).push(platform, "v1")
            require(
                pull(lab, f"{address}/prod/{name}:v1")[1] == platform.digest,
                "cannot judge: a valid image does not come",
            )
            words = [it.format(tag=f"{built}@v1", digest=whole.digest) for it in command]
            print(
                cluster.admin.keel(*words, "--reason", REASON)
                .ok(f"cannot judge: keel {words[0]}")
                .text
            )
            catch_up(machine)
            require(
                built.get(platform).status == 403,
                "cannot judge: the platform is not stopped in its own repository",
            )
            return pull(lab, f"{address}/prod/{name}:v1")[1] == platform.digest

        require(
            not copy_comes("control", "revoke", "{tag}", "--yes"),
            "cannot judge: a plain revocation spares the copy too",
        )
        spared = ["a hold by the index's sha256:"] * copy_comes("held", "hold", "{digest}")
        cluster.admin.keel("admin", "second-person", 0, "--dir", cluster.dir).ok(
            "cannot judge: keel admin second-person"
        )
        spared += ["a revocation that awaits a second person"] * copy_comes(
            "proposed", "revoke", "{tag}", "--yes"
        )
    require(
        not spared,
        f"skopeo pulled a stopped platform from another repository after {' and after '.join(spared)}",
    )
    return "the copies are held"


run_check(check)
