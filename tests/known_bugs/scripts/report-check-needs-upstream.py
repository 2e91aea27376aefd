"""Holds if `keel check` names a revoked package in an environment while upstream is down (CHK-1:
"exits 3 for anything stopped").

The environment also has one package that the catalog does not list, such as the team's own
wheel. Today keel asks intake to list that one, to see if it could be a `+` build. When that
fails it gives up: exit 6, "unavailable", and no word of the revoked package, although the
mirrors are well and the beat is fresh. Controls: with upstream up it exits 3, and so it does in
the outage without that other package.
"""

import time

from lib.install_kit import any_wheel
from lib.intake_kit import Upstream
from lib.product import REVOKED, Lab, require, run_check
from lib.reportkit import said, site


def check(lab: Lab) -> str:
    folder = lab.folder()
    bad, _own = any_wheel(folder, "bad"), any_wheel(folder, "own-tool")
    upstream = Upstream(lab, bad)
    with site(lab, plain=upstream) as here:
        alone, mixed = lab.venv(pip=False), lab.venv(pip=False)
        for venv in (alone, mixed):
            here.run("uv", "pip", "install", "bad", venv=venv).ok("cannot judge: the install")
        here.run("uv", "pip", "install", "--no-index", "-f", folder, "own-tool", venv=mixed).ok("cannot judge: the own wheel")
        here.cluster.revoke(bad)
        here.machine.keel("check", mixed).expect(REVOKED, "cannot judge: with upstream up")
        upstream.outage = 503, {}, b"down"
        time.sleep(3)  # intake gives its last answer again for a moment
        here.machine.keel("check", alone).expect(REVOKED, "cannot judge: without the other package")
        result = here.machine.keel("check", mixed)
        print(said(result))
    figure = (
        f"while upstream is down, keel check exits {result.code} and "
        f"{'names' if bad.purl in result.text else 'does not name'} the revoked package"
    )
    require(result.code == REVOKED and bad.purl in result.text, figure)
    return figure


run_check(check)
