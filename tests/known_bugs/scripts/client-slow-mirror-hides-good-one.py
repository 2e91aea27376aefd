"""Holds if a valid file arrives while a good mirror is in reach, though honest mirrors before it
are throttled (P5).

The slow ones tell no lie, and send 8 KB a second. Today a client that is getting more than 2 KiB
a second asks one more mirror only after 1, 3, 9 and 27 s, and drops it if it is not ahead a
second later. So the install is refused behind five slow mirrors, which
journal/one-good-mirror-of-120.md admits. It is also refused behind a single one, if the good
mirror takes 1.5 s to begin, as when it is far away or has to fetch the file first. Any delivery
within 170 s passes.
Controls: it arrives behind one slow mirror from a prompt one, and behind five silent ones from
the late one.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.product import Answer, Cluster, Lab, Proxy, require, run_check, wheel

RATE, PIECE = 8000, 1000


class Throttled(Proxy):
    def answer(self, request):
        answer = super().answer(request)

        def pieces():
            for chunk in answer.chunks:
                for at in range(0, len(chunk), PIECE):
                    yield chunk[at : at + PIECE]
                    time.sleep(PIECE / RATE)

        return Answer(answer.status, answer.headers, pieces())


class Late(Proxy):
    seconds = 1.5

    def answer(self, request):
        time.sleep(self.seconds)
        return super().answer(request)


class Silent(Late):
    seconds = 600


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "wanted", "1.0", padding=900_000)
    controls = {"one slow, one prompt": [Throttled, Proxy], "five silent, one late": [*[Silent] * 5, Late]}
    cases = {"one slow, one late": [Throttled, Late], "five slow, one prompt": [*[Throttled] * 5, Proxy]}
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        cluster.publish(package)

        def fetch(kinds):
            machine = cluster.client(*(kind(lab, cluster.mirrors[0]).url for kind in kinds))
            return machine.fetch(package, timeout=170)

        with ThreadPoolExecutor() as pool:
            for name, fetched in zip(controls, pool.map(fetch, controls.values()), strict=False):
                fetched.delivered(f"cannot judge: {name}")
            results = dict(zip(cases, pool.map(fetch, cases.values()), strict=False))
    print(*(it.result.text[:400] for it in results.values() if it.code), sep="\n")
    figure = "; ".join(f"{name}: exit {it.code} after {it.result.seconds:.0f} s" for name, it in results.items())
    require(all(it.right for it in results.values()), figure)
    return figure


run_check(check)
