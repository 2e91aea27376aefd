"""A machine that has checked a trial restore must still install from the real cluster (P5).

A backup is restored at other addresses, beside the running cluster. The operator fetches one file from the copy, with
the copy's client.toml, and switches the copy off. From then on that machine refuses every install from the real
cluster, saying that this "has lost saved writes and needs `keel repair`", while `keel status --strict` finds nothing.
Cause: KEEL_HOME keeps one trusted state for each cluster id. The copy has the same id and keys, and its versions jump
above all that the original will reach. The manual's advice on trials is only about stores.
Control: a machine that has not used the copy goes on installing.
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


def check(lab):
    package = wheel(lab.folder(), "lib", "1.0")
    with Site(lab, mirrors=1, arguments=["--signers", 0]) as site:
        site.publish(package)
        laptop, other = site.client(), site.client()
        for machine in laptop, other:
            machine.fetch(package).delivered("cannot judge: the first fetch")
        trial, nodes = start_trial(lab, site)
        laptop.fetch(
            package, env={"KEEL_CONFIG": str(trial / "client.toml")}
        )  # a refusal would be a fix too
        for node in nodes:
            node.kill()
        time.sleep(2 * site.max_age)
        other.fetch(package).delivered("cannot judge: the control")
        site.admin.keel("status", "--strict").ok("cannot judge: the original's status")
        print((fetched := laptop.fetch(package, patience=10)).result.text[:400])
    figure = f"after a fetch from a trial restore, that machine's fetch from the healthy original exits {fetched.code}"
    require(fetched.right, figure)
    return figure


run(check)
