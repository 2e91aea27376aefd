"""Holds if an idle mirror serves a large file however many agents listen to it for beats (P5,
FLT-9).

The mirror may open 1,024 files. Streams of beats and downloads of over 1 MiB share seven eighths
of its connections, and a listener is never closed to make room, and never leaves. So today, once
616 agents listen, each file over 1 MiB gets "503 busy" for good, from a mirror that has no work
and a hundred descriptors to spare. With the usual limit it takes 28,672 listeners for each
process. Controls: the file arrives beside 500 listeners, and a small one beside all.
"""

import contextlib
import resource
import socket
import time
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wheel

LIMIT, FEW, MANY = 1024, 500, 700
KNOWN = b"\x94\x01\x00\x00\x7f"  # the first root, no version, no records, and any format


def check(lab: Lab) -> str:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    small, large = wheel(lab.folder(), "small", "1.0"), wheel(lab.folder(), "large", "1.0", padding=2_000_000)
    with Cluster(lab, mirrors=1, max_age=90) as cluster, contextlib.ExitStack() as stack:
        cluster.publish(small, large)
        mirror = cluster.mirrors[0]
        mirror.kill()
        mirror.command = ["sh", "-c", f'ulimit -n {LIMIT} && exec "$@"', "sh", *mirror.command]
        mirror.start()
        mirror.wait_healthy()
        head = f"POST /v1/watch HTTP/1.1\r\nHost: keel\r\nAuthorization: Bearer {cluster.token}\r\n"
        head += f"Content-Length: {len(KNOWN)}\r\n\r\n"

        def listens() -> bool:
            link = socket.create_connection(("127.0.0.1", int(mirror.url.rpartition(":")[2])), 10)
            link.sendall(head.encode() + KNOWN)
            if accepted := b" 200 " in link.recv(65536)[:15]:
                stack.enter_context(link)
            else:
                link.close()
            return accepted

        listeners = sum(listens() for _ in range(FEW))
        require(listeners == FEW, f"cannot judge: only {listeners} of {FEW} could listen")
        cluster.client().fetch(large).delivered(f"cannot judge: beside {FEW} listeners")
        listeners += sum(listens() for _ in range(MANY - FEW))
        time.sleep(2)
        cluster.client().fetch(small).delivered("cannot judge: a small file")
        fetched = cluster.client().fetch(large)
    print(fetched.result.text[:400])
    figure = f"beside {listeners} idle listeners, a fetch of 2 MB exits {fetched.code} after {fetched.result.seconds:.0f} s"
    require(fetched.right, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
