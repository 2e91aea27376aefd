"""Stopping `1.5-SNAPSHOT` "stops all its builds so far" (docs/maven.md; P3, STOP-3, MORE-3).

The operator's mirror is cut off from the other nodes. A new build of a snapshot is published and confirmed. The operator,
who reaches the authority well, then revokes one such snapshot and holds another, while that mirror's beat is still fresh.
Right: the new build is stopped too, or the command fails. Today it exits 0 without a warning, stops only the earlier
build, and the new one is delivered for good: here, over `max-age` after the link was healed.
Cause: `cli/targets.py`, `with_builds`, turns the snapshot into its builds by a mirror's catalog. `refresh(current=True)`
tries for 2 s and then goes on with the old beat. An image's tag, in `client/tags.py`, is refused in that case.
Control: without the cut, the same revocation stops both builds.
"""

import os
import sys
import time
import zipfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from product import require
from rig import Rig

MAX_AGE = 30
BUILDS = "1.5-20240101.100000-1", "1.5-20240102.100000-2"


def check(lab):
    rig = Rig(lab, MAX_AGE, mirrors=2, regions=1, replicas=1)

    def publish(name, build):
        folder = lab.folder()
        pom = f"<project><groupId>com.acme</groupId><artifactId>{name}</artifactId><version>1.5-SNAPSHOT</version></project>"
        (folder / f"{name}-{build}.pom").write_text(pom)
        with zipfile.ZipFile(folder / f"{name}-{build}.jar", "w") as jar:
            jar.writestr("Main.class", os.urandom(100))
        rig.admin.keel("publish", folder).ok("cannot judge: a publish")

    def stop(verb, name):
        target, env = f"pkg:maven/com.acme/{name}@1.5-SNAPSHOT", {"KEEL_MIRRORS": rig.url("m1")}
        return rig.admin.keel(verb, target, "--yes", "--reason", "bad build", env=env)

    def fetched(name):
        targets = (f"pkg:maven/com.acme/{name}@{build}" for build in BUILDS)
        return [rig.client().keel("fetch", it, "--to", lab.folder()).code for it in targets]

    try:
        for name in ("control", "revoke", "hold"):
            publish(name, BUILDS[0])
        publish("control", BUILDS[1])
        stop("revoke", "control").ok("cannot judge: the control's revocation")
        require(
            fetched("control") == [3, 3], "cannot judge: the control's builds are not both refused"
        )
        rig.isolate("m1")
        results = {}
        for verb in ("revoke", "hold"):
            publish(verb, BUILDS[1])
            results[verb] = stop(verb, verb)
            print(results[verb].text)
        rig.heal()
        time.sleep(MAX_AGE + 2)
        codes = {verb: (result.code, fetched(verb)) for verb, result in results.items()}
    finally:
        rig.close()
    figure = "; ".join(
        f"keel {verb} exits {code}, and the two builds' fetches {both}"
        for verb, (code, both) in codes.items()
    )
    require(all(code or both == [3, 3] for code, both in codes.values()), figure)
    return figure


run(check)
