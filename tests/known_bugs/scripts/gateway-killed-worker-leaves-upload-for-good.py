"""What a killed gateway had received of a plain file should be deleted, at the latest when the gateway starts again.

FILE-1, P5: each such file can have 16 GiB, is outside the cache's budget, and a full disk refuses every install. It may hold bytes that are revoked later.

Trigger: a worker is killed, as for lack of memory, while a PUT is arriving.
Cause: publisher (agent/publishing.py) spools to a named file KEEL_HOME/upload-*, and no code ever looks for those.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import write_token
from images2_kit import request, started_gateway
from product import Cluster, _descendants, require, run_check, wait_for


def check(lab):
    with Cluster(lab, mirrors=1, max_age=10) as cluster:
        machine, login = cluster.client(), {"Authorization": f"Bearer {write_token(cluster)}"}

        def left_after_cut(kill):
            (process, address), mark = started_gateway(lab, machine), os.urandom(16)

            def copies():
                found = []
                for path in machine.keel_home.rglob("*"):
                    with contextlib.suppress(OSError):
                        found += [path.name] * (path.is_file() and mark in path.read_bytes())
                return found

            def pieces():
                yield mark * 100_000
                time.sleep(3)
                for worker in _descendants(process.pid) * kill:
                    os.kill(worker, signal.SIGKILL)
                raise ConnectionResetError

            request(
                address,
                "PUT",
                "/generic/tool/1/tool.bin",
                pieces(),
                login | {"Content-Length": "3200000"},
            )
            process.terminate()
            process.wait(60)
            process, address = started_gateway(lab, machine)
            wait_for(
                lambda: (
                    request(address, "PUT", "/generic/tool/2/tool.bin", b"tool", login).status
                    == 200
                ),
                30,
                "cannot judge: no publish",
            )
            time.sleep(2 * cluster.max_age * bool(copies()))
            process.terminate()
            process.wait(60)
            return copies()

        require(not left_after_cut(False), "cannot judge: an upload that its sender cuts stays too")
        left = left_after_cut(True)
    require(
        not left,
        f"after a restart and another publish, KEEL_HOME still has the killed upload: {left}",
    )
    return "nothing is left"


run_check(check)
