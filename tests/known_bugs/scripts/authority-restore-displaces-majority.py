"""Holds if a restore onto one replica does not replace the data of a majority that still has it.

docs/operations.md: "Start all the replicas. If a majority still have their data, they go on with
that instead." Three replicas confirm a revocation and a publish after the last backup. The
machines are then rebooted, one replica's disk is lost, and the operator restores the backup onto
it, naming the nodes that are down. The other two have all their data.

Today, since a reboot has erased their markers, they take the restored catalog in place of their
own. The revoked file installs again, the publish is gone, and there is no alarm.
Control: without the reboot the same steps lose nothing. Refusing the restore would be right too.
"""

from lib.authority_kit import Site, empty
from lib.product import REVOKED, UNLISTED, Lab, require, run_check, wheel


def losses(lab: Lab, reboot: bool) -> list[str]:
    folder = lab.folder()
    bad, later = wheel(folder, "bad", "1.0"), wheel(folder, "later", "1.0")
    with Site(lab, authorities=3, mirrors=1, arguments=["--signers", "0"]) as site:
        first, *others = site.authorities
        site.publish(bad)
        site.backup(folder / "backup").ok("cannot judge: the backup")
        site.publish(later)
        site.await_version(site.revoke(bad), site.nodes)
        site.client().fetch(bad).refused("cannot judge: the revoked file", REVOKED)

        site.down().ok("cannot judge: keel down")
        if reboot:
            site.erase_markers()
        empty(first)
        print(site.restore(folder / "backup", *others, *site.mirrors).text.strip())
        for node in (*site.authorities, *site.mirrors):
            node.start()
        codes = site.settled_fetch(bad), site.client().fetch(later, patience=10).code
        print(site.admin.keel("status").text)
    return ["the revoked file installs"] * (codes[0] == 0) + ["the publish is gone"] * (codes[1] == UNLISTED)


def check(lab: Lab) -> str:
    require(not (lost := losses(lab, reboot=False)), f"cannot judge: even without a reboot, {lost}")
    lost = losses(lab, reboot=True)
    figure = f"{len(lost)} of 2 writes that two of three replicas had are lost after a reboot and a restore {lost}"
    require(not lost, figure)
    return figure


run_check(check)
