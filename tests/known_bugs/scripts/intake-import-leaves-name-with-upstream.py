"""Holds if, after `keel import` exits 0, the projects are internal, as docs/intake.md says.

A company first has its old registry as the upstream, then imports that registry's own packages
from their folder, and points intake at the public one. Today files that had been admitted count
as "here already", with exit 0, and their names stay upstream's. So the imported versions are
held as removed, and `pip install NAME` takes a stranger's package. An import that exits 1 and
names them is a fix too. Control: a project that nobody had installed becomes internal.
"""

import time

from lib.intake_kit import Upstream, fetch_code
from lib.product import Lab, require, run_check, wheel
from lib.reportkit import has_python, site


def check(lab: Lab) -> str:
    own, folder = lab.folder("packages"), lab.folder()
    used, unused = wheel(own, "billing", "1.0"), wheel(own, "ledger", "1.0")
    public = Upstream(lab, wheel(folder, "billing", "99.0"), wheel(folder, "ledger", "99.0"))
    old = Upstream(lab, used, unused)
    with site(lab, "--refresh", "2", plain=public, upstream=old.url) as s:
        s.cluster.client().fetch(used).delivered("cannot judge: a first fetch")
        result = s.cluster.admin.keel("import", own)
        print(result.text)
        if result.code and used.name in result.text:
            return "the import names the project that stays upstream's"
        result.ok("cannot judge: keel import")
        s.cluster.arguments = [str(it).replace(old.url, public.url) for it in s.cluster.arguments]
        s.cluster.up()
        time.sleep(10)
        got = {it.name: has_python(s.python("pip", it.name)[1], it.name) for it in (used, unused)}
        require(got["ledger"] == "1.0", "cannot judge: no imported project is internal")
        code = fetch_code(s.cluster, used)
    figure = f"after the import exited 0, pip installs billing {got['billing']}, and a fetch of the imported 1.0 exits {code}"
    require(got["billing"] == "1.0" and code == 0, figure)
    return figure


run_check(check)
