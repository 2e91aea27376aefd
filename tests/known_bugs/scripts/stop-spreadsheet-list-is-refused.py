"""Holds if `keel revoke --from` takes a vendor's table as a spreadsheet saves it.

docs/incidents.md: a file may be "CSV with columns for the name and the versions". Today these
are rejected whole, though nothing about their names or versions is in doubt:
- a quoted cell with a line break in it, which is plain RFC 4180;
- Excel's "CSV (comma delimited)", which is Windows-1252, with an accent or a dash in a note;
- a title row above the header, and Excel's `sep=;` line. Worse, a title such as "September 2026"
  is taken for a PyPI release, which is revoked by name for good, with exit 5.
Control: the same table with a byte order mark, CRLF and semicolons is read.
"""

from lib.product import REASON, Cluster, Lab, require, run_check, wheel

HEAD, ROW = "Package;Version;Note\r\n", "lib;1.1;{}\r\n".format
CONTROL = (HEAD + ROW("vol\u00e9 \u2013 rotate keys")).encode("utf-8-sig")
TABLES = {
    "a line break in a note": (HEAD + ROW('"Steals tokens.\nRotate keys."')).encode(),
    "Windows-1252": (HEAD + ROW("vol\u00e9 \u2013 rotate keys")).encode("cp1252"),
    "a title row": ("Compromised packages;;\r\n;;\r\n" + HEAD + ROW("")).encode(),
    "a sep= line": ("sep=;\r\n" + HEAD + ROW("")).encode(),
    "a date as the title": ("September 2026;;\r\n" + HEAD + ROW("")).encode(),
}


def check(lab: Lab) -> str:
    folder, wrong, meant = lab.folder(), [], (0, ["pkg:pypi/lib@1.1"])
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(wheel(folder, "lib", "1.1"))

        def read(table: bytes) -> tuple[int, list[str]]:
            (path := folder / "list.csv").write_bytes(table)
            result = cluster.admin.keel(
                "revoke", "--from", path, "--ecosystem", "pypi", "--reason", REASON, "--dry-run", "--json"
            )
            return result.code, sorted(result.json.get("results", ()))

        require(read(CONTROL) == meant, "cannot judge: the plain table is not read")
        for name, table in TABLES.items():
            if (found := read(table)) != meant:
                wrong.append(f"{name} (exit {found[0]}{''.join(f', {it}' for it in found[1])})")
    figure = f"{len(wrong)} of {len(TABLES)} tables are refused or misread" + (f": {'; '.join(wrong)}" if wrong else "")
    require(not wrong, figure)
    return figure


run_check(check)
