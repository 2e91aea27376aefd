"""Withdrawing a join token should drop no mirror whose file was replaced first.

Promise: JOIN-4. Trigger: the manual's own steps, one after the other: make a new token, replace the file, withdraw the
old token. Every joined mirror is dropped from the list and loses its token, for up to 36 s at the default `max-age`.
Cause: `JoiningMirror._stay_in` in cluster/joining.py reads the file only every 18 to 36 s, and `Registrar._look_at` drops
a mirror at once by the token of its last call. Nothing tells the operator to wait, or when it is safe.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from operator2_kit import Joined, join_file, operate, status
from product import Cluster, require, run_check, wait_for


def check(lab):
    with Cluster(lab, mirrors=1, max_age=90) as cluster:
        file = join_file(cluster)
        urls = {Joined(lab, file).url for _ in range(3)}

        def missing():
            return urls - {it["url"] for it in status(cluster)["nodes"]}

        wait_for(lambda: not missing(), 40, "cannot judge: the mirrors did not join", every=0.5)

        def dropped_by_change(old, pause):
            shutil.copy(join_file(cluster), file)
            time.sleep(pause)
            operate(cluster, "token", "withdraw", old, "--yes")  # it may wait, or refuse
            dropped = set()
            for _ in range(8):
                time.sleep(0.5)
                dropped |= missing()
            return len(dropped)

        require(
            not dropped_by_change("join:region-0", 40),
            "cannot judge: they are dropped even 40 s later",
        )
        dropped = dropped_by_change("join:region-0-2", 2)
    require(
        not dropped, f"{dropped} of 3 mirrors were shut out, although their file was replaced first"
    )
    return "no mirror was dropped"


run_check(check)
