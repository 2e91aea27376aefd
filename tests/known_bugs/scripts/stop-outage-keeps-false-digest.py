"""Holds if a revocation reaches the file's true bytes once upstream is back from a short outage.

Upstream lists `evil` with the SHA-256 of `innocent`, and serves the bytes of `twin` for it. Both
of those are admitted. `evil` is revoked while its page and file answer 503, for 10 s. Today
intake settles for the stated digest and never looks again, so `twin` installs for good. Control:
without the outage `twin` is refused and `innocent` installs.
"""

import os
import shutil
import time
from pathlib import Path

from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, Package, get, require, run_check, wheel


def codes(lab: Lab, outage: bool) -> tuple[int, int]:
    folder, upstream, other = lab.folder(), Upstream(lab), os.environ.get("OTHER_KEEL")
    innocent, twin = wheel(folder, "innocent", "1.0"), wheel(folder, "twin", "1.0")
    evil = Package("pypi", "evil", "1.0", shutil.copy(twin.path, folder / "evil-1.0-py3-none-any.whl"))
    upstream.add(innocent), upstream.add(twin), upstream.add(evil, hashes={"sha256": innocent.sha256})
    with Cluster(lab, mirrors=1, arguments=[*upstream.options(), "--refresh", 2], keel=other and Path(other)) as cluster:
        (machine := cluster.client()).run("true").ok("cannot judge: starting the agent")
        require(fetch_code(cluster, innocent) == fetch_code(cluster, twin) == 0, "cannot judge: no first fetch")
        require(get(f"{machine.agent_url}/pypi/simple/evil/", timeout=20)[0] == 200, "cannot judge: no listing")
        if outage:
            upstream.hook = lambda it: (503, {}, b"") if "evil" in it.path else None
        cluster.try_revoke(evil).ok("cannot judge: keel revoke")
        time.sleep(10)
        upstream.hook = None
        becomes(lambda: fetch_code(cluster, twin) == REVOKED, 90 if outage else 20)
        return fetch_code(cluster, innocent), fetch_code(cluster, twin)


def check(lab: Lab) -> str:
    require((control := codes(lab, False)) == (0, REVOKED), f"cannot judge: without an outage they exit {control}")
    innocent, twin = codes(lab, True)
    figure = (
        f"after the outage, the revoked file's true bytes exit {twin} under another name, and the innocent package {innocent}"
    )
    require(twin == REVOKED, figure)
    return figure


run_check(check, setup=False)
