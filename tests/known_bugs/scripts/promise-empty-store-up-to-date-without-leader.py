"""Holds if `keel status` never calls the stores up to date while one of them lacks saved files
(STO-2).

A store loses its data and comes back empty, while the authority has no leader. Only a leader
compares the stores with the catalog, and the replicas that do not lead report a backlog of 0. So
today `keel status` says "They are up to date", although the other store has the only copy of
every file. The same shows during any election in a refill. Any other line will do, such as none
or "not known". Control: with a leader the line comes back, and is then true.
"""

import time

from lib import formats
from lib.product import Lab, require, run_check, wait_for
from lib.promise_kit import world
from lib.stores import Store


def check(lab: Lab) -> str:
    stores, folder = [Store(lab, number) for number in (1, 2)], lab.folder()
    files = [formats.build(folder, "npm", f"kept{number}") for number in range(20)]
    try:
        for store in stores:
            store.wait()
        with world(lab, 15, replicas=3, mirrors=1, stores=stores) as rig:

            def all_clear() -> str:
                text = rig.admin.keel("status", "--timeout", 5).text
                return text * ("up to date" in text and "not up to date" not in text)

            def lacking() -> int:
                there = {it["Key"][-64:] for it in stores[0].listing("list_objects_v2", "Contents")}
                return sum(file.sha256 not in there for file in files)

            rig.admin.keel("publish", folder).ok("cannot judge: keel publish")
            wait_for(lambda: all_clear() and not lacking(), 60, "cannot judge: the stores were not filled")
            leader = rig.leader()
            away = [leader, next(it for it in rig.replicas if it != leader)]
            rig.kill(*away)
            stores[0].crash(1, empty=True)
            until, said = time.time() + 12, ""
            while not said and time.time() < until:
                said = all_clear()
            print(said)
            missing = lacking() * bool(said)
            rig.start(*away)
            wait_for(lambda: all_clear() and not lacking(), 90, "cannot judge: the store was not filled again")
    finally:
        for store in stores:
            store.kill()
    require(not missing, f'`keel status` says "They are up to date" while a store lacks {missing} of {len(files)} saved files')
    return "no all-clear while the store was empty"


run_check(check)
