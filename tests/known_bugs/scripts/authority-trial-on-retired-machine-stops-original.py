"""A trial restore whose files have none of the original's addresses must not stop the original (P5).

A replica was once replaced by one at a new address. The retired machine is later one of three for a trial restore.
The copy waits for that replica, so the operator vouches for the other two. When the drill ends, the copy's replicas are
switched off before its mirror. Today the original then raises the alarm and signs nothing until `keel repair`.
Cause: the restored catalog's setting `moves` leads from the retired address to the original's present replica
(`Membership.follow`). The copy's mirror turns to that one and shows it a beat, which has the same keys.
Control: with an address that the cluster never had, the original goes on.
"""

import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run, within
from authority_kit import Site
from product import Client, Node, free_port, require, wait_for, wheel


def port_of(node):
    return node.url.rpartition(":")[2]


def fetch_after_drill(lab, reuse):
    with Site(lab, authorities=3, mirrors=1, arguments=["--signers", 0]) as site:
        site.publish(package := wheel(lab.folder(), "lib", "1.0"))
        retired, trial, nodes = site.authorities[2], lab.folder("trial"), []
        new = f"http://127.0.0.1:{free_port()}"
        wait_for(
            lambda: not site.operate("admin", "replace-replica", retired.name, "--url", new).code,
            30,
            "cannot judge: no replacement",
        )
        require(site.try_up(), "cannot judge: keel up")
        site.backup(trial / "backup").ok("cannot judge: the backup")
        ports = {
            port_of(it): port_of(retired) if reuse and it.name == retired.name else str(free_port())
            for it in site.nodes
        }

        def moved(text):
            return re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: ports.get(port[0], port[0]), text)

        for node in site.nodes:
            config, copy = site.config(node), trial / f"{node.name}.toml"
            text = re.sub(
                r"(?m)^dir = .*", f'dir = "{trial / node.name}"', moved(config.read_text())
            )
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
        *replicas, mirror = nodes
        (trial / "admin.toml").write_text(moved((site.dir / "admin.toml").read_text()))
        operator, without = (
            Client(lab, trial / "admin.toml"),
            [f"--without={it.name}" for it in nodes[1:]],
        )
        restored = operator.keel(
            "restore", trial / "backup", "--config", trial / f"{nodes[0].name}.toml", *without
        )
        if not (reuse and restored.code):  # to refuse that address would be a fix too
            restored.ok("cannot judge: the trial restore")
            for node in nodes:
                node.start()
            if not within(12, mirror.healthy):
                operator.keel("vouch", *(it.name for it in replicas[:2])).ok(
                    "cannot judge: keel vouch"
                )
            wait_for(mirror.healthy, 60, "cannot judge: the copy did not serve")
            for node in replicas:
                node.kill()
            time.sleep(5)
            mirror.kill()
        code = site.settled_fetch(package)
        print(site.admin.keel("status").text)
        return code


def check(lab):
    require(fetch_after_drill(lab, False) == 0, "cannot judge: the control")
    figure = f"after a trial restore on a retired replica's machine, a fetch from the original exits {(code := fetch_after_drill(lab, True))}"
    require(code == 0, figure)
    return figure


run(check)
