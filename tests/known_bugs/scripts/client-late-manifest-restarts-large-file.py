"""Holds if a large file arrives from a mirror that hiccups twice: once for 4 s at the start, and
once by a reset (P5).

A client waits 3 s for a file's chunk hashes, and then does without them for good. Such a
download starts again from its first byte after any break, and counts as progress only what goes
beyond the earlier try. So today, if the break comes after more than 30 s, the file is refused
while it is arriving at the link's full speed.
Controls: it arrives after either hiccup alone.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.product import Answer, Cluster, Lab, Proxy, require, run_check, wheel
from lib.time_kit import Bandwidth

FILE_BYTES, BYTES_A_SECOND, BREAK_AT = 50_000_000, 1_000_000, 40_000_000


class Link(Proxy):
    def __init__(self, lab, mirror, late: bool, breaks: bool) -> None:
        super().__init__(lab, mirror)
        self.late, self.breaks, self.bandwidth, self.fetches = late, breaks, Bandwidth(BYTES_A_SECOND), 0

    def answer(self, request):
        self.fetches += request.target == "/v1/fetch"
        if self.late and self.fetches == 2:  # the first brought the proof
            time.sleep(4)
        answer = super().answer(request)

        def paced():
            for chunk in answer.chunks:
                self.bandwidth.take(len(chunk))
                if self.breaks and self.bandwidth.carried > BREAK_AT:
                    self.breaks = False
                    raise ConnectionResetError
                yield chunk

        return Answer(answer.status, answer.headers, paced())


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "large", "1.0", padding=FILE_BYTES)
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        cluster.publish(package)
        links = [Link(lab, cluster.mirrors[0], *faults) for faults in ((True, False), (False, True), (True, True))]
        with ThreadPoolExecutor() as pool:
            *controls, fetched = pool.map(lambda link: cluster.client(link.url).fetch(package, timeout=200), links)
    for control in controls:
        control.delivered("cannot judge: after one hiccup")
    print(fetched.result.text[:300])
    figure = (
        f"exit {fetched.code} after {fetched.result.seconds:.0f} s, in which {links[-1].bandwidth.carried / 1e6:.0f} MB arrived"
    )
    require(fetched.right, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
