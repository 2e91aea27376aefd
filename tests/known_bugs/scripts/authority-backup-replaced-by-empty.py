"""Holds if `keel backup` does not destroy a backup in favour of an authority that has lost its
data.

A `keel up` machine loses its data folder, and is started again, so its cluster is empty. Before
anyone has restored it, the nightly `keel backup` runs into the usual folder.

Today that exits 0 and deletes the only copy of the catalog: version 1, with nothing in it, takes
the place of the later one. A restore then brings back no file and no revocation. The backup
itself shows that the authority has gone back, so the command could refuse, or keep the old
catalog.
Control: a copy of the backup that was set aside beforehand restores both.
"""

import shutil
from pathlib import Path

from lib.authority_kit import Site, empty
from lib.product import REVOKED, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    folder = lab.folder()
    good, bad = wheel(folder, "good", "1.0"), wheel(folder, "bad", "1.0")
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:

        def lose_the_data() -> None:
            site.down().ok("cannot judge: keel down")
            site.erase_markers()
            for node in site.nodes:
                empty(node)

        def restored_from(backup: Path) -> tuple[int, int]:
            lose_the_data()
            print(site.restore(backup, *site.mirrors).text.strip())
            require(site.try_up(), "cannot judge: the restored cluster does not serve")
            return site.client().fetch(good).code, site.client().fetch(bad).code

        site.publish(good, bad)
        site.revoke(bad)
        print(site.backup(folder / "backup").ok("cannot judge: the backup").text.strip())
        shutil.copytree(folder / "backup", folder / "aside", symlinks=True)

        lose_the_data()
        site.try_up()
        nightly = site.backup(folder / "backup")
        print(f"the nightly backup, exit {nightly.code}: {nightly.text.strip()}")

        codes = restored_from(folder / "backup")
        require(restored_from(folder / "aside") == (0, REVOKED), "cannot judge: the copy does not restore")
    figure = f"after a backup of the emptied cluster and a restore, fetching the published and the revoked file exits {codes}"
    require(codes == (0, REVOKED), figure + ", and not (0, 3)")
    return figure


run_check(check)
