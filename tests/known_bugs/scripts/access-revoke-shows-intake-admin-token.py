"""Holds if neither the preview of `keel revoke` nor `keel review --dismiss` shows intake a token
that can write.

The threat model says that intake can change no file that is published here, end no hold but its
own, and not revoke. Today the preview of a listed npm version, which every `keel revoke` without
`--yes` makes, asks intake for the digest with the operator's whole token, here that of
admin.toml. So does `keel review --dismiss`.
Control: until then intake has been shown tokens, none of which can write, and the preview does
learn the digest.
"""

from pathlib import Path

from lib.access_kit import Tap, may_write, token_in, writers_among
from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball


def check(lab: Lab) -> str:
    used, listed = (tarball(lab.folder(), "public", version) for version in ("1.0.0", "2.0.0"))
    upstream = StaticRegistry(lab, [used, listed])
    with Cluster(lab, mirrors=1, arguments=["--signers", 0, "--upstream", f"npm={upstream.npm}"]) as cluster:
        cluster.down().ok("cannot judge: keel down")
        tap = Tap(cluster, cluster.having("intake")[0])
        cluster.up()
        cluster.client().fetch(used).delivered("cannot judge: a fetch from upstream")
        require(may_write(cluster, token_in(cluster.dir / "admin.toml")), "cannot judge: admin cannot write")
        require(tap.tokens, "cannot judge: intake was shown no token")
        require(not writers_among(cluster, tap), "cannot judge: intake was shown a token that writes before")
        leaking = []
        for command in (("revoke", listed.purl, "--reason", "x", "--dry-run", "--json"), ("review", "--dismiss")):
            tap.tokens.clear()
            said = cluster.admin.keel(*command).ok(f"cannot judge: keel {command[0]}")
            require(command[0] != "revoke" or listed.sha256 in said.out, "cannot judge: the preview lacks the digest")
            if shown := writers_among(cluster, tap):
                leaking.append(f"keel {command[0]}: {shown}")
    figure = f"{len(leaking)} of 2 commands show intake a token that can write {leaking}"
    require(not leaking, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
