"""An installer that chooses a file which a restore has lost must get a refusal that says so (REC-16).

A wheel is published after the last backup, and no node has its bytes after the restore.
Today `keel run -- pip install lib` gets no answer for the wheel's .metadata: pip times out after 15 s, six times by
default, and blames the network or a firewall. Nothing says that the file is lost, or to use another version.
Cause: `agent/attachments.py` waits for the metadata and then for the wheel, longer than pip does. The signed marks are
read only once the whole timeout has passed (`LostBlobs.explained` in client/client.py).
Control: pip installs the version that is in the backup, and `keel fetch` says that the other is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from authority_kit import Site, empty
from product import require, wait_for, wheel


def check(lab):
    kept, lost = (wheel(lab.folder(), "lib", it) for it in ("1.0", "2.0"))
    with Site(lab, mirrors=1, arguments=["--signers", 0]) as site:
        (replica,), (mirror,), saved = site.authorities, site.mirrors, lab.folder() / "backup"
        site.publish(kept)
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

        def install(what):
            return site.client().run(
                lab.keel.with_name("pip"), "install", "--target", lab.folder(), what, timeout=130
            )

        install("lib==1.0").ok("cannot judge: the version in the backup")
        print((result := install("lib")).text[-700:])
    says = " lost" in result.text
    figure = f"pip exits {result.code} after {result.seconds:.0f} s, and is {'' if says else 'not '}told that the wheel is lost"
    require(says, figure)
    return figure


run(check)
