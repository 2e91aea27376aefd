"""A large download whose mirror dies near the end must finish from a mirror that lacks the file.

That mirror's link to the replica carries 4 MB a second, and the client needs only the last
tenth.
"""

import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from lib.product import Cluster, Lab, free_port, require, run_check, wheel

SIZE = 200 << 20


def relay(url: str, passing: Callable[[int], None]) -> str:
    """Passes connections on to a node, and calls `passing` for each piece of its answers."""
    listener = socket.create_server(("127.0.0.1", free_port()))

    def copy(source: socket.socket, sink: socket.socket, note: Callable[[int], None]) -> None:
        with suppress(OSError):
            while piece := source.recv(65536):
                note(len(piece))
                sink.sendall(piece)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        while True:
            near, far = listener.accept()[0], socket.socket()
            if far.connect_ex(("127.0.0.1", int(url.rpartition(":")[2]))):
                near.close()
                continue
            for ends in ((near, far, lambda _: None), (far, near, passing)):
                threading.Thread(target=copy, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=2, max_age=90) as cluster:
        (first, second), replica = cluster.mirrors, cluster.authorities[0]
        large = wheel(lab.folder(), "large", "1.0", padding=SIZE)
        cluster.publish(large)
        second.kill()
        config = cluster.dir / "nodes" / second.name / "node.toml"
        far = relay(replica.url, lambda size: time.sleep(size / 4e6))
        config.write_text(config.read_text().replace(replica.url, far))
        second.start()
        second.wait_healthy()
        second.pause()  # so that it does not copy the file from its peer beforehand
        passed, lock = 0, threading.Lock()

        def die_near_the_end(size: int) -> None:
            nonlocal passed
            with lock:
                passed += size
                if passed > 0.9 * SIZE:
                    if first.processes():
                        first.kill()
                        second.resume()
                    raise ConnectionError

        fetched = cluster.client(relay(first.url, die_near_the_end), second).fetch(large)
        print(fetched.result.text[:400])
        figure = (
            f"with 90% of 200 MB in hand and a healthy mirror in reach, fetch exited {fetched.code}"
            f" after {fetched.result.seconds:.0f} s"
        )
        require(fetched.right, figure)
        return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
