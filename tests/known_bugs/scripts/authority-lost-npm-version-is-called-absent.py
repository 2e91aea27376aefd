"""An npm version that a restore has lost must be refused as lost (REC-16), and not be passed over in silence.

docs/operations.md: it "stays in the catalog", and "an installer that chooses it gets a refusal that says it is lost".
Version 2.0.0 is published after the last backup, and no node has its bytes after the restore.
Today `npm install lib@latest` installs 1.0.0 with exit 0 and no word, and `npm install lib@2.0.0` says that no such
version exists.
Cause: `LostBlobs.left_out` (client/lost.py) takes a version whose manifest is lost out of the listing, `latest` moves
back with it, and the agent notes nothing for `keel run` to print.
Control: a project whose 2.0.0 is in the backup installs that, and `keel fetch` says that the other is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from authority_kit import Site, empty
from product import require, tarball, wait_for


def check(lab):
    kept, lost, twin_kept, twin = (
        tarball(lab.folder(), n, v) for n in ("lib", "control") for v in ("1.0.0", "2.0.0")
    )
    with Site(lab, mirrors=1, arguments=["--signers", 0]) as site:
        (replica,), (mirror,), saved = site.authorities, site.mirrors, lab.folder() / "backup"

        def install(what):
            ((project := lab.folder()) / "package.json").write_text("{}")
            print((result := site.client().run("npm", "install", what, cwd=project)).text[-500:])
            return result, project

        site.publish(kept, twin_kept, twin)
        site.backup(saved).ok("cannot judge: the backup")
        site.await_version(site.publish(lost), [mirror])
        replica.kill()
        empty(replica)
        site.restore(saved).ok("cannot judge: the restore")
        replica.start()
        wait_for(
            lambda: "restore has lost" in site.admin.keel("status").text,
            30,
            "cannot judge: nothing is lost",
        )
        site.await_version(site.status_of(replica)["version"], [mirror])
        require(
            "were lost" in site.client().fetch(lost, patience=5).result.text,
            "cannot judge: keel fetch does not say so",
        )
        require(twin.installed_in(install("control@latest")[1]), "cannot judge: the control")
        (latest, project), (pinned, _) = install("lib@latest"), install("lib@2.0.0")
    told = [" lost" in it.text for it in (latest, pinned)]
    figure = (f"lib@latest exits {latest.code}{' with 1.0.0' * kept.installed_in(project)}, lib@2.0.0 exits {pinned.code},"
              f" and {sum(told)} of the two say that 2.0.0 is lost")  # fmt: skip
    require(all(told), figure)
    return figure


run(check)
