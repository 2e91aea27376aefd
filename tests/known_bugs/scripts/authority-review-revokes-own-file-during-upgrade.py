"""Holds if `keel review --revoke` spares a file that is published here, also before the replicas
are upgraded.

CHANGELOG.md has the machines upgraded first: "New clients work with an old cluster". The
replicas are those of commit dd05e14. A stranger has uploaded one of the company's wheels under
another name, and an advisory names that copy. The new command's preview says "Their bytes are
revoked under every name, unless a file that is published here has them", and lists the copy
alone.

Today that safeguard is a new field of the write, which the old leader drops in silence. The
company's own package is revoked for good and its bytes are erased, and the command exits 0. It
may also refuse to act.
Control: with replicas of this release the copy is revoked, and the company's file installs. It
needs the history of the checkout.
"""

from pathlib import Path

from lib.authority_kit import Site, released
from lib.intake_kit import Upstream
from lib.product import REVOKED, Client, Lab, Package, require, run_check, wait_for, wheel


def own_file_after_a_review(lab: Lab, cluster_program: Path) -> str:
    own = wheel(folder := lab.folder(), "acme-own", "1.0")
    copy = Package("pypi", "copy", "1.0", folder / "copy-1.0-py3-none-any.whl")
    copy.path.write_bytes(own.data)
    upstream = Upstream(lab, copy)
    options = [*upstream.options(), "--feed", upstream.feed]
    with Site(lab, mirrors=1, keel=cluster_program, arguments=options) as site:
        operator = Client(lab, site.dir / "admin.toml")  # of this release
        site.publish(own)
        operator.fetch(own, copy).delivered("cannot judge: a first fetch")
        upstream.advise(copy)
        wait_for(lambda: operator.fetch(copy).code == REVOKED, 60, "cannot judge: the advisory held nothing")
        review = operator.keel("review", "--revoke", "--yes")
        print(f"$ keel review --revoke --yes (exit {review.code})\n{review.err}{review.out}")
        fetched = operator.fetch(own)
        state = "installs" if fetched.right else fetched.result.json["error"]
        if state == "revoked":
            print("publishing it again:", operator.keel("publish", own.path).text.strip())
        return state


def check(lab: Lab) -> str:
    control = own_file_after_a_review(lab, lab.keel)
    require(control == "installs", f"cannot judge: with new replicas the company's file is {control}")
    state = own_file_after_a_review(lab, released(lab))
    require(state != "revoked", "the company's own file was revoked for good, after a preview that said it would be spared")
    return f"the company's own file is not revoked ({state})"


run_check(check)
