"""Only freshness failures refuse installs (P5), and a cluster that has lost nothing needs no repair (MORE-3, FLT-21).

The only replica's clock is 25 s fast. One mirror is cut off, the clock is put right, and something is published. A machine
fetches from the good mirror, and half a minute later reaches only the cut-off one, which rightly gives exit 4. While the
machine is idle, 110 more versions are saved, and both mirrors get new disks.
Right: the machine installs again. Today it exits 4 for good, "the cluster may have lost saved writes", while others install.
Cause: the cut-off mirror's misdated beat `may_be_signed_again`. After a beat's lifetime only records from the machine's
old head can clear that suspicion (`TrustedState._weigh`), and a mirror that has copied the catalog has none.
Control: a machine with the same head that never asked the cut-off mirror installs.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from product import wheel
from rig import Rig
from time_kit import Machine


def check(lab):
    rig, clock = Rig(lab, 10, mirrors=2, regions=1, replicas=1), Machine(lab)

    def publish(name):
        rig.admin.keel("publish", (package := wheel(lab.folder(), name, "1.0")).path).ok(
            "cannot judge: a publish"
        )
        return package

    try:
        rig.kill("a0")
        usual, rig.admin.env = rig.admin.env, rig.admin.env | clock.env
        rig.start("a0")
        rig.admin.env = usual
        package = publish("lib")
        clock.set(wall=25)
        time.sleep(3)
        rig.isolate("m1")
        clock.set()
        publish("later")
        machine, control = rig.client(["m0"]), rig.client(["m0"])
        for each in (machine, control):
            each.fetch(package).delivered("cannot judge: a fetch with the clock put right")
        time.sleep(27)
        machine.fetch(package, patience=4, env={"KEEL_MIRRORS": rig.url("m1")})
        rig.heal()
        for number in range(110):
            publish(f"p{number}")
        rig.kill(*rig.mirrors)
        for name in rig.mirrors:
            rig.swap_disk(name, old=False)
        rig.start(*rig.mirrors)
        rig.wait_serving()
        control.fetch(package).delivered("cannot judge: the control")
        machine.fetch(package, patience=5)
        time.sleep(11)
        machine.fetch(package, patience=5).delivered(
            "a sound cluster's file, on the machine that saw the misdated beat"
        )
    finally:
        rig.close()
    return "the machine installs again"


run(check)
