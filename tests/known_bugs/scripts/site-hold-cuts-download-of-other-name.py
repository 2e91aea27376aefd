"""A person's hold on one name should not cut the download of the same bytes under another, allowed name (P5, SITE-4).

Two versions of a plain file have the same 24 MiB. A machine with KEEL_SITE downloads both through its agent, and the first is held
meanwhile. The download of the second is cut too, although the mirror is well and goes on serving it.
Cause: `LargeFiles.start` (client/large.py) runs one download for each digest, with the entry of whoever asked first. `Member.download`
(client/site/member.py) marks it `withdrawn` when that name is refused, and `LargeFiles.chunks` tells every reader "no place has it".
Control: without KEEL_SITE, and with a shared cache, the second arrives whole.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import agent_of
from images2_kit import request
from product import REASON, Cluster, require, run_check, wait_for
from time_kit import Bandwidth, Wire

SIZE = 24 << 20


def check(lab):
    with Cluster(lab, mirrors=1, max_age=90) as cluster:

        def allowed_one(name, env):
            (file := lab.folder() / "weights.bin").write_bytes(data := os.urandom(SIZE))
            for version in "12":
                cluster.admin.keel("publish", file, "--as", f"pkg:generic/{name}@{version}").ok(
                    "cannot judge: keel publish"
                )
            wire = Wire(cluster.mirrors[0].url, link := Bandwidth(2e6))
            address = agent_of(cluster.client(wire.url, env=env))
            with ThreadPoolExecutor() as pool:
                first = pool.submit(request, address, "GET", f"/generic/{name}/1/weights.bin")
                wait_for(lambda: link.carried > 2e6, 30, "cannot judge: no download began")
                second = pool.submit(request, address, "GET", f"/generic/{name}/2/weights.bin")
                time.sleep(2)
                cluster.admin.keel("hold", f"pkg:generic/{name}@1", "--reason", REASON, "--yes").ok(
                    "cannot judge: keel hold"
                )
            print(f"{name}: the held one: {first.result()}; the allowed one: {second.result()}")
            require(first.result().body != data, "cannot judge: the held one arrived whole")
            again = request(address, "GET", f"/generic/{name}/2/weights.bin")
            require(
                again.body == data,
                f"cannot judge: the second version is not served afterwards: {again}",
            )
            return "" if second.result().body == data else str(second.result())

        require(not allowed_one("alone", {}), "cannot judge: it is cut without a site too")
        require(
            not allowed_one("shared", {"KEEL_SHARED_CACHE": str(lab.folder())}),
            "it is cut with a shared cache",
        )
        cut = allowed_one("site", {"KEEL_SITE": "office"})
    require(not cut, f"with KEEL_SITE the download of the allowed version is cut: {cut}")
    return "the allowed version arrives"


run_check(check, setup=not Path(".venv/bin/keel").exists())
