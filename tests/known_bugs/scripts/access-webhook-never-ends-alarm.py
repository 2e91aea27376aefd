"""Holds if the end of an alarm is posted, also when the replica that raised it has been restarted.

docs/incidents.md: an alarm's "end is posted too", and what is due is sent "by the next leader
too". A mirror is down, and its alarm is posted. The leader is then restarted in order, as in any
upgrade, and the mirror returns.

Today only that process knew what it had raised. `keel status --strict` is clean, and the
receiver never hears that the alarm has ended. Control: without the restart, the end is posted.
"""

import os
import signal

from lib.access_kit import Receiver
from lib.authority_kit import Site
from lib.intake_kit import becomes
from lib.product import Lab, require, run_check, wait_for


def check(lab: Lab) -> str:
    with Site(lab, authorities=3, mirrors=2, arguments=["--signers", "0"]) as site:
        receiver, mirror = Receiver(site), site.mirrors[1]

        def told(kind: str) -> bool:
            return any(mirror.name in text for text in receiver.texts(kind))

        def is_ended(restart: bool) -> bool:
            receiver.events.clear()
            mirror.kill()
            wait_for(lambda: told("alarm"), 60, "cannot judge: no alarm")
            if restart:
                os.kill((leader := site.leader()).pid, signal.SIGTERM)
                wait_for(lambda: not leader.processes(), 20, "cannot judge: the leader did not stop", every=0.02)
                leader.start()
            mirror.start()
            wait_for(lambda: site.admin.keel("status", "--strict").code == 0, 60, "cannot judge: warnings remain")
            ended = becomes(lambda: told("resolved"), 45)
            print(*(f"{it['type']}: {it['text']}" for it in receiver.events), "", sep="\n")
            return ended

        require(is_ended(restart=False), "cannot judge: no alarm's end is posted")
        ended = is_ended(restart=True)
    figure = f"the end of an alarm from before the leader's restart was {'posted' if ended else 'not posted in 45 s'}"
    require(ended, figure)
    return figure


run_check(check)
