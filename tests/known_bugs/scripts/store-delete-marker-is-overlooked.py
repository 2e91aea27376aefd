"""A copy that lies under a delete marker must be repaired, also if the listing calls both of them
the latest.

SeaweedFS 4.18 lists so an object that was written before its bucket got versions, and deleted
afterwards. A GET of it gives 404. Today the audit reads only the listing's versions and never
its delete markers. So it counts the copy as there, and `keel status --strict` calls the stores
up to date while one region has the file's only readable copy.
Control: a copy that is deleted at the same time, and whose version is listed as not the latest,
is repaired.
"""

import os

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import WHEN, Store, all_clear, on_disk, stores_file, within

PATIENCE = 45


def row(kind: str, key: str, version: str, latest: bool, size: int) -> str:
    fields = {"Key": key, "VersionId": version, "IsLatest": str(latest).lower(), "LastModified": WHEN, "Size": size}
    return f"<{kind}>{''.join(f'<{name}>{text}</{name}>' for name, text in fields.items())}</{kind}>"


def check(lab: Lab) -> str:
    versioned, other = Store(lab, "versioned", "region-0"), Store(lab, "other", "region-1")
    usual, odd = (wheel(lab.folder(), name, "1.0", padding=4000) for name in ("usual", "odd"))
    marked: dict[str, tuple[bool, int]] = {}  # whether the hidden version is called the latest, and its size

    def with_versions(method, key, query):
        if not key and "versioning" in query:
            return 200, {}, b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        if key or "versions" not in query:
            return None
        objects, rows = dict(versioned.objects), ""
        for name in sorted(it for it in {*objects, *marked} if it.startswith(query["prefix"])):
            if name in objects:
                rows += row("Version", name, "null", True, len(objects[name]))
            else:
                rows += row("DeleteMarker", name, "6707e79f", True, 0) + row("Version", name, "null", *marked[name])
        return 200, {}, f"<ListVersionsResult><IsTruncated>false</IsTruncated>{rows}</ListVersionsResult>".encode()

    versioned.instead = with_versions
    with Cluster(lab, mirrors=1, max_age=10, arguments=["--stores", stores_file(lab, versioned, other)]) as cluster:
        cluster.publish(usual, odd)
        wait_for(lambda: all_clear(cluster) and not on_disk(cluster.authorities[0], odd), 60, "cannot judge: the stores' filling")
        for package in (odd, usual):
            key = next(it for it in list(versioned.objects) if it.endswith(package.sha256))
            marked[key] = package is odd, len(package.data)
            del versioned.objects[key]
        wait_for(lambda: versioned.has(usual), 90, "cannot judge: the usual listing led to no repair")
        repaired, said = within(PATIENCE, lambda: versioned.has(odd)), all_clear(cluster)
    figure = (
        f"{PATIENCE} s after the other's repair, the copy under the marker is repaired: {repaired}; the "
        f"status: {said or 'a warning'}"
    )
    require(repaired, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
