"""Holds if a write that is sent again undoes no later decision, however many writes came in between
(CMD-1, STOP-9).

`keel publish --tag latest` of 1.0.0 is saved, but its answer is lost, and the command cannot
reach the authority for a while. Someone publishes 2.0.0 as `latest`. Other tags are set
meanwhile, as intake's writes come all day. The command then sends its write again. Today the ids
of saved writes share 4,096 lists of 16, so its id has been pushed out, and `latest` goes back to
1.0.0 with exit 0. The 16 other writes here have ids that begin like the first; with random ones
it takes about 65,000. Failing with "fate unknown" is right too. Control: with no other writes,
`latest` stays at 2.0.0.
"""

import subprocess
import threading
from pathlib import Path

from lib.access_kit import in_product
from lib.product import Answer, Cluster, Lab, Proxy, require, run_check, tarball, wait_for

OTHERS = """
import asyncio, os, sys, msgspec, tomllib
from keelmirror.verify.leaves import FORMAT
from keelmirror.wire import writes
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import decode, encode
first = decode(open(sys.argv[1], "rb").read(), writes.Write).ticket.write
async def main(url, token):
    caller = Caller(token, "")
    for n in range(16):
        lead = await caller.call(url, writes.LEADER, None, writes.Lead, patience=10)
        term, clock = msgspec.structs.astuple(lead)[:2]
        ticket = writes.Ticket(first[:2] + os.urandom(14), 1, term, clock + 30)
        write = writes.Write([writes.Tag("npm", "bystander", f"t{n}", "1.0.0")], format=FORMAT, ticket=ticket)
        await caller.read(url, writes.WRITE, encode(write), patience=10)
    await caller.close()
asyncio.run(main(sys.argv[2], tomllib.load(open(sys.argv[3], "rb"))["token"]))
"""


class LosesAnswer(Proxy):
    """Loses the answer to the first write that is no preview, and then passes nothing on until it is mended."""

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.lost, self.mended = b"", threading.Event()

    def answer(self, request):
        if self.lost and not self.mended.is_set():
            return Answer(502, [("Content-Length", "0")], [])
        answer = super().answer(request)
        if not self.lost and request.target.startswith("/v1/write") and b"preview\xc2" in request.body:
            list(answer.chunks)
            self.lost = request.body
            return Answer(502, [("Content-Length", "0")], [])
        return answer


def latest_after(lab: Lab, cluster: Cluster, name: str, others: bool) -> str:
    older, newer = (tarball(lab.folder(), name, version) for version in ("1.0.0", "2.0.0"))
    replica, admin = cluster.authorities[0], cluster.admin
    link = LosesAnswer(lab, replica)
    (config := lab.folder() / "admin.toml").write_text((cluster.dir / "admin.toml").read_text().replace(replica.url, link.url))
    command = subprocess.Popen([lab.keel, "publish", older.path, "--tag", "latest", "--timeout", "60"], cwd=admin.home,
                               env=admin.env | {"KEEL_CONFIG": str(config)}, stdin=subprocess.DEVNULL)  # fmt: skip
    wait_for(lambda: link.lost, 30, "cannot judge: no write was seen")
    admin.keel("publish", newer.path, "--tag", "latest").ok("cannot judge: the later publish")
    if others:
        (seen := lab.folder() / "write").write_bytes(link.lost)
        in_product(lab, OTHERS, seen, replica.url, cluster.dir / "admin.toml").ok("cannot judge: the other writes")
    link.mended.set()
    print("the first command exits", command.wait(70))
    return cluster.client().run("npm", "view", name, "dist-tags.latest").ok("cannot judge: npm view").out.strip()


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1, max_age=30, arguments=["--signers", 0]) as cluster:
        cluster.publish(tarball(lab.folder(), "bystander", "1.0.0"))
        require(latest_after(lab, cluster, "quiet", others=False) == "2.0.0", "cannot judge: it goes back with no other writes")
        latest = latest_after(lab, cluster, "busy", others=True)
    figure = f"2.0.0 was made `latest` last, and after an earlier write was sent again it is {latest}"
    require(latest == "2.0.0", figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
