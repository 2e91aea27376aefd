"""A token that may stop only `oci/team/` should revoke no image of another name.

STOP-12. By the image's name, the same token is refused for just this reason.

Trigger: the team has pushed one platform of a public image. The company has pulled that image's index, and only its other platform. The team revokes
a layer by `sha256:`. The public index, and so its tag, is revoked for everybody and for good. The command lists only the team's files.
Cause: _check_reach (authority/stopping.py) looks at the manifests that have the layer, and not at what their own revocation reaches in turn.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import HOST, Registry, agent_of, cluster_for, write_token
from images2_kit import Repository, catch_up, image, index, layer, offer
from product import REASON, require, run_check


def check(lab):
    upstream = Registry(lab)
    with cluster_for(lab, upstream) as cluster:
        address, config = agent_of(machine := cluster.client()), cluster.dir / "team.toml"
        cluster.admin.keel(
            "token",
            "issue",
            "team",
            "--scope",
            "revoke",
            "--prefix",
            "oci/team/",
            "--dir",
            cluster.dir,
            "--out",
            config,
        ).ok("cannot judge: keel token issue")
        usual, copied = image(), image(part := layer(), architecture="arm64")
        offer(upstream, "vendor/base", index(usual, copied), "v1")
        public = Repository(address, f"{HOST}/vendor/base")
        require(
            public.get("v1").status == 200 and public.has_whole(usual),
            "cannot judge: a valid image does not come",
        )
        Repository(address, "team/base", write_token(cluster)).push(copied, "v1")

        def public_after(target):
            print(
                cluster.admin.keel(
                    "revoke", target, "--reason", REASON, "--yes", env={"KEEL_CONFIG": str(config)}
                ).text
            )
            catch_up(machine)
            return public.get("v1")

        require(
            public_after("pkg:oci/team/base@v1").status == 200,
            "cannot judge: by the image's name it is revoked too",
        )
        answer = public_after(part.digest)
    require(answer.status == 200, f"a token for oci/team/ has stopped another name: {answer}")
    return "the other name stays"


run_check(check)
