"""Holds if "Revocations and advisories also stop its bytes under every other name"
(docs/incidents.md).

Upstream has the same tarball under two names, and nobody here has asked for the first. Today an
advisory for it never learns the digest, nor does `keel review --revoke` of over 1,000 such
versions. So the copy is admitted and installs. docs/intake.md has both under "Limits". Control:
revoked by itself, such a version takes its copy with it.
"""

import shutil
from pathlib import Path

from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, Package, require, run_check, tarball


def await_hold(cluster: Cluster, name: str) -> None:
    """Without a fetch, which would have the project listed if it came too soon."""
    held = becomes(lambda: cluster.admin.keel("review", f"pkg:npm/{name}", "--json").json["holds"], 30)
    require(held, "cannot judge: the feed holds nothing")


def check(lab: Lab) -> str:
    upstream, pairs = Upstream(lab), {}
    for name in ("alone", "advised", "reviewed"):
        original = tarball(lab.folder(), name, "1.0.0")
        copy = Package("npm", f"{name}-copy", "1.0.0", Path(shutil.copy(original.path, lab.folder() / f"{name}-copy-1.0.0.tgz")))
        upstream.add(original)
        upstream.add(copy)
        pairs[name] = original, copy
    upstream.advise(pairs["reviewed"][0])
    for number in range(1000):
        upstream.advise(Package("npm", f"pulled-{number}", "1.0.0", Path()))
    with Cluster(lab, mirrors=1, arguments=[*upstream.options(), "--feed", upstream.feed]) as cluster:
        cluster.try_revoke(pairs["alone"][0])
        await_hold(cluster, "reviewed")
        cluster.admin.keel("review", "--revoke", "--yes").ok("cannot judge: keel review --revoke")
        upstream.advise(pairs["advised"][0])
        await_hold(cluster, "advised")
        for original, _ in pairs.values():
            require(
                becomes(lambda: fetch_code(cluster, original) == REVOKED, 20), f"cannot judge: {original.name} is not stopped"
            )
        spared = [name for name, (_, copy) in pairs.items() if not becomes(lambda: fetch_code(cluster, copy) == REVOKED, 15)]
    require("alone" not in spared, "cannot judge: no revocation stops a copy")
    figure = f"{len(spared)} of 2 stopped tarballs install under another name: {spared}"
    require(not spared, figure)
    return figure


run_check(check)
