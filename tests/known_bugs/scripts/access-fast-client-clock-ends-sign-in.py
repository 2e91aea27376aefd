"""Holds if a job on a machine whose clock is an hour ahead can sign in and publish.

The manual says that clients' wall clocks "may be anything". Today a command compares the token's
end with this machine's clock, and never sends a token that looks ended. So `keel login` exits 0,
and the very next `keel publish` says "your sign-in has ended", however often both are run.
Control: that machine installs, and one with a right clock signs in and publishes.
"""

from lib.access_kit import Provider, clock_off_by, set_rules
from lib.product import Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    provider = Provider(lab)
    with Cluster(lab, mirrors=1) as cluster:
        set_rules(cluster, provider.job_rule)
        right, fast = cluster.client(), cluster.client(env=clock_off_by(lab, 3600)[0])
        first, second = (wheel(lab.folder(), "colors", version) for version in ("1.0", "2.0"))
        provider.sign_in_job(right).ok("cannot judge: keel login")
        right.keel("publish", first.path).ok("cannot judge: keel publish")
        fast.fetch(first).delivered("cannot judge: a fetch with the wrong clock")
        signed, published = provider.sign_in_job(fast), fast.keel("publish", second.path)
        print(signed.text + published.text)
    figure = f"with a clock that is an hour ahead, `keel login` exits {signed.code} and `keel publish` {published.code}"
    require(published.code == 0, figure)
    return figure


run_check(check)
