"""Holds if a revocation also erases the parts of a broken-off upload, on a store that lists uploads
as MinIO does.

MinIO's ListMultipartUploads gives an upload only if the prefix is empty or is the object's whole
key. This check's store does the same. (It was first seen on MinIO's RELEASE.2025-01-20 itself,
where 64 MiB of a revoked file stayed.)

1. A file of 20 MB is published. The replica is killed while it copies the file to a store in
parts, and is started again.
2. The file reaches both stores by a new upload, and is then revoked.

Today keel lists uploads by the cluster's prefix only, finds none, and calls the stores up to
date. The first upload's parts, which here are the whole revoked file, stay in the store.
Control: a store that lists uploads by any prefix, as Amazon's does, has none of them left.
Right: within 25 s of the revocation no store has any part of the file.
"""

import os
import threading

from lib.authority_kit import Site
from lib.product import Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, refusal, stores_file, within


def listing(uploads: list[tuple[str, str]]) -> tuple[int, dict, bytes]:
    rows = "".join(f"<Upload><Key>{key}</Key><UploadId>{name}</UploadId></Upload>" for name, key in uploads)
    return 200, {}, f"<ListMultipartUploadsResult><IsTruncated>false</IsTruncated>{rows}</ListMultipartUploadsResult>".encode()


def left_behind(lab: Lab, like_minio: bool) -> tuple[int, str]:
    """How many bytes of the revoked file the stores have, and the status's all-clear if it gives one."""
    near, far = Store(lab, "eu", "region-0"), Store(lab, "us", "region-1")
    finishing, killed = threading.Event(), threading.Event()

    def instead(method: str, key: str, query: dict):
        if method == "POST" and "uploadId" in query and not killed.is_set():
            finishing.set()  # the request that would end the upload is lost with the replica
            killed.wait(30)
            return refusal(400, "IncompleteBody")
        if like_minio and not key and "uploads" in query:
            uploads = [(name, it[0]) for name, it in list(far.uploads.items())]
            return listing([it for it in uploads if query.get("prefix", "") in ("", it[1])])
        return None

    far.instead = instead
    package = wheel(lab.folder(), "large", "1.0", padding=20_000_000)
    with Site(lab, mirrors=1, arguments=["--signers", 0, "--stores", stores_file(lab, near, far)]) as site:
        replica = site.authorities[0]
        publishing = threading.Thread(target=site.try_publish, args=[package])
        publishing.start()
        require(finishing.wait(30), "cannot judge: no upload in parts")
        replica.kill()
        killed.set()
        replica.start()
        publishing.join()
        site.publish(package)
        wait_for(lambda: near.has(package) and far.has(package) and all_clear(site), 40, "cannot judge: the copies")
        site.revoke(package)
        wait_for(lambda: not (near.has(package) or far.has(package)), 25, "cannot judge: the objects were not erased")

        def kept() -> int:
            return sum(len(part) for _, parts in list(far.uploads.values()) for part in parts.values())

        within(25, lambda: not kept())
        return kept(), all_clear(site)


def check(lab: Lab) -> str:
    require(left_behind(lab, like_minio=False)[0] == 0, "cannot judge: parts stay in any store")
    kept, said = left_behind(lab, like_minio=True)
    figure = f"25 s after the revocation a store has {kept:,} bytes of the file; the status: {said or 'a warning'}"
    require(not kept, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
