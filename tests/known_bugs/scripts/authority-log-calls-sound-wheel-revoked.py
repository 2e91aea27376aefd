"""Holds if `keel log` and a webhook name the digest that was revoked, and no file that still
installs.

A threat report lists the hash of each file inside a tampered wheel. Its METADATA is that of the
sound original, which is published here. That digest is revoked, and the sound wheel rightly goes
on installing.

Today the log's line and the webhook's message say that the sound wheel was revoked, and neither
has the digest: `keel log sha256:HEX` answers "No event matches", so nothing says who revoked it.
Control: a digest that no file's metadata has gets a line of its own.
"""

import hashlib
import zipfile

from lib.access_kit import Receiver
from lib.authority_kit import Site
from lib.product import Lab, require, run_check, wait_for, wheel


def check(lab: Lab) -> str:
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        site.publish(sound := wheel(lab.folder(), "sound", "1.0"))
        receiver = Receiver(site)

        def mistakes(member: str) -> list[str]:
            digest = "sha256:" + hashlib.sha256(zipfile.ZipFile(sound.path).read(member)).hexdigest()
            receiver.events.clear()
            site.revoke(digest)
            site.client().fetch(sound).delivered("cannot judge: the sound wheel")
            logged = site.admin.keel("log", "--action", "revoke", "-n", 1, "--json").json["events"][0]["subjects"]
            posted = wait_for(lambda: receiver.events, 30, "cannot judge: no message")[0]["targets"]
            print(f"revoked {digest}\n  logged: {logged}\n  posted: {posted}")
            cases = {
                "the log has no line for the digest": not site.admin.keel("log", digest, "--json").json["events"],
                "the log calls the sound wheel revoked": any(sound.purl in it for it in logged),
                "so does the webhook": any(sound.purl in it for it in posted),
            }
            return [text for text, wrong in cases.items() if wrong]

        require(not mistakes("sound/__init__.py"), "cannot judge: it is wrong for any digest")
        wrong = mistakes("sound-1.0.dist-info/METADATA")
    require(not wrong, "; ".join(wrong))
    return "the log and the webhook name the digest alone"


run_check(check)
