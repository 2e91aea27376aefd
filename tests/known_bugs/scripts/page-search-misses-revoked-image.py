"""The page's search should find a revoked image by its usual reference, and a plain file by its name (INC-3).

docs/incidents.md: "Search takes a name, a pin, a manifest's line, a package's address, a Go import, a file's name or a digest".
For `acme/app:v1`, as Dockerfiles and Kubernetes write it, and for `weights.bin`, the page says "Nothing in the catalog matches".
Cause: `_readings` (dashboard/search.py) never splits at a colon for images, nor drops the gateway's host, and `_files` looks
only in projects whose name the file's name starts with, before a version.
Control: the package URLs find both.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import gateway, write_token
from images2_kit import Repository, image
from install_kit import verdict
from product import Cluster, require, run_check
from web2_kit import Page


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster, gateway(lab, cluster.client()) as address:
        page, app, model = Page(cluster), "pkg:oci/acme/app", "pkg:generic/acme/model"
        bad = Repository(address, "acme/app", write_token(cluster)).push(image(), "v1")
        (file := lab.folder() / "weights.bin").write_bytes(os.urandom(100))
        cluster.admin.keel("publish", file, "--as", f"{model}@3").ok("cannot judge: the plain file")
        cluster.revoke(*(targets := [f"{app}@v1", f"{model}@3"]))
        for target in targets:
            require(
                "revoked" in page.search(target).values(),
                f"cannot judge: {target} is not found as revoked",
            )
        texts = dict.fromkeys(
            ["acme/app:v1", f"{address}/acme/app:v1", f"acme/app:v1@{bad.digest}"], app
        ) | {file.name: model}
        missed = [
            text[:32]
            for text, name in texts.items()
            if not any(it.startswith(name) for it in page.search(text))
        ]
    return verdict(missed, len(texts), "searches for something revoked find nothing")


run_check(check, setup=not Path(".venv/bin/keel").exists())
