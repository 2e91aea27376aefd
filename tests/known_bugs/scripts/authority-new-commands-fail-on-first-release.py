"""Holds if an upgraded machine gets right answers from a cluster that still runs commit 8f4055a.

CHANGELOG.md, for an upgrade from that commit, has the machines upgraded first: "New clients work
with an old cluster". Both of these are in both releases' manuals. Today, until the replicas are
upgraded:
- `keel revoke` of a misspelt name exits 0 and says "Revoked", while the package that was meant
  goes on installing. Both manuals promise exit 5.
- `keel review` exits 1 with HTTP 404, so what intake holds can be neither seen nor decided.
Control: the old command does both as documented, in the same cluster. It needs the history of
the checkout.
"""

import json
from pathlib import Path

from lib.authority_kit import Site
from lib.intake_kit import Upstream
from lib.product import UNLISTED, Client, Lab, require, run_check, wheel


def first_release(lab: Lab) -> Path:
    code = (
        "import json, pathlib, sys; from tests.support.released import released_keel;"
        "print(json.dumps(released_keel(pathlib.Path(sys.argv[1]))))"
    )
    folder = lab.folder("released")
    made = lab.sh(lab.keel.with_name("python"), "-Bc", code, folder, cwd=lab.checkout)
    words = json.loads(made.ok("cannot judge: the old code").out)
    (program := folder / "keel").write_text(f'#!/bin/sh\nexec {" ".join(words)} "$@"\n')
    program.chmod(0o755)
    return program


def failures(lab: Lab, site: Site, operator: Client, name: str) -> list[str]:
    def keel(*words: str) -> int:
        result = operator.keel(*words)
        print(f"$ keel {' '.join(words)} (exit {result.code})\n{result.text}")
        return result.code

    site.publish(wheel(lab.folder(), name, "1.0"))
    typo = keel("revoke", f"pkg:pypi/{name}x@1.0", "--reason", "malware", "--yes")
    review = keel("review")
    cases = {
        f"a misspelt revocation exits {typo}": typo == UNLISTED,
        f"review exits {review}": review == 0,
    }
    return [text for text, right in cases.items() if not right]


def check(lab: Lab) -> str:
    with Site(lab, mirrors=1, keel=first_release(lab), arguments=Upstream(lab).options()) as site:
        control = failures(lab, site, site.admin, "first")
        require(not control, f"cannot judge: with the old command too, {'; '.join(control)}")
        wrong = failures(lab, site, Client(lab, site.dir / "admin.toml"), "second")
    require(not wrong, f"{len(wrong)} of 2 are wrong: {'; '.join(wrong)}")
    return "2 of 2 are as documented"


run_check(check)
