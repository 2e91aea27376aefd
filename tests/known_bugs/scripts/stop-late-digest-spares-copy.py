"""Holds if the bytes of a revoked npm version stop installing under another listed name (P3,
STOP-5).

docs/incidents.md: "Revocations and advisories also stop its bytes under every other name."
Upstream has one tarball under two names. The copy is in use here, and the original is only
listed, so its SHA-256 is not known. The original is revoked with `--yes`, and nothing is down.
Today intake learns the digest a moment later, sees the copy, and only raises an alert, so the
revoked bytes go on installing for good. Holding the copy would do, and erases nothing.
Control: where the original had been installed first, the same command stops the copy.
"""

import json
import time
from pathlib import Path

from lib.product import REVOKED, Cluster, Lab, Package, StaticRegistry, require, run_check, tarball


def twins(lab: Lab, upstream: StaticRegistry, name: str) -> tuple[Package, Package]:
    original = tarball(lab.folder(), name, "1.0.0", padding=4000)
    (path := lab.folder() / f"{name}-copy-1.0.0.tgz").write_bytes(original.data)
    copy = Package("npm", f"{name}-copy", "1.0.0", path)
    upstream.add(original)
    upstream.add(copy)
    kind, body = upstream.pages[f"/npm/{copy.name}"]
    listing = json.loads(body)
    listing["versions"]["1.0.0"]["name"] = copy.name
    upstream.pages[f"/npm/{copy.name}"] = kind, json.dumps(listing).encode()
    return original, copy


def check(lab: Lab) -> str:
    upstream = StaticRegistry(lab)
    (known, known_copy), (listed, copy) = twins(lab, upstream, "known"), twins(lab, upstream, "listed")
    with Cluster(lab, mirrors=1, arguments=["--signers", 0, "--upstream", f"npm={upstream.npm}"]) as cluster:
        cluster.client().fetch(known, known_copy, copy).delivered("cannot judge: before the revocations")
        cluster.client().run("npm", "view", listed.name, "version").ok("cannot judge: a listing")
        cluster.revoke(known)
        said = cluster.admin.keel("revoke", listed.purl, "--reason", "malware", "--yes").ok("cannot judge: keel revoke")
        print(said.text.strip())
        time.sleep(2 * cluster.max_age)
        cluster.client().fetch(known_copy).refused("cannot judge: the copy of a file that was admitted", REVOKED)
        cluster.client().fetch(listed).refused("cannot judge: the revoked version", REVOKED)
        print(cluster.admin.keel("review").text.strip())
        fetched = cluster.client().fetch(copy)
    figure = (
        f"{2 * cluster.max_age} s after a revocation (max-age {cluster.max_age}), a fetch of its bytes under "
        f"another name exits {fetched.code}"
    )
    require(fetched.code == REVOKED, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
