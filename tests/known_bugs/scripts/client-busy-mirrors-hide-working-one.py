"""Holds if a valid file arrives from a mirror that is busy but answers, while busy mirrors before
it stall (P5).

At a peak every mirror's hint says "busy". Four of them have stopped answering requests, and the
fifth serves at once. Today a client tries one more busy mirror every 10 s, and its last resort
leaves them out, so it is refused after 30 s without ever asking the fifth. docs/threat-model.md
admits that, for mirrors that lie. None needs to lie here.
Control: with the same five, and no "busy" in their hints, the file arrives.
"""

import socket
import threading
import time
import urllib.parse

from lib.product import Cluster, Lab, Proxy, require, run_check, wheel


class Hinting(Proxy):
    """It passes its mirror's hints on too. Their last byte says whether it is busy."""

    def __init__(self, lab, mirror, busy, stalls):
        super().__init__(lab, mirror)
        self.busy, self.stalls, self.hints = busy, stalls, 0
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", urllib.parse.urlsplit(self.url).port))
        threading.Thread(target=self.pass_hints, daemon=True).start()

    def pass_hints(self):
        with socket.socket(type=socket.SOCK_DGRAM) as far:
            far.connect(("127.0.0.1", urllib.parse.urlsplit(self.mirror.url).port))
            while True:
                question, asker = self.socket.recvfrom(2000)
                far.send(question)
                self.socket.sendto(far.recv(2000)[:-1] + bytes([self.busy]), asker)
                self.hints += 1

    def answer(self, request):
        time.sleep(600 * self.stalls)
        return super().answer(request)


def check(lab: Lab) -> str:
    package = wheel(lab.folder(), "wanted", "1.0")
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        cluster.publish(package)

        def fetch(busy):
            fleet = [Hinting(lab, cluster.mirrors[0], busy, stalls=number < 4) for number in range(5)]
            fetched = cluster.client(*(it.url for it in fleet)).fetch(package, timeout=150)
            require(fleet[-1].hints, "cannot judge: no hint was asked for")
            return fetched, fleet[-1].asked

        fetch(busy=False)[0].delivered("cannot judge: behind four stalled mirrors that are not busy")
        fetched, asked = fetch(busy=True)
    print(fetched.result.text[:500])
    figure = f"exit {fetched.code} after {fetched.result.seconds:.0f} s; the mirror that works got {asked} requests"
    require(fetched.right, figure)
    return figure


run_check(check)
