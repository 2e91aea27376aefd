"""Holds if, after `keel repair`, a name that is published here supplies none of upstream's files.

docs/intake.md: "A name that is published here is never taken from upstream." The company
publishes `corp`, of which upstream has a stranger's 9.0. The machine with the replica, intake
and one mirror then goes back to a snapshot from before that, while the other mirror is down. A
build asks for `corp`, and the stranger's is admitted. The other mirror returns, the alarm is
raised, and the operator repairs as the manual says.

Today the merge joins both histories' files under the one name, and says nothing of it. The
company's publish is back, but the stranger's higher version stays allowed beside it for good. If
the second history is the longer, the whole name stays with upstream, and intake then holds the
company's file as "removed upstream".
Control: if no build asked meanwhile, the company's file installs after the repair, and the
stranger's does not.
"""

import shutil
import time

from lib.authority_kit import Site
from lib.intake_kit import Upstream
from lib.product import Lab, require, run_check, wait_for, wheel


def after_a_repair(lab: Lab, asked: bool, longer: str) -> tuple[int, int]:
    """The exit codes of fetches of the company's file, and of the stranger's."""
    own, public = (wheel(folder := lab.folder(), "corp", version) for version in ("1.0", "9.0"))
    options = ["--signers", "0", "--refresh", "3", *Upstream(lab, public).options()]
    with Site(lab, mirrors=2, arguments=options) as site:
        replica, (near, other) = site.authorities[0], site.mirrors
        machine = [replica, near, *site.having("intake")]

        def grow(history: str) -> None:
            for number in range(6 * (history == longer)):
                site.publish(wheel(folder, history, f"{number}.0"))

        site.down()
        for node in machine:
            shutil.copytree(node.dir, folder / node.name, symlinks=True)
        require(site.try_up(), "cannot judge: the cluster does not serve")
        replica, (near, other) = site.authorities[0], site.mirrors
        machine = [replica, near, *site.having("intake")]
        grow("first")
        site.await_version(site.publish(own), site.mirrors)
        site.client(other).fetch(own).delivered("cannot judge: the company's file")
        site.down()

        site.erase_markers()
        for node in machine:
            shutil.rmtree(node.dir)
            shutil.copytree(folder / node.name, node.dir, symlinks=True)
            node.start()
        for node in machine:
            node.wait_healthy()
        if asked:
            site.client(near).fetch(public).delivered("cannot judge: the second history did not admit it")
        grow("second")
        other.start()
        wait_for(lambda: "ALARM" in site.admin.keel("status").text, 30, "cannot judge: no alarm")
        replica.kill()
        print(site.admin.keel("repair", "--config", site.config(replica)).ok("cannot judge: the repair").out)
        require(site.try_up(60), "cannot judge: the repaired cluster does not serve")
        time.sleep(site.max_age + 5)
        codes = tuple(site.client().fetch(it, patience=10).code for it in (own, public))
        print(f"asked: {asked}, longer: {longer}. The company's file: exit {codes[0]}; the stranger's: exit {codes[1]}")
        return codes


def check(lab: Lab) -> str:
    own, public = after_a_repair(lab, asked=False, longer="first")
    require(own == 0 and public != 0, "cannot judge: it is wrong with no build in between too")
    results = [after_a_repair(lab, asked=True, longer=it) for it in ("first", "second")]
    strangers, refused = sum(it[1] == 0 for it in results), sum(it[0] != 0 for it in results)
    figure = f"after 2 repairs, the stranger's version installs in {strangers}, and the company's is refused in {refused}"
    require(not (strangers or refused), figure)
    return figure


run_check(check)
