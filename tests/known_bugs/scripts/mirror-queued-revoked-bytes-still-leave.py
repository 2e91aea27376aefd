"""Holds if a reader that has paused gets no more of a file from a mirror that has seen its
revocation (P4, STOP-2).

"Mirrors cut transfers", with a reset that discards even what the kernel has queued. But a
transfer counts as over once its last byte is in the mirror's send buffer, which takes megabytes.
So today the connection is left alone, and the mirror's machine sends the whole revoked file when
the reader goes on, long after the mirror has answered 410 for it.
Control: the download of a file that does not fit that buffer is cut.
"""

import contextlib
import socket
import time
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel

SIZES, LATER = {"small": 500_000, "large": 1_500_000, "control": 40_000_000}, 15


def check(lab: Lab) -> str:
    packages = {name: wheel(lab.folder(), name, "1.0", padding=size) for name, size in SIZES.items()}
    with Cluster(lab, mirrors=1, max_age=10) as cluster:
        mirror, readers, got = cluster.mirrors[0], {}, dict.fromkeys(SIZES, b"")
        cluster.publish(*packages.values())
        cluster.client().fetch(*packages.values()).delivered("cannot judge: a first fetch")
        for name, package in packages.items():
            reader = readers[name] = socket.socket()
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)  # so that little has left the mirror
            reader.settimeout(2)
            reader.connect(("127.0.0.1", int(mirror.url.rpartition(":")[2])))
            head = f"GET /blobs/sha256/{package.sha256} HTTP/1.1\r\nHost: keel\r\nAuthorization: Bearer {cluster.token}\r\n\r\n"
            reader.sendall(head.encode())
        time.sleep(1)
        cluster.revoke(*packages.values())
        wait_for(lambda: all(mirror.blob(it)[0] == 410 for it in packages.values()), 10, "cannot judge: no 410")
        time.sleep(LATER)
        for name, reader in readers.items():
            with reader, contextlib.suppress(OSError):
                while data := reader.recv(1 << 20):
                    got[name] += data
    require(len(got.pop("control")) < 100_000, "cannot judge: the long download was not cut")
    whole = [name for name in got if packages[name].data in got[name]]
    sent = " and ".join(f"{len(got[name]):,} bytes of the {name} file" for name in got)
    figure = f"{LATER} s after its 410, the mirror sent {sent}; {len(whole)} of {len(got)} arrived whole"
    require(not whole, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
