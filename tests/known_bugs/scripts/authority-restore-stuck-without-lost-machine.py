"""Holds if a restored cluster can go on although one replica's machine and address are gone for
good.

The runbook: "If some cannot return, `keel status` prints the `keel vouch` that is needed. If a
majority's disks are lost, `keel restore`", and "for a replica's dead machine, `keel admin
replace-replica`". Three replicas lose their data, and one of the machines is lost with it. The
backup is restored, and the other two, a majority, are started.

Today they wait for the third for ever, and nothing is signed. `keel status` prints no `keel
vouch`, only "start" the lost one. `keel vouch` refuses the empty disk, and `replace-replica
--url` refuses since no replica serves.
Control: once something runs at the lost address with that replica's old key and token, the file
installs.
"""

import re
import time

from lib.authority_kit import Site, empty
from lib.product import Lab, free_port, require, run_check, wheel


def check(lab: Lab) -> str:
    package = wheel(folder := lab.folder(), "valid", "1.0")
    with Site(lab, authorities=3, mirrors=1, arguments=["--signers", "0"]) as site:
        *left, lost = site.authorities
        site.publish(package)
        site.backup(folder / "backup").ok("cannot judge: the backup")
        for node in site.authorities:
            node.kill()
            empty(node)
        site.restore(folder / "backup", *site.authorities[1:]).ok("cannot judge: the restore")
        for node in left:
            node.start()
        time.sleep(10)

        warnings = site.admin.keel("status", "--json").json["warnings"]
        print(*warnings, sep="\n")
        printed = re.search(r"`keel vouch ([^`]+)`", " ".join(warnings))
        names = printed[1].split() if printed else [node.name for node in left]
        print(site.admin.keel("vouch", *names).text)
        if code := site.settled_fetch(package):
            moved = site.operate("admin", "replace-replica", lost.name, "--url", f"http://127.0.0.1:{free_port()}")
            print(moved.text)
            code = site.settled_fetch(package)
        if code:
            lost.start()
            require(site.settled_fetch(package) == 0, "cannot judge: it does not serve with all three either")
    figure = f"with 2 of 3 replicas running after a restore, and after vouch and replace-replica, a fetch exits {code}"
    require(code == 0, figure)
    return figure


run_check(check)
