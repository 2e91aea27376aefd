"""Holds if machines install while one replica of three has a fast clock, and no node is down
(TIME-3, P5).

docs/reliability.md: a replica whose clock is hours out "counts as failed". Here the region has
two replicas, and the third is on another continent, a round trip of 0.36 s away. One of the near
ones gets a clock that is an hour fast. Writes and beats go on. Today whoever asks the time waits
only 0.3 s for a third answer when the first two disagree, and then takes the later of those. So
the signers and the mirror tell a time that is an hour ahead, and every machine without a
synchronised clock is refused for as long as that lasts. Controls: a fresh machine installs with
the distant replica alone, and with the fast clock alone.
"""

import contextlib
import socket
import threading
import time
from queue import SimpleQueue

from lib.product import Lab, require, run_check, wheel
from lib.time_kit import Fleet, Machine, beat_age

ROUND_TRIP, TRIES = 0.36, 3


class Distance:
    """Passes TCP on to a loopback URL, each way `delay` seconds late."""

    def __init__(self, url: str) -> None:
        self.delay, self._target = 0.0, ("127.0.0.1", int(url.rpartition(":")[2]))
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            near = self._listener.accept()[0]
            try:
                far = socket.create_connection(self._target)
            except OSError:
                near.close()
                continue
            for source, sink in ((near, far), (far, near)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                queue = SimpleQueue()
                threading.Thread(target=self._read, args=(source, queue), daemon=True).start()
                threading.Thread(target=self._write, args=(sink, queue), daemon=True).start()

    def _read(self, source: socket.socket, queue: SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                queue.put((time.monotonic() + self.delay, data))
        queue.put((0, b""))

    def _write(self, sink: socket.socket, queue: SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            while (item := queue.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_WR)


def check(lab: Lab) -> str:
    package, clock, unsynchronised = wheel(lab.folder(), "punctual", "1.0"), Machine(lab), Machine(lab)
    fleet = Fleet(lab, 90, {"near": {"authority": 2, "mirror": 1, "signer": 3}, "far": {"authority": 1}})
    near, (far,), (mirror,) = fleet.named("near"), fleet.named("far"), fleet.named("near-mirror")
    out, back = {far.url: Distance(far.url)}, {node.url: Distance(node.url) for node in near}
    fleet.route(near, out)
    fleet.route([far], back)
    fleet.start({"near-authority-1": clock.env})
    fleet.admin.keel("publish", package.path).ok("cannot judge: keel publish")

    def codes(round_trip: float, ahead: float) -> list[int]:
        for link in (*out.values(), *back.values()):
            link.delay = round_trip / 2
        clock.set(wall=ahead)
        time.sleep(12)
        fetches = [fleet.client(env=unsynchronised.env).fetch(package, patience=10) for _ in range(TRIES)]
        print(fetches[-1].result.text[:250].strip())
        return [it.code for it in fetches]

    require(not any(codes(ROUND_TRIP, 0)), "cannot judge: refused with the distant replica alone")
    require(not any(codes(0, 3600)), "cannot judge: refused with the fast clock alone")
    found = codes(ROUND_TRIP, 3600)
    fleet.admin.keel("publish", wheel(lab.folder(), "later", "1.0").path).ok("cannot judge: a write meanwhile")
    figure = (
        f"with a fast replica near and a sound one far, fresh machines get the exits {found}, under a beat "
        f"{beat_age(mirror):.0f} s old"
    )
    require(not any(found), figure)
    return figure


run_check(check)
