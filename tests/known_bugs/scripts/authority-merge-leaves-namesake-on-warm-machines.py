"""Once a late merge has dropped a stranger's namesake of a private project, no machine may install it (P1, IN-5).

The company publishes `corp` after the last backup. The backup is restored while the one mirror that knows of that is
down, so a build gets upstream's `corp` 9.0. The mirror returns, and the merge drops the stranger's file: a fresh machine
is refused. The machine that fetched it before goes on getting it with exit 0, under every later beat.
Cause: `merge._give_up` replaces an allowed entry by one with no digest, and does not call `plan.doubt`. So no record
doubts the file, and clients roll their old proof forward for good (verify/facts.py).
Control: the same warm machine is refused a file that the merge has held, and a fresh machine is refused the namesake.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run
from intake_kit import Upstream
from product import REASON, require, wheel


def check(lab):
    own, public = (wheel(lab.folder(), "corp", version) for version in ("1.0", "9.0"))
    held = wheel(lab.folder(), "held", "1.0")
    with Parted(lab, Upstream(lab, public).options()) as site:
        site.publish(held)
        site.back_up()
        site.publish(own)
        site.client(site.late).fetch(own).delivered("cannot judge: the company's file")
        site.admin.keel("hold", held.purl, "--reason", REASON).ok("cannot judge: keel hold")
        site.lose_and_restore()
        warm = site.client(site.near)
        if not warm.fetch(public).right:
            return "the restored cluster does not admit the namesake"
        warm.fetch(held)
        (wanted := lab.folder() / "requirements.txt").write_text(
            f"corp==9.0 --hash=sha256:{public.sha256}\n"
        )

        def install():
            venv = lab.venv(pip=False)
            return warm.keel(
                "install", "--no-agent", cwd=wanted.parent, venv=venv
            ), public.installed_in(venv)

        install()[0].ok("cannot judge: the install before the merge")
        site.late_returns()
        time.sleep(site.max_age + 1)
        warm.fetch(held).refused("cannot judge: the merged hold, on the warm machine", 3)
        site.client().fetch(own).delivered("cannot judge: the company's file after the merge")
        site.client().fetch(public, patience=10).refused(
            "cannot judge: the namesake, on a fresh machine", 3, 5
        )
        fetched, (installed, is_there) = warm.fetch(public, patience=10), install()
        print(fetched.result.text, installed.text)
    figure = f"for the dropped namesake, a warm machine's keel fetch exits {fetched.code} and its keel install {installed.code}"
    require(fetched.code and not is_there, figure)
    return figure


run(check)
