"""A hold on an index covers its manifests, and a stop whose index upstream does not give exits 6 (spec/images.md, IMG-8, CMD-7).

Trigger: `keel hold REPO@sha256:INDEX` while upstream answers 503. Nobody has pulled the index, but one of its platforms is in use by digest.
The command says that it is held by name, calls it unlisted, and advises checking the name (exit 5). Once upstream is back, the index and
its tag are refused as held, but its platforms never are.
Cause: upstream's failure is taken for absence. Afterwards `_have_read` (machine/oci/pulling.py) and `_step_for` (intake/images.py) read
an unread index only if its bytes are stopped, and not if its name is held.
Control: with a healthy upstream the same hold covers the platform.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import HOST, Registry, agent_of, cluster_for, pull
from images2_kit import Repository, catch_up, image, index, offer
from product import REASON, require, run_check, wait_for


def check(lab):
    registry = Registry(lab)
    with cluster_for(lab, registry) as cluster:
        address = agent_of(machine := cluster.client())

        def after_holding(name, is_down):
            whole, ours = (
                offer(registry, name, index(used := image(), image(architecture="arm64")), "v1"),
                Repository(address, f"{HOST}/{name}"),
            )
            require(ours.has_whole(used), "cannot judge: a valid image does not come")
            registry.hook = (lambda _: (503, {}, b"")) if is_down else None
            print(
                (
                    held := cluster.admin.keel("hold", f"{ours}@{whole.digest}", "--reason", REASON)
                ).text
            )
            registry.hook, probe = None, offer(registry, name, image())
            wait_for(
                lambda: ours.has_whole(probe), 90, "cannot judge: upstream is not used again", 1
            )
            if held.code == 6:  # which says to try again
                held = cluster.admin.keel("hold", f"{ours}@{whole.digest}", "--reason", REASON)
            catch_up(machine)
            require(
                ours.get("v1").status != 200 and ours.get(whole).status == 403,
                "cannot judge: the index is not held",
            )
            catch_up(machine)
            return held.code, pull(lab, f"{address}/{ours.name}@{used.digest}")[1]

        require(
            not after_holding("vendor/control", False)[1],
            "cannot judge: a hold does not cover a platform at all",
        )
        code, came = after_holding("vendor/app", True)
    require(
        not came,
        f"`keel hold` exited {code}; upstream is back and the index is refused as held, but skopeo pulls its platform",
    )
    return "the platform is held"


run_check(check)
