"""Once all links work, a listing that is asked for after a confirmed publish should have the new version.

The promises are CMD-2 and P5. The trigger is an ordinary fault that is over: the machine's mirror was cut off, and the
agent was asked for any listing meanwhile. The control has the same cut and publish without that request. The cause:
client/freshness/link.py `catch_up` notes the try as `_in_vain`, and listings then do not wait for the mirror again until it has a
newer beat, so they are answered with 200 from the older catalog.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import get, require, run_check, wheel
from rig import Rig


def check(lab):
    rig = Rig(lab, 90, mirrors=1, regions=1, replicas=1)
    (machine := rig.client()).run("true").ok("cannot judge: no agent")

    def publish(number):
        rig.admin.keel("publish", (package := wheel(lab.folder(), "lib", f"{number}.0")).path).ok(
            "cannot judge: keel publish"
        )
        return package.path.name.encode()

    def listing():
        return get(f"{machine.agent_url}/pypi/simple/lib/", timeout=40)

    def lacks(number, asked_meanwhile):
        time.sleep(2)
        listing()
        rig.isolate("m0")
        name = publish(number)
        listing() if asked_meanwhile else time.sleep(2)
        for _ in range(5):
            listing() if asked_meanwhile else None
            time.sleep(1)
        rig.heal()
        status, body = listing()
        return status == 200 and name not in body

    publish(1)
    require(
        not any(lacks(n, False) for n in (2, 3)),
        "cannot judge: the control's listing lacks the version",
    )
    trial = next(
        (n for n in range(1, 11) if lacks(3 + n, True)), 0
    )  # the mirror may catch up first
    rig.close()
    require(
        not trial,
        f"in trial {trial}, with all links healed, a listing came with 200 and without a version that was published before",
    )
    return "every listing had the new version"


run_check(check, setup=False)
