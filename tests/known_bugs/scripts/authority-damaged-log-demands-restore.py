"""Holds if the only replica, with one bit flipped in its log and a sound catalog, starts, or points
to a remedy that loses nothing.

The catalog and the files have every confirmed write. spec/consensus.md says that such a replica
starts. Today it exits with "restore a backup of both". `keel restore` needs its folder emptied,
which gives up all files published since the backup, and the default cluster has no backup.
Control: `keel repair`, which the message does not name, brings everything back.
"""

from lib.authority_kit import Site
from lib.product import REVOKED, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    bad, good = (wheel(lab.folder(), name, "1.0") for name in ("bad", "good"))
    with Site(lab, mirrors=1) as cluster:
        replica = cluster.authorities[0]
        cluster.publish(bad, good)
        written = (journal := replica.dir / "log.sqlite-wal").stat().st_size
        cluster.revoke(bad)
        replica.kill()
        content = bytearray(journal.read_bytes())
        content[written - 100] ^= 1
        journal.write_bytes(content)
        print((started := cluster.operate("up", "--timeout", 20)).text.strip())
        said = started.text + cluster.admin.keel("status").text
        if started.code or "keel repair" in said:
            cluster.down()
            left_out = (f"--without={it.name}" for it in cluster.mirrors)
            cluster.admin.keel("repair", "--config", cluster.config(replica), *left_out).ok("cannot judge: keel repair")
        cluster.up()
        cluster.client().fetch(good).delivered("cannot judge: the valid file")
        cluster.client().fetch(bad).refused("cannot judge: the revoked file", REVOKED)
    require(
        not started.code or "keel repair" in said,
        "the replica stays down and asks for a backup, though `keel repair` would lose nothing",
    )
    return "it starts, or names `keel repair`"


run_check(check)
