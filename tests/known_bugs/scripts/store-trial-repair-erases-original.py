"""A copy at other addresses must not get the original's stores without `--take-over-stores`, by any command (STO-6, P2).

A test machine has a replica's node.toml with other addresses, and the stores left in. `keel restore` refuses that.
`keel repair --backup`, to which `keel restore` also refers whoever has data left from an earlier trial, fills the same
replica without asking, although the original is running and answers. A revocation is then tried out in the copy.
Today that deletes the only two copies of a file that the original allows.
Cause: `backup.repair_with` does not call `_require_own_stores`.
Control: `keel restore` is refused, and a file that the copy has left alone is still delivered.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site
from product import Client, Node, free_port, require, wait_for, wheel
from store_kit import Store, all_clear, empty, on_disk, stores_file


def minds_the_stores(result):
    return bool(result.code and re.search(r"\bstores?\b|bucket", result.text))


def check(lab):
    stores = Store(lab, "eu", "region-0"), Store(lab, "us", "region-1")
    tried, other = (wheel(lab.folder(), name, "1.0", padding=20_000) for name in ("tried", "other"))
    with Site(
        lab, mirrors=1, arguments=["--stores", stores_file(lab, *stores), "--signers", 0]
    ) as site:
        replica, mirror, trial = site.authorities[0], site.mirrors[0], lab.folder("trial")
        site.publish(tried, other)
        wait_for(
            lambda: all_clear(site) and not on_disk(replica, tried),
            30,
            "cannot judge: the move to the stores",
        )
        site.backup(trial / "backup").ok("cannot judge: the backup")
        ports, config = (
            {node.url.rpartition(":")[2]: str(free_port()) for node in site.nodes},
            site.config(replica),
        )

        def moved(text):
            return re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: ports.get(port[0], port[0]), text)

        text = re.sub(r"(?m)^dir = .*", f'dir = "{trial / "data"}"', moved(config.read_text()))
        (trial / "node.toml").write_text(
            re.sub(r"(?m)^keys = .*", f'keys = "{config.parent / "keys"}"', text)
        )
        (trial / "admin.toml").write_text(moved((site.dir / "admin.toml").read_text()))
        operator, options = (
            Client(lab, trial / "admin.toml"),
            ("--config", trial / "node.toml", "--without", mirror.name),
        )
        require(
            minds_the_stores(operator.keel("restore", trial / "backup", *options)),
            "cannot judge: keel restore is not refused",
        )
        print((repaired := operator.keel("repair", "--backup", trial / "backup", *options)).text)
        if repaired.code:
            return "keel repair --backup is refused too"
        command = [
            *replica.command[: replica.command.index("--config") + 1],
            str(trial / "node.toml"),
        ]
        copy = Node(
            lab,
            site.token,
            "authority",
            replica.name,
            moved(replica.url),
            0,
            trial / "data",
            command,
        )
        site.nodes.append(copy)  # so that its marker is erased at the end
        copy.start()
        if within(30, copy.healthy):
            operator.keel("revoke", tried.purl, "--reason", "a-drill", "--yes")
            within(15, lambda: not any(it.has(tried) for it in stores))
        empty(mirror)  # its cache would hide the loss for a while
        mirror.start()
        mirror.wait_healthy()
        site.client().fetch(other).delivered("cannot judge: the other file")
        fetched, left = site.client().fetch(tried, patience=10), sum(it.has(tried) for it in stores)
    figure = f"after a revocation in the copy, {left} of 2 stores have the file, and the original's fetch of it exits {fetched.code}"
    require(fetched.right and left == 2, figure)
    return figure


run(check)
