"""A joined mirror that was down during a restore must be merged when it returns, as a fixed one is (REC-11, REC-7, P3).

A file is stopped after the last backup, and only a mirror that has joined with a join token still knows. It is down
during the restore, is named with `--without`, and starts again on its own disk more than `max-age` later.
With a revocation, it is never merged: the file installs from the other mirrors for good, and the joined one never
serves. With a hold, it throws its catalog away and serves the file. `keel status --strict` has no warning of either.
Cause: the leader has dropped it by then. It joins again as "starting", and is listed only once it serves, which takes
the new catalog. `Merger.serve_offer` looks only among listed mirrors, and answers "refused".
Control: a fixed mirror in its place is merged, and the file is refused.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run, within
from authority_kit import empty
from product import REASON, Node, free_port, require, wait_for, wheel


def join(site):
    folder, address = site.lab.folder(), f"127.0.0.1:{free_port()}"
    making = (
        "admin",
        "join-token",
        "--region",
        "region-0",
        "--hosts",
        "127.0.0.0/8",
        "--out",
        folder / "join",
    )
    site.operate(*making).ok("cannot judge: keel admin join-token")
    command = (
        site.lab.keel,
        "mirror",
        "--join",
        folder / "join",
        "--data",
        folder / "data",
        "--listen",
        address,
        "--workers",
        1,
    )
    node = Node(
        site.lab,
        site.token,
        "mirror",
        "",
        f"http://{address}",
        0,
        folder / "data",
        [*map(str, command)],
    )
    node.start()
    wait_for(node.healthy, 30, "cannot judge: the mirror did not join")
    node.name = site.status_of(node)["name"]
    wait_for(
        lambda: node.name in site.admin.keel("status").text,
        30,
        "cannot judge: the mirror was not listed",
    )
    return node


def after_its_return(lab, joined, *stop):
    """The exit code of a fetch of the stopped file."""
    bad = wheel(lab.folder(), "bad", "1.0")
    with Parted(lab) as site:
        site.publish(bad)
        witness = join(site) if joined else site.late
        site.back_up()
        site.admin.keel(*stop, bad.purl, "--reason", REASON).ok("cannot judge: the stop")
        site.settle(witness)
        lost = [node for node in site.nodes if node is not witness]
        for node in *lost, witness:
            node.kill()
        for node in lost:
            empty(node)
        site.restore(site.saved, *site.mirrors, witness).ok("cannot judge: the restore")
        for node in lost:
            node.start()
        wait_for(site.near.healthy, 60, "cannot judge: the restored cluster did not serve")
        site.operate("admin", "resend").ok("cannot judge: keel admin resend")
        time.sleep(site.max_age + 3)
        witness.start()
        within(20, lambda: site.client(site.near).fetch(bad).code == 3, every=1)
        code, status = site.client(site.near).fetch(bad).code, site.admin.keel("status", "--strict")
        print(
            f"joined: {joined}, {stop[0]}: a fetch exits {code}, and keel status --strict {status.code}"
        )
        witness.kill()
        return code


def check(lab):
    require(
        after_its_return(lab, False, "revoke", "--yes") == 3,
        "cannot judge: a fixed mirror is not merged either",
    )
    revoked, held = (
        after_its_return(lab, True, "revoke", "--yes"),
        after_its_return(lab, True, "hold"),
    )
    figure = f"20 s after the joined mirror's return, a fetch of its revoked file exits {revoked}, and of its held one {held}"
    require(revoked == held == 3, figure)
    return figure


run(check)
