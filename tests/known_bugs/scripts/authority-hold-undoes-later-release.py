"""Holds if `keel hold` does not undo a release that was saved after it started (STOP-9).

docs/incidents.md: "No command undoes a decision that was saved after it started: an overtaken
`keel hold` exits 4." A list names a package that is published here, and one that the catalog
does not have yet, whose upstream is slow. The holds are saved at once. While the command waits
for that upstream, the owner sees the hold, and releases the package, with exit 0. Today the
command then sends its whole list a second time, dated anew, so it holds the package again, and
exits 0.
Control: a release after the command has ended stands.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from lib.intake_kit import Upstream, fetch_code
from lib.product import REASON, REVOKED, Cluster, Lab, require, run_check, tarball, wait_for


def check(lab: Lab) -> str:
    folder = lab.folder()
    ours, public = ([tarball(folder, f"{name}-{number}", "1.0.0") for number in range(2)] for name in ("ours", "public"))
    upstream, asked, answer = Upstream(lab, *public), threading.Event(), threading.Event()

    def slowly(handler) -> None:
        if "public-" in handler.path:
            asked.set()
            answer.wait(20)

    upstream.hook = slowly
    with Cluster(lab, mirrors=1, max_age=30, arguments=upstream.options()) as cluster, ThreadPoolExecutor() as pool:
        cluster.publish(*ours)

        def hold_and_release(number: int, overlapping: bool) -> tuple[int, int]:
            asked.clear()
            answer.clear()
            hold = pool.submit(cluster.admin.keel, "hold", ours[number].purl, public[number].purl, "--reason", REASON)
            require(asked.wait(20), "cannot judge: upstream was not asked")
            wait_for(lambda: fetch_code(cluster, ours[number]) == REVOKED, 10, "cannot judge: the hold was not saved")
            if not overlapping:
                answer.set()
                hold.result()
            cluster.admin.keel("release", ours[number].purl).ok("cannot judge: keel release")
            cluster.client().fetch(ours[number]).delivered("cannot judge: after the release")
            answer.set()
            print(hold.result().text)
            return hold.result().code, fetch_code(cluster, ours[number])

        require(hold_and_release(0, False) == (0, 0), "cannot judge: a release after the hold has ended does not stand")
        held, fetched = hold_and_release(1, True)
        print(cluster.admin.keel("log", ours[1].purl).text)
    figure = f"`keel hold` exits {held}, and the package that was released while it ran is fetched with exit {fetched}"
    require(fetched == 0, figure)
    return figure


run_check(check)
