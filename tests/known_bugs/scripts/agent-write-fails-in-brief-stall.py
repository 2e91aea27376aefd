"""A write through the agent should wait for an authority that stalls for a few seconds (FLT-1, MORE-10, MORE-3).

Trigger: the leader and one follower of three freeze for 5 s. An upload to the agent gets 500, "cannot find the authority",
after 2 s, though its timeout is 30 s. A gateway runs the same code.
Cause: with a client.toml, which names no replica, each write calls `find_replicas` (client/replicas.py). That asks each
replica once, directly, with a patience of 2 s, and needs a majority.
Controls: the upload works with no fault, and `keel publish` waits through the same stall.
"""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from authority_kit import Site, token_in
from product import require, run_check, wheel


def check(lab):
    with Site(lab, authorities=3, mirrors=1, max_age=90, arguments=["--signers", 0]) as site:
        (machine := site.client()).run("true").ok("cannot judge: no agent")

        def upload(version):
            (file := lab.folder() / "tool.bin").write_text(f"tool {version}")
            login = f"Authorization: Bearer {token_in(site.dir / 'admin.toml')}"
            return machine.plain(
                "curl",
                "-sS",
                "--noproxy",
                "*",
                "--fail-with-body",
                "-H",
                login,
                "-T",
                file,
                f"{machine.agent_url}/generic/tool/{version}/tool.bin",
            )

        def stalled(write):
            leader = site.leader()
            nodes = leader, next(it for it in site.authorities if it is not leader)
            for node in nodes:
                node.pause()
            (timer := threading.Timer(5, lambda: [it.resume() for it in nodes])).start()
            result = write()
            timer.join()
            return result

        upload(1).ok("cannot judge: an upload with no fault")
        stalled(lambda: site.try_publish(wheel(lab.folder(), "lib", "1.0"))).ok(
            "cannot judge: keel publish in the stall"
        )
        result = stalled(lambda: upload(2))
    require(
        result.code == 0,
        f"in a stall of 5 s, an upload fails after {result.seconds:.1f} s: {result.out[:170]}",
    )
    return "the upload waited"


run_check(check, setup=not Path(".venv/bin/keel").exists())
