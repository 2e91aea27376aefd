"""A restored copy at other addresses must not answer from the original's mirrors (REC-6, REC-16).

Once a mirror has been added, removed or has joined, the catalog lists the mirrors. A trial restore has other addresses
in every file, but its nodes, commands and machines go by the restored list, which names the original's mirrors.
So `keel status` of the copy shows those, and the copy takes from them the files that the backup lacks. A drill with a
backup that lacks a file then delivers it, and its `keel status` names no lost file.
Cause: `rebuild` in authority/repair.py keeps the setting `mirrors`, which overrides the configuration (`mirrors_of`).
Control: in a cluster whose mirrors never changed, the copy keeps to its own, and refuses that file as lost.
"""

import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from authority_kit import Site
from product import Client, Node, free_port, require, wait_for, wheel


def start_trial(lab, site):
    """Backs up, and restores into nodes that have other addresses in every file. Returns their folder and those nodes."""
    trial, nodes = lab.folder("trial"), []
    site.backup(trial / "backup").ok("cannot judge: the backup")
    for file in (trial / "backup").glob(
        "blobs/large/*/*"
    ):  # as if a copy of the folder had missed it
        file.unlink()
    ports = {node.url.rpartition(":")[2]: str(free_port()) for node in site.nodes}

    def moved(text):
        return re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: ports.get(port[0], port[0]), text)

    for node in site.nodes:
        config, copy = site.config(node), trial / f"{node.name}.toml"
        text = re.sub(r"(?m)^dir = .*", f'dir = "{trial / node.name}"', moved(config.read_text()))
        text = re.sub(r"(?m)^keys = .*", f'keys = "{config.parent / "keys"}"', text)
        copy.write_text(f'marker-dir = "{lab.folder()}"\n{text}')
        command = [*node.command[: node.command.index("--config") + 1], str(copy)]
        nodes.append(
            Node(
                lab,
                site.token,
                node.role,
                node.name,
                moved(node.url),
                0,
                trial / node.name,
                command,
            )
        )
    for name in "admin.toml", "client.toml":
        (trial / name).write_text(moved((site.dir / name).read_text()))
    options = (
        "--config",
        trial / f"{site.authorities[0].name}.toml",
        *(f"--without={it.name}" for it in site.mirrors),
    )
    Client(lab, trial / "admin.toml").keel("restore", trial / "backup", *options).ok(
        "cannot judge: the trial restore"
    )
    for node in nodes:
        node.start()
    for node in nodes:
        wait_for(node.healthy, 30, "cannot judge: the copy did not serve")
    return trial, nodes


def drill(lab, add):
    """Whether the copy names a mirror of the original, and the exit code of a fetch of the file that it lacks."""
    package = wheel(lab.folder(), "lib", "1.0", padding=2 << 20)
    with Site(lab, mirrors=1, arguments=["--signers", 0]) as site:
        if add:
            site.operate("admin", "add-mirror", "extra").ok("cannot judge: add-mirror")
            require(site.try_up(), "cannot judge: keel up")
        site.publish(package)
        site.client().fetch(package).delivered("cannot judge: the first fetch")
        trial, nodes = start_trial(lab, site)
        time.sleep(8)
        print(said := Client(lab, trial / "admin.toml").keel("status").text)
        code = Client(lab, trial / "client.toml").fetch(package, patience=5).code
        for node in nodes:
            node.kill()
        return any(it.url in said for it in site.mirrors), code


def check(lab):
    require(drill(lab, False) == (False, 6), "cannot judge: the control")
    names, code = drill(lab, True)
    whose = "the original's" if names else "its own"
    figure = f"the copy's status lists {whose} mirrors, and a fetch of a file that the backup lacks exits {code}"
    require(not names and code, figure)
    return figure


run(check)
