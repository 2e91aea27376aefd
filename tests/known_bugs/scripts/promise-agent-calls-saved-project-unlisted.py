"""Holds if the agent does not tell an installer, with no word of doubt, that a saved project does
not exist (P5).

Real max-age. The machine's only mirror is cut off, and a new project is published. The agent has
just failed to confirm that its catalog is current, and for the file it answers 412. But for the
listing, in all five ecosystems, it answers 404 "unlisted (the catalog does not have it); next:
check the name, or publish it". The changelog admits the 404. 412 or 503 would do, and so would a
404 whose text says "stale", so that resolvers can still step back.
Controls: an older project is served meanwhile, and the new ones once the mirror is back.
"""

import time

from lib import formats
from lib.product import Lab, get, require, run_check, wait_for
from lib.promise_kit import world


def check(lab: Lab) -> str:
    folder = lab.folder()
    old = formats.build(folder, "npm", "older")
    new = [formats.build(lab.folder(), ecosystem, "newer") for ecosystem in formats.ECOSYSTEMS]
    with world(lab, 90, replicas=3, mirrors=2) as rig:
        rig.admin.keel("publish", old.path).ok("cannot judge: keel publish")
        (machine := rig.client(["m0"])).run("true").ok("cannot judge: keel run")

        def listing(package):
            return get(f"{machine.agent_url}/{formats.at_agent(package)[0]}", timeout=40)

        require(listing(old)[0] == 200, "cannot judge: the agent lists nothing")
        rig.isolate("m0")
        rig.admin.keel("publish", *map(formats.to_publish, new)).ok("cannot judge: keel publish")
        time.sleep(2)
        answers = {package.ecosystem: listing(package) for package in new}
        require(listing(old)[0] == 200, "cannot judge: the older project is not listed meanwhile")
        rig.heal()
        wait_for(lambda: all(listing(it)[0] == 200 for it in new), 60, "cannot judge: they were not listed afterwards", 1)
    for ecosystem, (status, body) in answers.items():
        print(ecosystem, status, body[:160].decode(errors="replace"))
    denied = [ecosystem for ecosystem, (status, body) in answers.items() if status in (404, 410) and b"stale" not in body.lower()]
    figure = f"{len(denied)} of {len(new)} saved projects are said not to exist, with no word of doubt {denied}"
    require(not denied, figure)
    return figure


run_check(check)
