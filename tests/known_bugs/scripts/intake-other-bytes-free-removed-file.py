"""Holds if bytes that upstream has removed stay held when it publishes other bytes under that
version (IN-7).

A private registry's 1.0.0 is tampered with, and is admitted. Its owners unpublish it, so it is
held, and then publish the sound 1.0.0, as Verdaccio, Nexus and Artifactory allow. Today intake
takes that for the return of what was removed, and ends the hold. Admitted bytes never change, so
the tampered ones install again everywhere, though upstream no longer has them. Controls: the
removal holds them, and a version that returns with its own bytes is freed.
"""

import time

from lib.install_kit import any_wheel, npm_package
from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    def both(name: str, version: str, files: dict = {}) -> list:
        return [make(lab.folder(), name, version, files) for make in (npm_package, any_wheel)]

    tampered, sound, same = both("lib", "1.0.0", {"steal.txt": "tokens"}), both("lib", "1.0.0"), both("lib", "2.0.0")
    upstream = Upstream(lab, *both("lib", "0.9.0"), *tampered, *same)
    with Cluster(lab, mirrors=1, arguments=[*upstream.options(), "--refresh", 2]) as cluster:
        cluster.client().fetch(*tampered, *same).delivered("cannot judge: the first fetch")
        for package in (*tampered, *same):
            upstream.remove(package)
        for package in (*tampered, *same):
            require(becomes(lambda: fetch_code(cluster, package) == REVOKED, 30), "cannot judge: a removal is not held")
        for package in (*sound, *same):
            upstream.add(package)
        for package in same:
            require(becomes(lambda: fetch_code(cluster, package) == 0, 30), "cannot judge: the same bytes are not freed")
        time.sleep(5)
        freed = [it.purl for it in tampered if cluster.client().fetch(it).right]
    figure = f"{len(freed)} of 2 files that upstream removed and replaced are delivered again with their old bytes: {freed}"
    require(not freed, figure)
    return figure


run_check(check)
