"""Revoking a release of plain files should not destroy unrelated OCI artifacts because one of its files is `{}`.

P5, IMG-1, IMG-7. Those two bytes are the empty configuration that the OCI image specification gives every artifact, such as an SBOM or a signature.
They hold no code. STOP-5 stops the same bytes under every name, but Maven's and Go's shared files are spared for this reason.

Trigger: `keel revoke pkg:generic/tool@1`, whose files are a program and a settings.json of `{}`. Every artifact that oras has pushed is revoked for good, and
none can ever be pushed again. The command lists one blob, and none of the artifacts. A LICENSE or an empty file likewise takes the other versions along.
Cause: every plain file has FileRole.CODE (ecosystems/generic), so each gets a tombstone, and _from_within (authority/images.py) passes that on.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import agent_of, tool, write_token
from images2_kit import Repository, catch_up, request
from product import Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster:
        address, token = agent_of(machine := cluster.client()), write_token(cluster)

        def push(tag):
            ((folder := lab.folder()) / "sbom.txt").write_text(tag)
            return tool(
                lab,
                "oras",
                "push",
                "--plain-http",
                f"{address}/acme/sbom:{tag}",
                "sbom.txt",
                login=(address, token),
                cwd=folder,
            )

        def harm_of_revoking(version, settings):
            for name, data in ("tool.bin", os.urandom(100)), ("settings.json", settings):
                answer = request(
                    address,
                    "PUT",
                    f"/generic/tool/{version}/{name}",
                    data,
                    {"Authorization": f"Bearer {token}"},
                )
                require(answer.status == 200, f"cannot judge: a publish: {answer}")
            print(cluster.try_revoke(f"pkg:generic/tool@{version}").text)
            catch_up(machine)
            harm = ["an unrelated artifact is revoked for good"] * (
                Repository(address, "acme/sbom").get("old").status != 200
            )
            return harm + ["oras can push no new one"] * bool(push(f"after-{version}").code)

        push("old").ok("cannot judge: oras push")
        require(
            not harm_of_revoking("1", b'{"colour": true}'), "cannot judge: other bytes do the same"
        )
        harm = harm_of_revoking("2", b"{}")
    require(not harm, "after a release with a file of `{}` was revoked, " + ", and ".join(harm))
    return "the artifacts stay"


run_check(check)
