"""A merge that was broken off must still mark the files whose bytes are lost (REC-16, P5).

After the last backup, many files are published, among them a version 2.0.0 of some npm projects. The one mirror that
knows is down during the restore, and has none of their bytes. It returns, and the leader crashes during the merge.
Today the second attempt never marks what the first had added. `keel status` blames a bad disk for good, and
`npm install` fails even for 1.0.0, which is in the backup, since the project's listing waits for the lost manifest.
Cause: `Merger._merge` marks only `merged.blobs`, which `merge._take` fills for leaves that this attempt has changed.
Control: without the crash, 1.0.0 installs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, many_wheels, run
from product import require, tarball, wait_for

NAMES = [f"lib{it}" for it in range(8)]  # the merge goes in the order of their hashes


def installs_after_merge(lab, wheels, crash):
    with Parted(lab) as site:
        site.publish(*(tarball(lab.folder(), it, "1.0.0") for it in NAMES))
        site.back_up()
        site.publish(wheels, *(tarball(lab.folder(), it, "2.0.0") for it in NAMES))
        site.lose_and_restore()
        before = site.status_of(leader := site.leader())["version"]
        site.late.start()
        if crash:
            wait_for(
                lambda: site.status_of(leader).get("version", 0) >= before + 3,
                60,
                "cannot judge: no merge",
                every=0.01,
            )
            leader.kill()
            leader.start()
        site.late_returns()
        print(site.admin.keel("status").text.partition("warning")[2][:100])
        ((project := lab.folder()) / "package.json").write_text("{}")
        result = site.client().run(
            "npm",
            "install",
            "--fetch-retries=0",
            *(f"{it}@1.0.0" for it in NAMES),
            cwd=project,
            timeout=65,
        )
        print(result.text[-500:])
        return result.code == 0


def check(lab):
    wheels = many_wheels(lab, 4000)
    require(
        installs_after_merge(lab, wheels, False), "cannot judge: it fails without the crash too"
    )
    require(
        installs_after_merge(lab, wheels, True),
        "after a crash in a merge, npm cannot install versions that the backup has",
    )
    return "the versions of the backup install after a merge that was broken off"


run(check)
