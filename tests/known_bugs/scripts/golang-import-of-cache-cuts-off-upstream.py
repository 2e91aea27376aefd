"""Holds if the import that docs/go.md gives as its example leaves public modules working for
everybody.

The page says `keel import "$(go env GOMODCACHE)/cache/download"`. Any module cache holds public
modules. Today the import exits 0 without a warning, and makes each of them internal for good.
From then on no machine can get a newer version of one, such as its security fix, nor any other
public module whose path starts with it (as cloud.google.com/go/storage does with
cloud.google.com/go). docs/intake.md warns of importing a cache; docs/go.md advises it. It also
holds if the import leaves those modules out, or refuses them.
Control: before the import, a machine gets other public modules of both kinds.
"""

from lib.ecosystems_kit import Served, go_machine, go_project, module, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    proxy, sums = Served(lab), ""
    used = "example.test/library@v1.0.0", "example.test/cloud@v1.0.0"
    controls = "example.test/other@v1.0.1", "example.test/other/storage@v1.0.0"
    later = "example.test/library@v1.0.1", "example.test/cloud/storage@v1.0.0"
    for release in (*used, *controls, *later):
        sums += module(proxy.folder, release)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        old, machine = go_machine(cluster, proxy.url), go_machine(cluster, proxy.url)
        old.plain("go", "mod", "download", cwd=go_project(lab, *used, sums=sums)).ok("cannot judge: plain Go")
        machine.run("go", "mod", "download", *controls).ok("cannot judge: the controls")
        code = show(cluster.admin.keel("import", old.home / "go/pkg/mod/cache/download")).code
        refused = [it for it in later if show(machine.run("go", "mod", "download", it)).code]
    figure = f"the import exits {code}, and then {len(refused)} of 2 valid public versions are not found {refused}"
    require(not refused, figure)
    return figure


run_check(check)
