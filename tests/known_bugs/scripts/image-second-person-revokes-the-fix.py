"""A second person who confirms a revocation as keel says to should revoke the bad image, and not the fix that has since taken its tag.

STOP-11, IMG-7. The first person is told: "Someone else must run the same command".

Trigger: `keel revoke pkg:oci/acme/app@v1` awaits a second person. Meanwhile the fix is pushed as v1, as it must be for pulls to work again. The second
person runs the same command. The fix is revoked for good, and the bad image is still only held.
Cause: each command reads the tag anew (client/tags.py), and neither the advice nor SecondPersonRule (authority/second_person.py) knows that the
proposal was made by a tag. This also passes if the advice no longer says "the same command", and names the image's digest.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import agent_of, write_token
from images2_kit import Repository, catch_up, image, layer
from product import REASON, Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        address = agent_of(machine := cluster.client())
        cluster.admin.keel("admin", "second-person", 1, "--dir", cluster.dir).ok(
            "cannot judge: keel admin second-person"
        )
        for name in ("ana", "ben"):
            cluster.admin.keel(
                "token",
                "issue",
                name,
                "--scope",
                "revoke",
                "--dir",
                cluster.dir,
                "--out",
                cluster.dir / f"{name}.toml",
            ).ok("cannot judge: keel token issue")

        def revoke(who, target):
            return cluster.admin.keel(
                "revoke",
                target,
                "--reason",
                REASON,
                "--yes",
                env={"KEEL_CONFIG": str(cluster.dir / f"{who}.toml")},
            )

        def after_confirming(name, tag_of_fix):
            ours = Repository(address, name, write_token(cluster))
            bad = ours.push(image(), "v1")
            print(
                advice := revoke("ana", f"{ours}@v1").ok("cannot judge: the first revocation").text
            )
            catch_up(machine)
            require(
                "second person" in str(ours.get(bad)),
                "cannot judge: it does not await a second person",
            )
            fix = ours.push(image(), tag_of_fix)
            by_digest = bad.digest in advice and "the same command" not in " ".join(advice.split())
            print(revoke("ben", f"{ours}@{bad.digest if by_digest else 'v1'}").text)
            catch_up(machine)
            return ours.get(bad), ours.get(fix)

        revoke("ana", layer().digest).ok("cannot judge: using up the day's limit")
        bad, fix = after_confirming("acme/control", "v2")
        require(
            "revoked" in str(bad) and fix.status == 200,
            f"cannot judge: with the fix under another tag: {bad}; {fix}",
        )
        bad, fix = after_confirming("acme/app", "v1")
    require(
        fix.status == 200,
        f"the second person ran the same command, as advised, and the fixed image gets {fix}",
    )
    return "the fix stays"


run_check(check)
