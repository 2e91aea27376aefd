"""A repository with many builds on one base should be held, and a layer of that base revoked, as promptly as anything else.

P3, STOP-3, STOP-7, IMG-6. A repository gets so many images when each commit is pushed.

Trigger: `keel revoke sha256:LAYER` where 1,200 images of one repository share 20 base layers. `keel hold` of the repository or of the layer does the
same. The leader plans for so long without a pause that it loses office, and the next one gets the same write. Nothing is saved, so every image can still be
pulled, and meanwhile the authority has no leader for other writes.
Cause: _mark_linked (authority/marking.py) marks all that follows within one step. For each manifest it marks each shared blob again, and
is_used and _of_users (authority/images.py) then sort and read all the manifests that have it (Overlay.containing): images squared, times layers.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import Repository, image, layer, started_gateway
from product import Cluster, require, run_check

IMAGES, LAYERS = 1200, 20


def check(lab):
    with (
        Cluster(lab, authorities=3, mirrors=1, max_age=90) as cluster,
        ThreadPoolExecutor(32) as pool,
    ):
        address = started_gateway(lab, cluster.client(), workers=3)[1]

        def revoke_base(name, count):
            ours, base = (
                Repository(address, name, write_token(cluster)),
                [layer() for _ in range(LAYERS)],
            )
            ours.push(image(*base), "first")
            started = time.monotonic()
            answers = pool.map(
                lambda it: ours.put(image(*base, annotations={"build": str(it)}), f"build-{it}"),
                range(count),
            )
            require(
                sum(it.status == 201 for it in answers) > 0.9 * count,
                "cannot judge: the pushes failed",
            )
            print(f"{count} pushes took {time.monotonic() - started:.0f} s")
            result = cluster.try_revoke(base[0].digest)
            time.sleep(3)
            return result, ours.get("first")

        result, answer = revoke_base("acme/control", 20)
        require(
            result.code == 0 and answer.status == 403,
            f"cannot judge: with 20 images: {result.text}",
        )
        result, answer = revoke_base("acme/app", IMAGES)
        print(result.text[:500], cluster.admin.keel("status").text, sep="\n")
        for node in cluster.authorities:  # they may be too busy to stop
            node.kill()
    require(
        result.code == 0 and answer.status == 403,
        f"revoking a layer of {IMAGES:,} images exited {result.code} after {result.seconds:.0f} s, and a pull of one gets {answer}",
    )
    return f"revoked in {result.seconds:.1f} s"


run_check(check)
