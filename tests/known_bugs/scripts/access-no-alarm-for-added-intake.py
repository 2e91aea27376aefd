"""Holds if a webhook hears that intake is down, also if intake was added to a cluster that existed.

docs/intake.md: "On an existing cluster, the same options add the node". docs/incidents.md: "An
alarm is a warning of `keel status` that has lasted 15 s". While intake is down, no malware feed
is read.

Today `keel up --feed` restarts the mirrors, but the replicas keep the list of intake nodes that
they started with, which is empty. So none of intake's warnings is ever posted, though `keel
status` shows them.
Control: once the cluster has been restarted, the alarm is posted.
"""

from lib.access_kit import Receiver
from lib.authority_kit import Site
from lib.intake_kit import Upstream, becomes
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        receiver = Receiver(site)

        def is_posted() -> bool:
            require(site.try_up(), "cannot judge: the cluster does not serve")
            receiver.events.clear()
            (intake := site.having("intake")[0]).kill()
            posted = becomes(lambda: any(intake.name in it for it in receiver.texts("alarm")), 45)
            warnings = site.admin.keel("status", "--json").json["warnings"]
            require(any(intake.name in it for it in warnings), "cannot judge: `keel status` has no warning")
            return posted

        site.operate("up", "--feed", Upstream(lab).feed).ok("cannot judge: adding intake")
        posted = is_posted()
        site.down()
        require(is_posted(), "cannot judge: no alarm after a restart either")
    figure = f"the death of an intake node that was added later was {'posted' if posted else 'not posted in 45 s'}"
    require(posted, figure)
    return figure


run_check(check)
