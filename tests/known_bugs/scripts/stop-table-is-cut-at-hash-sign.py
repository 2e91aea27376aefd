"""Holds if a `#` in a vendor's table neither drops a row nor changes what its columns mean.

docs/incidents.md: "If any line is ambiguous, all such lines are named and nothing is saved."
Today comments are cut out before a line is read as CSV. So:
- a row whose first cell is a ticket, such as #102, vanishes: `keel revoke` exits 0, and that
  version goes on installing;
- a header that starts with `#` vanishes, and its column of fixed versions is revoked too, for
  good;
- a quoted note with " #12" in it has the whole table rejected, with "unexpected end of data".
  The first two may be read rightly or rejected. Control: the same tables without the sign.
"""

from lib.intake_kit import fetch_code
from lib.product import REASON, Cluster, Lab, require, run_check, tarball

VERSIONS = "1.0.0", "1.0.1", "1.0.2"
TABLES = {  # with the versions to stop, and whether it may be rejected
    "ticket": ("ticket,package,version\r\nINC-101,NAME,1.0.0\r\n#102,NAME,1.0.1\r\n", ["1.0.0", "1.0.1"], True),
    "header": ("# package,compromised version,fixed version\r\nNAME,1.0.1,1.0.2\r\n", ["1.0.1"], True),
    "note": ('package,version,note\r\nNAME,1.0.1,"see issue #12, and rotate keys"\r\n', ["1.0.1"], False),
}


def check(lab: Lab) -> str:
    folder, wrong = lab.folder(), []
    with Cluster(lab, mirrors=1) as cluster:

        def revoke(name: str, table: str) -> tuple[int, list[str]]:
            cluster.publish(*(packages := [tarball(folder, name, it) for it in VERSIONS]))
            (path := folder / f"{name}.csv").write_bytes(table.replace("NAME", name).encode())
            result = cluster.admin.keel("revoke", "--from", path, "--ecosystem", "npm", "--reason", REASON, "--yes", "--wait")
            return result.code, [it.version for it in packages if fetch_code(cluster, it)]

        for name, (table, meant, may_reject) in TABLES.items():
            require(revoke(f"{name}-control", table.replace("#", "")) == (0, meant), f"cannot judge: {name} without the sign")
            code, stopped = revoke(name, table)
            if (code, stopped) != (0, meant) and not (may_reject and code and not stopped):
                wrong.append(f"{name}: exit {code}, revoked {stopped} and not {meant}")
    figure = f"{len(wrong)} of {len(TABLES)} tables are misread" + (f": {'; '.join(wrong)}" if wrong else "")
    require(not wrong, figure)
    return figure


run_check(check)
