"""Holds if a machine that upgrades keel accepts no metadata older than it has seen (P1).

Its home is from commit dd05e14, and has followed two renewals of the root and seen a revocation.
Its client.toml is the first one. Then the cluster's machine comes back from an older snapshot.
Today the new code cannot link the saved root to the configured one, drops the saved beat, takes
the old cluster's word for what is current, and installs the revoked file. journal/saved-root.md
admits that it "trusts the configured root again", but not that.
Controls: with a copy of that home the old code refuses, and so does the new code with a home
that it has made itself.
"""

import shutil
import time
from pathlib import Path

from lib.authority_kit import Site, released
from lib.product import REVOKED, Client, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    old, package = released(lab), wheel(lab.folder(), "victim", "1.0")
    with Site(lab, mirrors=1, keel=old) as cluster:
        cluster.publish(package)
        config = Path(shutil.copy(cluster.dir / "client.toml", lab.folder()))
        cluster.down().ok("cannot judge: keel down")
        snapshot = shutil.copytree(cluster.dir, lab.folder() / "snapshot", symlinks=True)
        cluster.up()
        for _ in range(2):
            cluster.operate("admin", "renew-root").ok("cannot judge: renew-root")
        cluster.revoke(package)
        time.sleep(cluster.max_age)
        upgraded, not_upgraded, always_new = Client(lab, config, keel=old), Client(lab, config, keel=old), Client(lab, config)
        for machine in (upgraded, not_upgraded, always_new):
            machine.fetch(package).refused("cannot judge: the revoked file", REVOKED)

        cluster.down().ok("cannot judge: keel down")
        shutil.rmtree(cluster.dir)
        shutil.copytree(snapshot, cluster.dir, symlinks=True)
        cluster.erase_markers()
        cluster.up()
        Client(lab, config).fetch(package).delivered("cannot judge: a fresh machine, from the old snapshot")
        for name, machine in (("the old code", not_upgraded), ("a home of the new code", always_new)):
            require(machine.fetch(package, patience=8).code, f"cannot judge: {name} goes back too")
        upgraded.program = lab.keel
        fetched = upgraded.fetch(package, patience=8)
    print(fetched.result.text[:400])
    figure = f"after the upgrade, a fetch of the file that this home has seen revoked exits {fetched.code}"
    require(fetched.code, figure)
    return figure


run_check(check)
