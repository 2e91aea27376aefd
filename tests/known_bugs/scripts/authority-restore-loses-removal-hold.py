"""Holds if, after a restore, intake holds what upstream has removed, and frees what it has again.

docs/intake.md: "what upstream removes is held", and spec/intake.md frees it when it returns. Two
restores are made as the manual says, and intake runs on. Its upstream sends ETags, as PyPI and
npm do.
- lost: after the backup, upstream pulls an admitted version, and intake holds it. The replica
  and the mirror then lose their disks. The restored catalog lacks the hold.
- back: a version was held at the backup, and has returned since. The restore's merge holds it
  again.

Today intake compares its advisories after a restore, but keeps its ETags. Upstream answers 304,
so nothing is compared: the pulled version installs again, and the returned one stays refused,
with no warning for the first.
Control: both are put right within the same time once intake has been restarted.
"""

import time

from lib.authority_kit import Site, empty
from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Lab, require, run_check, wheel

PATIENCE = 45  # intake looks every 3 s


def is_right_after_a_restore(lab: Lab, case: str) -> bool:
    package = wheel(folder := lab.folder(), "pulled", "2.0")
    upstream = Upstream(lab, wheel(folder, "pulled", "1.0"), package)
    with Site(lab, mirrors=1, arguments=["--signers", "0", "--refresh", "3", *upstream.options()]) as site:

        def comes_to(code: int) -> bool:
            return becomes(lambda: fetch_code(site, package) == code, PATIENCE)

        require(comes_to(0), "cannot judge: the file is not admitted")
        if case == "lost":
            site.backup(folder / "backup").ok("cannot judge: the backup")
        upstream.remove(package)
        require(comes_to(REVOKED), "cannot judge: the removal is not held")
        if case == "back":
            site.backup(folder / "backup").ok("cannot judge: the backup")
            upstream.add(package)
            require(comes_to(0), "cannot judge: the file is not freed")
        time.sleep(8)  # for intake's next looks

        lost_mirrors, wanted = (site.mirrors, REVOKED) if case == "lost" else ([], 0)
        for node in site.authorities + lost_mirrors:
            node.kill()
            empty(node)
        site.restore(folder / "backup", *lost_mirrors).ok("cannot judge: the restore")
        require(site.try_up(), "cannot judge: the restored cluster does not serve")
        site.operate("admin", "resend").ok("cannot judge: resend")
        time.sleep(site.max_age)
        right = comes_to(wanted)
        print(f"{case}: a fetch exits {fetch_code(site, package)}, and should exit {wanted}")
        (intake := site.having("intake")[0]).kill()
        intake.start()
        require(comes_to(wanted), f"cannot judge: {case} is wrong after a restart of intake too")
        return right


def check(lab: Lab) -> str:
    texts = {"lost": "a version that upstream pulled installs again", "back": "a version that has returned stays held"}
    wrong = [text for case, text in texts.items() if not is_right_after_a_restore(lab, case)]
    require(not wrong, f"{len(wrong)} of 2 are wrong {PATIENCE + 10} s after a restore: {'; '.join(wrong)}")
    return "2 of 2 are right after a restore"


run_check(check)
