"""Holds if `keel review` shows the intake node no token that can write to the authority.

The threat model says that intake can change no file that is published here, end no hold but its
own, and not revoke. Today every `keel review` sends it the operator's whole token, here that of
admin.toml.
Control: until the review, intake has been shown tokens, and none of them can write.
"""

from lib.access_kit import Tap, may_write, token_in, writers_among
from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball


def check(lab: Lab) -> str:
    upstream = StaticRegistry(lab, [package := tarball(lab.folder(), "public", "1.0.0")])
    with Cluster(lab, mirrors=1, arguments=["--signers", 0, "--upstream", f"npm={upstream.npm}"]) as cluster:
        cluster.down().ok("cannot judge: keel down")
        tap = Tap(cluster, cluster.having("intake")[0])
        cluster.up()
        cluster.client().fetch(package).delivered("cannot judge: a fetch from upstream")
        cluster.admin.keel("status")
        require(may_write(cluster, token_in(cluster.dir / "admin.toml")), "cannot judge: admin cannot write")
        require(tap.tokens, "cannot judge: intake was shown no token")
        require(not (early := writers_among(cluster, tap)), f"intake was shown the token of {early}")
        review = cluster.admin.keel("review", "--json").ok("cannot judge: keel review").json
        require(not review["alerts_missing"], "cannot judge: the review lacks intake's alerts")
        shown = writers_among(cluster, tap)
    figure = f"{len(shown)} tokens that can write were shown to intake by `keel review` {shown}"
    require(not shown, figure)
    return figure


run_check(check)
