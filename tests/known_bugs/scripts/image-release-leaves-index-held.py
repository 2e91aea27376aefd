"""`keel release` of one image in a held repository should let that image be pulled, also if it has several platforms.

P5, STOP-4. For an image of one platform it does. For an index it exits 0 with "Released 1 hold", and the image stays refused. The command
names one platform as still stopped, so each has to be found and released by its digest.

Trigger: `keel hold pkg:oci/acme/app`, and then `keel release pkg:oci/acme/app@v1`, where v1 is an index.
Cause: _release (authority/stopping.py) exempts only the index's own version. Its manifests keep the repository's hold, and
_from_within (authority/images.py) passes that up to the index again.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import agent_of, write_token
from images2_kit import Repository, catch_up, image, index
from product import REASON, Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        ours = Repository(agent_of(machine := cluster.client()), "acme/app", write_token(cluster))
        plain, whole = (
            ours.push(image(), "plain"),
            ours.push(index(image(), image(architecture="arm64")), "v1"),
        )
        cluster.admin.keel("hold", ours, "--reason", REASON).ok("cannot judge: keel hold")
        cluster.admin.keel("release", f"{ours}@plain").ok("cannot judge: keel release")
        catch_up(machine)
        require(
            ours.has_whole(plain) and ours.get("v1").status == 403,
            "cannot judge: the release of an image of one platform",
        )
        result = cluster.admin.keel("release", f"{ours}@v1")
        print(result.text)
        catch_up(machine)
        require(
            ours.has_whole(whole),
            f"the release exited {result.code}, and the image gets {ours.get('v1')}",
        )
    return "the released index can be pulled"


run_check(check)
