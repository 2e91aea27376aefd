"""Holds if a machine gets upstream's packages, or is told why not, after an upstream is added to
its cluster.

docs/operations.md: running nodes follow a change by themselves. Whether an ecosystem has an
upstream is read from client.toml alone, so today a machine with the earlier file is told that a
valid package is not listed (exit 5), until some other machine has asked for it. docs/intake.md
admits that machines need the new file. Control: one with the new file gets it.
"""

import shutil
import time

from lib.intake_kit import Upstream
from lib.product import Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    upstream = Upstream(lab, package := wheel(lab.folder(), "public", "1.0"))
    with Cluster(lab, mirrors=1) as cluster:
        earlier = shutil.copy(cluster.dir / "client.toml", lab.folder())
        cluster.arguments += upstream.options()
        cluster.up()
        time.sleep(2 * cluster.max_age)
        fetched = cluster.client(env={"KEEL_CONFIG": earlier}).fetch(package)
        cluster.client().fetch(package).delivered("cannot judge: with the new client.toml")
    figure = f"with the earlier client.toml the fetch exits {fetched.code}: {fetched.result.json.get('refusals', '')}"
    require(fetched.right or "client.toml" in fetched.result.text, figure)
    return figure


run_check(check, setup=False)
