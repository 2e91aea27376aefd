"""Holds if the `version` of `keel hold` is the first that holds all of it, also when two people
hold one project at once (CMD-8).

The project has 9,000 files, so a hold takes five versions. Two holds of it share one sweep, and
take turns. Today each reports the last version that it changed itself. So one of them names a
version in which 1,000 files or more are still allowed, as `keel log` shows, and a script that
compares it with a fetch's or a mirror's version takes the hold for arrived too soon.
Control: a hold that runs alone names the version of the log's last line.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.product import REASON, Cluster, Lab, require, run_check, wheel

FILES, ROUNDS, PROJECT = 9000, 5, "pkg:pypi/nightly"


def check(lab: Lab) -> str:
    folder = lab.folder()
    for number in range(FILES):
        wheel(folder, "nightly", f"1.{number}")
    with Cluster(lab, mirrors=1, max_age=30) as cluster, ThreadPoolExecutor() as pool:
        keel = cluster.admin.keel
        keel("publish", folder, timeout=300).ok("cannot judge: keel publish")

        def still_allowed(people: int) -> int:
            """The files that were held after the earliest version that a hold has named."""
            holds = [pool.submit(keel, "hold", PROJECT, "--reason", REASON, "--json") for _ in range(people)]
            named = [it.result().ok("cannot judge: keel hold").json["version"] for it in holds]
            lines = keel("log", "-n", 10, "--json").ok("cannot judge: keel log").json["events"]
            keel("release", PROJECT).ok("cannot judge: keel release")
            print(named, [(it["version"], it["count"]) for it in lines if it["action"] == "hold"][:5])
            return sum(it["count"] for it in lines if it["action"] == "hold" and it["version"] > min(named))

        require(not still_allowed(1), "cannot judge: a hold that runs alone names an early version")
        late = [still_allowed(2) for _ in range(ROUNDS)]
    figure = (
        f"in {sum(map(bool, late))} of {ROUNDS} rounds a hold named a version in which up to {max(late)} files were still allowed"
    )
    require(not any(late), figure)
    return figure


run_check(check)
