"""Slow downloads of one large file must not make a replica call a healthy store down.

Cold mirrors, and those that relay on a full disk, each keep a download open at a replica. Today
each takes one of a store's 256 connections and 9 MB of the replica's memory. Then the probe
finds no free connection and the store counts as down, which stops its copying and erasing, and
pages someone. Control: a small file installs beside 20 such readers.
"""

import os
import re
import socket
import time
import tomllib
from contextlib import ExitStack, suppress
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import Store, all_clear, on_disk, status_of, stores_file, within

READERS = 300


def check(lab: Lab) -> str:
    stores = Store(lab, "eu", "region-0"), Store(lab, "us", "region-1")
    large = wheel(lab.folder(), "large", "1.0", padding=40 << 20)
    early, late = (wheel(lab.folder(), name, "1.0", padding=9000) for name in ("early", "late"))
    options = ["--stores", stores_file(lab, *stores)]
    with Cluster(lab, mirrors=1, max_age=90, arguments=options) as cluster, ExitStack() as stack:
        replica, mirror, readers = cluster.authorities[0], cluster.mirrors[0], []
        token = tomllib.loads(Path(mirror.command[mirror.command.index("--config") + 1]).read_text())["token"]
        request = f"GET /blobs/sha256/{large.sha256} HTTP/1.1\r\nHost: replica\r\nAuthorization: Bearer {token}\r\n\r\n"
        cluster.publish(large, early, late)
        wait_for(lambda: all_clear(cluster) and not any(on_disk(replica, it) for it in (large, early, late)), 40,
                 "cannot judge: the files did not move to the stores")  # fmt: skip

        def add_readers(count: int) -> None:
            for number in range(count):
                readers.append(reader := stack.enter_context(socket.socket()))
                reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
                reader.connect(("127.0.0.1", int(replica.url.rpartition(":")[2])))
                reader.sendall(request.encode())
                reader.setblocking(False)
                time.sleep(0.05)
                for each in readers if number % 20 == 0 else ():  # about 60 kB a second
                    with suppress(OSError):
                        each.recv(65536)

        add_readers(20)
        cluster.client().fetch(early).delivered("cannot judge: a small file beside a few readers")
        add_readers(READERS - 20)
        down = within(22, lambda: [it for it in status_of(replica).get("warnings", []) if "down" in it])
        fetched = cluster.client().fetch(late, patience=15)
        memory = int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{replica.pid}/status").read_text())[1]) >> 10
    figure = (f"beside {READERS} slow readers the replica takes {memory:,} MB and calls {len(down)} of 2 healthy stores down,"
              f" and the fetch of a small file exits {fetched.code}")  # fmt: skip
    require(fetched.right and not down, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
