"""Holds if an upstream that has shown a witness, and then answers 404 for everything, is not
believed (IN-3, CMD-7).

spec/intake.md: then "what is not yet admitted is unavailable", and only "a registry that has
never shown any of those is believed". Nothing has been taken from this upstream yet, but intake
has confirmed a 404 there. Today it does not note that `six` has answered, and forgets at a
restart that the first page has. So a valid package is "proved" not to exist: exit 5.
Control: with the first page as the witness and no restart, the same outage gives exit 6.
"""

from lib.intake_kit import Upstream, fetch_code
from lib.product import UNAVAILABLE, UNLISTED, Cluster, Lab, require, run_check, wheel


def during_outage(lab: Lab, has_six: bool, restarts: bool) -> int:
    valid, missing, six = (wheel(lab.folder(), name, "1.0") for name in ("valid", "missing", "six"))
    upstream = Upstream(lab, valid, *[six] * has_six)
    with Cluster(lab, mirrors=1, arguments=upstream.options()) as cluster:
        require(fetch_code(cluster, missing) == UNLISTED, "cannot judge: a name that upstream lacks")
        upstream.outage = 404, {"Content-Type": "text/plain"}, b"default backend - 404"
        for node in cluster.having("intake") * restarts:
            node.kill()
            node.start()
            node.wait_healthy()
        return cluster.client().fetch(valid, patience=8).code


def check(lab: Lab) -> str:
    require(during_outage(lab, False, False) == UNAVAILABLE, "cannot judge: the control is not unavailable")
    codes = {"six has answered": during_outage(lab, True, False), "intake has restarted": during_outage(lab, False, True)}
    figure = f"exit codes for a valid package while upstream answers 404 for everything: {codes}"
    require(set(codes.values()) == {UNAVAILABLE}, figure)
    return figure


run_check(check, setup=False)
