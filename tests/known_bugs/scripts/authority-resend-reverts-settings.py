"""Holds if `keel admin resend` does not silently undo later changes when the operator's folder is
from its backup.

The manual says to back that folder up, and to run `resend` after a restore. A restore keeps the
later settings, from the mirrors. Today `resend` then overwrites them with the folder's older
ones, and exits 0: a job that was shut out publishes again, the second person's limit is gone,
and a removed mirror is listed again. It may also refuse, or say so.
Control: all three changes are in force after the restore, before `resend`.
"""

import re
import shutil
import time

from lib.access_kit import Provider, holder, set_rules
from lib.authority_kit import Site
from lib.product import Lab, require, run_check, wait_for, wheel


def check(lab: Lab) -> str:
    provider = Provider(lab)
    with Site(lab, mirrors=3, arguments=["--signers", 0]) as cluster:
        replica, backup, record = cluster.authorities[0], lab.folder("backup"), cluster.dir / "deployment.json"
        cluster.publish(*(packages := [wheel(lab.folder(), f"valid{n}", "1.0") for n in range(7)]))
        revoker, (_, stolen, spare) = holder(cluster, "on-call", "--scope", "revoke"), cluster.mirrors
        set_rules(cluster, provider.job_rule)
        cluster.operate("admin", "second-person", 1000).ok("cannot judge: second-person")
        cluster.operate("admin", "remove-mirror", spare.name).ok("cannot judge: remove-mirror")
        cluster.backup(backup).ok("cannot judge: keel backup")
        last_nights = record.read_bytes()

        set_rules(cluster, provider.job_rule.replace("acme/colors", "acme/colors-new"))
        cluster.operate("admin", "second-person", 1).ok("cannot judge: second-person")
        cluster.operate("admin", "remove-mirror", stolen.name).ok("cannot judge: remove-mirror")

        def undone(three):
            found, machine = [], cluster.client()
            if provider.sign_in_job(machine).code == 0:
                if machine.keel("publish", wheel(lab.folder(), "colors", "6.6").path).code == 0:
                    found.append("the job that was shut out publishes")
            said = revoker.keel("revoke", *(it.purl for it in three), "--reason", "test", "--yes", "--json")
            if not said.ok("cannot judge: keel revoke").json.get("awaiting"):
                found.append("one person revokes past the limit")
            if stolen.url.encode() in replica.get("/v1/mirrors")[1]:
                found.append("the removed mirror is listed")
            return found

        replica.kill()  # the site with the replica and the operator's folder is lost
        shutil.rmtree(replica.dir)
        record.write_bytes(last_nights)
        cluster.restore(backup).ok("cannot judge: keel restore")
        replica.start()
        replica.wait_healthy()
        wait_for(lambda: cluster.client().fetch(packages[0]).right, 60, "cannot judge: no fetch after the restore")
        require(not (early := undone(packages[1:4])), f"cannot judge: already after the restore, {early}")
        resent = cluster.operate("admin", "resend")
        print(resent.text.strip())
        time.sleep(3)
        found = undone(packages[4:])
    told = re.search(r"(?i)warning|newer|overwr|undo", resent.text)
    figure = f"`keel admin resend` exits {resent.code}, and has undone {len(found)} of 3 later changes {found}"
    require(not found or told, figure)
    return figure


run_check(check)
