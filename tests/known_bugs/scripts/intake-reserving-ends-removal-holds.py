"""Holds if a stranger's admitted package does not go on installing unnoticed once its name is
reserved and upstream removes it.

After a dependency confusion, the operator reserves the company's prefix, and the public registry
deletes the package. Today intake no longer looks at a reserved name, so reserving is what keeps
the malware installing, with no hold and no alert. A hold at once, or an alert that names it,
would do. Control: a removed package outside the prefix is held.
"""

from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    inside, outside, other = (wheel(lab.folder(), it, "99.0") for it in ("acme-billing", "stealer", "six"))
    public = Upstream(lab, inside, outside, other)
    with Cluster(lab, mirrors=1, arguments=[*public.options(), "--refresh", 2]) as cluster:
        cluster.client().fetch(inside, outside, other).delivered("cannot judge: the first fetch")
        cluster.arguments += ["--reserve", "pypi/acme-"]
        cluster.up()
        del public.projects[inside.name], public.projects[outside.name]
        require(becomes(lambda: fetch_code(cluster, outside) == REVOKED, 40), "cannot judge: no removal is held")
        noticed = becomes(lambda: fetch_code(cluster, inside) or inside.name in cluster.admin.keel("review").text, 20)
    require(noticed, "the removed package still installs under its reserved name, and keel review does not name it")
    return "it is stopped, or named in an alert"


run_check(check)
