"""The page's search should find a revoked image by a manifest's line, and a revoked plain file by its name (INC-3).

`FROM acme/app:v1` and `image: acme/app:v1` match nothing. The file name `kubectl` gives only an allowed package of that name.
Cause: `image_references` (dashboard/artifacts.py) takes only a bare reference, and `find_targets` (dashboard/search.py) looks
for files only if no project has the name.
Control: the bare reference and the file's package URL are found.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import gateway, write_token
from images2_kit import Repository, image
from install_kit import verdict
from product import Cluster, require, run_check, wheel
from web2_kit import Page


def check(lab):
    with Cluster(lab, mirrors=1, max_age=60) as cluster, gateway(lab, cluster.client()) as address:
        page, tools = Page(cluster), "pkg:generic/acme/tools@3"
        Repository(address, "acme/app", write_token(cluster)).push(image(), "v1")
        (file := lab.folder() / "kubectl").write_bytes(os.urandom(100))
        cluster.admin.keel("publish", file, "--as", tools).ok("cannot judge: the plain file")
        cluster.publish(wheel(lab.folder(), "kubectl", "1.0"))
        cluster.revoke("pkg:oci/acme/app@v1", tools)
        for text in ("acme/app:v1", tools):
            require(
                "revoked" in page.search(text).values(),
                f"cannot judge: {text} is not found as revoked",
            )
        texts = "FROM acme/app:v1", "FROM acme/app:v1 AS build", "image: acme/app:v1", file.name
        missed = [text for text in texts if "revoked" not in page.search(text).values()]
    return verdict(missed, len(texts), "searches miss what is revoked")


run_check(check, setup=not Path(".venv/bin/keel").exists())
