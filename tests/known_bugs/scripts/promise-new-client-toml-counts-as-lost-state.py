"""Holds if a used machine that gets the new client.toml after a change of keys installs wherever a
fresh one does (P5).

Real max-age. Replicas' keys are rotated while a machine is idle, and it is given the new
client.toml, as the threat model advises. Its saved root is the configured root's own ancestor,
but the client cannot tell, and takes its state for lost. It then insists on the replicas'
current index, which signers cannot give. So while the authority is down it refuses as stale
("state was lost", or "clock is not known"), under a beat that is seconds old.
Controls: in the same outage a fresh machine installs, and so does a used one that has kept the
old client.toml.
"""

import time

from lib import formats
from lib.product import Lab, require, run_check, wait_for
from lib.promise_kit import world


def check(lab: Lab) -> str:
    package = formats.build(lab.folder(), "pypi", "wanted")
    with world(lab, 90, replicas=3, mirrors=2, signers=True) as rig:
        rig.admin.keel("publish", package.path).ok("cannot judge: keel publish")
        updated, outdated = rig.client(), rig.client(clock="asked-first")
        for machine in (updated, outdated):
            machine.fetch(package).delivered("cannot judge: a first fetch")
        for replica in rig.replicas[:2]:  # one is enough if it has signed the machine's last beat
            rig.operate("rotate-key", replica)
            rig.copy_keys(replica)
            rig.operate("rotate-key", replica).ok("cannot judge: rotate-key")
        rig.hand_out()
        for mirror in rig.mirrors:
            wait_for(lambda: rig.client([mirror]).fetch(package).right, 30, "cannot judge: nothing installs under the new root")
        rig.kill(*rig.replicas[1:])
        time.sleep(2)
        rig.client().fetch(package).delivered("cannot judge: a fresh machine in the outage")
        outdated.fetch(package).delivered("cannot judge: the machine with the old client.toml")
        fetched = updated.fetch(package, patience=15)
    print(fetched.result.json.get("message", ""))
    require(fetched.right, f"a used machine with the new client.toml exits {fetched.code} where a fresh machine installs")
    return "the used machine installs too"


run_check(check)
