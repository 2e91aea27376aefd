"""Docker Hub's pull limit should hold up only new manifests, and not the layers of an image that is admitted.

By Docker's pages on usage limits, only a GET of a manifest counts as a pull, over a window of six hours. When the
limit is spent, those get 429, while HEADs and blobs are still served.

Trigger: the limit runs out after an image's manifest was taken, and machines go on asking for other new images.
Cause: `Web._open` (intake/web.py) has one `Limit` for the whole host. Each 429 of a manifest doubles a pause that blobs
must sit out too, and the waiting manifests compete with them for the one request that ends each pause.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from outside_kit import Registry, ask, error, pull, said, site
from product import require, run_check


class Rationing(Registry):
    spent = False

    def answer(self, method, path, headers):
        if self.spent and method == "GET" and "/manifests/" in path:
            return error(
                429, "TOOMANYREQUESTS", "no pulls left", {"RateLimit-Remaining": "0;w=21600"}
            )
        return super().answer(method, path, headers)


def check(lab):
    registry = Rationing(lab)
    with site(lab, registry) as (_, machine):
        wanted = {name: registry.add(name, "v1") for name in ("vendor/control", "vendor/app")}
        for name in wanted:
            require(ask(machine, f"{name}/manifests/v1")[0] == 200, "cannot judge: no manifest")
        registry.spent = True
        control = pull(machine, "vendor/control", "v1")
        require(control == wanted["vendor/control"], f"cannot judge: before any 429, {control}")

        def want(name):
            print(name, said(*ask(machine, f"{name}/manifests/{registry.add(name, 'v1')}")))

        for number in range(6):
            threading.Thread(target=want, args=[f"other/app{number}"], daemon=True).start()
        time.sleep(34)
        began = time.monotonic()
        got = pull(machine, "vendor/app", wanted["vendor/app"])
        took = time.monotonic() - began
    require(
        got == wanted["vendor/app"],
        f"layers that upstream would serve failed after {took:.0f} s: {got}",
    )
    require(took < 15, f"2 kB of layers that upstream would serve at once took {took:.0f} s")
    return f"the layers came in {took:.0f} s"


run_check(check)
