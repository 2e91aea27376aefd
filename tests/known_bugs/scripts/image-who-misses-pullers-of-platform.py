"""`keel who` of an image should list every machine that got what `keel revoke` of the same target stops, or not call itself complete.

INC-2, IMG-9. By docs/images.md, `pkg:oci/acme/app@v1` is the image "with its platforms", and `keel who` takes the same targets.

Trigger: a machine pulls one platform of an index, by that platform's digest or by a tag of its own, as a pinned deployment does. The
revocation of the index names that very manifest. `keel who` of the same target says "No fetch is on record", and `complete`.
Cause: find_fetchers (incident/who.py) and the mirrors look only for the index's own digest. Nothing adds its variants, as bundlers are added.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import agent_of, pull, write_token
from images2_kit import Repository, image, index
from product import Cluster, require, run_check, wait_for


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        ours, platform = (
            Repository(agent_of(cluster.client()), "acme/app", write_token(cluster)),
            image(),
        )
        ours.push(index(platform, image(architecture="arm64")), "v1")
        for name, reference in ("by-tag", ":v1"), ("by-platform", f"@{platform.digest}"):
            address = agent_of(cluster.client(env={"KEEL_MACHINE": name}))
            pull(lab, f"{address}/acme/app{reference}")[0].ok("cannot judge: a valid pull")

        def who(target):
            said = cluster.admin.keel("who", target, "--json").ok("cannot judge: keel who").json
            return {it["machine"] for it in said["fetches"]}, said["complete"]

        wait_for(
            lambda: {"by-tag", "by-platform"} <= who(platform.digest)[0],
            30,
            "cannot judge: the pulls are not on record",
        )
        cluster.revoke(f"{ours}@v1")
        machines, complete = who(f"{ours}@v1")
    require(
        "by-tag" in machines, "cannot judge: it does not list the machine that pulled by the tag"
    )
    require(
        "by-platform" in machines or not complete,
        f"`keel who` lists only {sorted(machines)} and calls that complete, although another machine has the revoked image's platform",
    )
    return "both machines are listed"


run_check(check)
