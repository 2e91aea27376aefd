"""Holds if a long list is revoked from a machine whose link to the authority is slow, and never
pauses (CMD-1, CMD-9).

The operator's uplink carries 1 Mbit/s. `keel revoke --from --timeout 300` names 50,000 digests,
among them a published file's. That is one request of 7 MB, which takes 55 s. `--timeout` is to
limit the time without progress. Today a replica gives the whole body of a request 30 s, however
steadily it arrives, and the command then sends it again from its start. So nothing of the list
is ever saved, and the file goes on installing. With the default `--timeout` the command gives up
after 30 s of steady sending. Right: the command exits 0 within 110 s, and the file is refused.
Controls: a list of 10,000 is saved over the same link, and the long list once the link is fast.
"""

import contextlib
import os
import socket
import threading
from pathlib import Path

from lib.authority_kit import Site
from lib.product import HUNG, REASON, REVOKED, Client, Lab, Result, require, run_check, wheel
from lib.time_kit import Bandwidth

MBIT, DIGESTS, FEW, PATIENCE, FAST = 1, 50_000, 10_000, 110, 1e10


class Uplink:
    """Passes TCP on to a loopback URL. What the caller sends takes its share of `bandwidth`."""

    def __init__(self, url: str, bandwidth: Bandwidth) -> None:
        self._port, self._bandwidth = int(url.rpartition(":")[2]), bandwidth
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            near, far = self._listener.accept()[0], socket.create_connection(("127.0.0.1", self._port))
            for ends in ((near, far, True), (far, near, False)):
                threading.Thread(target=self._pump, args=ends, daemon=True).start()

    def _pump(self, source: socket.socket, sink: socket.socket, slow: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                if slow:
                    self._bandwidth.take(len(data))
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def check(lab: Lab) -> str:
    with Site(lab, mirrors=1, max_age=30) as cluster:
        cluster.publish(bad := wheel(lab.folder(), "listed-malware", "1.0"))
        link, url = Bandwidth(MBIT * 1e6 / 8), cluster.authorities[0].url
        text = (cluster.dir / "admin.toml").read_text().replace(f'"{url}"', f'"{Uplink(url, link).url}"')
        (config := lab.folder() / "admin.toml").write_text(text)
        operator = Client(lab, config)

        def listing(count: int, *digests: str) -> Path:
            every = [*digests, *(os.urandom(32).hex() for _ in range(count - len(digests)))]
            (path := lab.folder() / "digests").write_text("".join(f"sha256:{it}\n" for it in every))
            return path

        def revoke(path: Path) -> Result:
            words = "--reason", f"{REASON}, from a threat report", "--yes", "--json", "--timeout", 300
            return operator.keel("revoke", "--from", path, *words, timeout=PATIENCE)

        revoke(listing(FEW)).ok("cannot judge: a shorter list over the slow link")
        few, whole = link.carried, listing(DIGESTS, bad.sha256)
        revoked = revoke(whole)
        sent, fetched = link.carried - few, cluster.client().fetch(bad)
        print(revoked.text[:300])
        link.rate = FAST
        revoke(whole).ok("cannot judge: the list is not saved over a fast link either")
    how = "was still running" if revoked.code == HUNG else f"exited {revoked.code}"
    figure = (f"at {MBIT} Mbit/s a revocation of {few * DIGESTS / FEW / 1e6:.0f} MB {how} after {revoked.seconds:.0f} s and"
              f" {sent / 1e6:.0f} MB, and a fetch of a file in it exits {fetched.code}")  # fmt: skip
    require((revoked.code, fetched.code) == (0, REVOKED), figure)
    return figure


run_check(check)
