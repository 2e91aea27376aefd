"""P2: a publish that exits 0 must keep all its bytes, also if a revoked file had the same manifest.

Version 1.0 is revoked, and 1.1 is published: wheels with the same Requires-Python have one
manifest. Until 1.1 is saved, the catalog calls those bytes revoked. The publish waits for a slow
store meanwhile. The replica's scrub and the store's audit then erase the manifest, although a
receipt has promised to keep it. Today the publish exits 0, no copy of the manifest is left, pip
cannot install 1.1, and no backup can be made. Control: the same slow publish, with 1.0 not
revoked.
"""

import os
import time

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, status_of, stores_file, within

UPLOAD_SECONDS = 25  # for 8 MiB, which is within the pace that replicas allow a store


def check(lab: Lab) -> str:
    for revoked in (False, True):
        near, far = Store(lab, "near", "region-0"), Store(lab, "far", "region-1")
        old, fixed = (wheel(lab.folder(), "app", version) for version in ("1.0", "1.1"))
        large = wheel(lab.folder(), "app-data", "1.1", padding=9 << 20)
        with Cluster(lab, mirrors=1, max_age=10, arguments=["--stores", stores_file(lab, near, far)]) as cluster:
            replica, what = cluster.authorities[0], "" if revoked else "cannot judge: "
            cluster.publish(old)
            wait_for(lambda: far.has(old) and all_clear(cluster), 30, "cannot judge: the stores got nothing")
            if revoked:
                cluster.revoke(old)
            far.instead = lambda method, key, query: time.sleep(UPLOAD_SECONDS * (query.get("partNumber") == "1"))
            published = cluster.try_publish(fixed, large, patience=60)
            far.instead = lambda *_: None
            if published.code:
                require(revoked, f"cannot judge: the slow publish exits {published.code}")
                return f"the publish is not confirmed: exit {published.code}"
            within(15, lambda: all_clear(cluster))
            config = replica.command[replica.command.index("--config") + 1]
            made = cluster.admin.keel("backup", lab.folder() / "backup", "--config", config)
            target = lab.folder()
            pip = cluster.client().run(
                lab.keel.with_name("pip"), "install", "--retries", 0, "--target", target, "app==1.1", timeout=60
            )
            print(*pip.text.strip().splitlines()[-2:], *status_of(replica).get("warnings", []), sep="\n")
            figure = f"the publish of 1.1 exits 0; then pip exits {pip.code} for it, and a backup {made.code}"
            require(pip.code == 0 and made.code == 0, what + figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
