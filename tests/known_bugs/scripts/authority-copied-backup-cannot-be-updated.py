"""Holds if a backup that was moved by a tool which follows links, as `scp -r` does, can be brought
up to date.

docs/reference.md: `keel backup` can "update an earlier copy". `keel restore` and the nodes
accept such a copy. Today every `keel backup` into it copies everything and then fails with
"catalog/next: Is a directory". So no later publish or revocation reaches it, and each attempt
leaves one more whole catalog in the folder.
Control: a copy that keeps the links is updated.
"""

import shutil

from lib.authority_kit import Site
from lib.product import Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    folder = lab.folder()
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        site.publish(wheel(folder, "first", "1.0"))
        site.backup(folder / "backup").ok("cannot judge: the first backup")
        with_links = shutil.copytree(folder / "backup", folder / "with-links", symlinks=True)
        moved = shutil.copytree(folder / "backup", folder / "moved")
        site.publish(wheel(folder, "second", "1.0"))
        site.backup(with_links).ok("cannot judge: a copy that has the links")
        results = [site.backup(moved) for _ in range(3)]
        print(results[-1].text)
    catalogs = len(list(moved.glob("catalog/*/data.mdb")))
    figure = f"{sum(it.code == 0 for it in results)} of 3 updates of the moved backup succeeded; it has {catalogs} catalogs"
    require(all(it.code == 0 for it in results), figure)
    return figure


run_check(check)
