"""Holds if a revocation that one `Writer` sends does not fail for a fault in another that it sends
then.

CHANGELOG.md has a `Writer` send revocations together, and each "stays a write with its own
outcome" (client/bursts.py). Twenty are sent at once. One has a reason that is too long, as
pasted from an advisory.

Today the leader refuses the whole request, so the other callers get that one's error and nothing
is saved.
Control: a target that is not listed fails alone.
"""

import json

from lib.authority_kit import Site
from lib.product import Lab, require, run_check

BURST = """
import asyncio, json, os, sys
from keelmirror.client.writer import Writer
from keelmirror.config import load_client_config
from keelmirror.wire.writes import Stop

async def main(target, reason):
    async with Writer(load_client_config(to="write")) as writer:
        async def revoke(target, reason):
            return await writer.write([Stop("revoke", target, reason)])
        sound = [revoke(f"sha256:{os.urandom(32).hex()}", "malware") for _ in range(19)]
        odd, *others = await asyncio.gather(revoke(target, reason), *sound, return_exceptions=True)
    print(json.dumps({"failed": [str(it) for it in others if isinstance(it, Exception)]}))

asyncio.run(main(*sys.argv[1:]))
"""


def check(lab: Lab) -> str:
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:

        def failures(target: str, reason: str) -> list[str]:
            sent = site.admin.plain(lab.keel.with_name("python"), "-Bc", BURST, target, reason)
            return json.loads(sent.ok("cannot judge: the burst").out)["failed"]

        require(not failures("pkg:pypi/absent@1.0", "malware"), "cannot judge: an unlisted target fails others")
        failed = failures("sha256:" + "ab" * 32, "x" * 1001)
    figure = f"{len(failed)} of 19 sound revocations fail with another's error {failed[:1]}"
    require(not failed, figure)
    return figure


run_check(check)
