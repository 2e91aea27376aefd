"""A mirror should be able to join on a host that no other node has any more.

Promise: JOIN-1. Trigger: a fixed mirror is turned into one that joins: `keel admin remove-mirror`, and then `keel mirror
--join` on its machine. It is admitted and says that it is serving, but nobody accepts its certificate ("excluded subtree
violation"), so it is never listed. A new join token does not help.
Cause: the intermediate CA excludes the fixed nodes' hosts, and `Operator._commit` in cluster/operations.py renews it only
for a new root or an added host. `check_address` goes by the present nodes, and `allow_joining` only by the replicas' keys.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from operator2_kit import Daemon
from product import Client, require, run_check, wait_for

NODES = {
    "auth-1": ("authority", "10.8.0.1"),
    "eu-1": ("mirror", "10.8.0.2"),
    "eu-2": ("mirror", "10.8.0.3"),
}


def check(lab):
    lab.sh("sh", "-c", "ip link set lo up && ip address add 10.8.0.1/24 dev lo").ok(
        "cannot judge: no network of its own"
    )
    folder = lab.folder()
    (folder / "topology.toml").write_text("max-age = 10\n" + "".join(
        f'[[node]]\nrole = "{role}"\nname = "{name}"\nurl = "https://{host}:7443"\nregion = "eu"\n'
        f'workers = 1\ndir = "{lab.folder()}"\n' for name, (role, host) in NODES.items()
    ))  # fmt: skip
    prod = folder / "prod"
    operator, where = (
        Client(lab, prod / "admin.toml"),
        ("--dir", prod, "--offline", folder / "vault"),
    )
    operator.keel("deploy", folder / "topology.toml", *where).ok("cannot judge: keel deploy")
    nodes = {
        name: Daemon(operator, role, "--config", prod / "nodes" / name / "node.toml")
        for name, (role, _) in NODES.items()
    }
    wait_for(
        lambda: operator.keel("status", "--strict").code == 0,
        40,
        "cannot judge: the cluster did not start",
        every=0.5,
    )

    def joins(host):
        file = lab.folder() / "eu.join"
        operator.keel("admin", "join-token", "--region", "eu", "--out", file, *where).ok(
            "cannot judge: join-token"
        )
        Daemon(
            operator,
            "mirror",
            "--join",
            file,
            "--data",
            lab.folder(),
            "--listen",
            f"{host}:7443",
            "--workers",
            1,
        )
        for _ in range(25):
            time.sleep(1)
            if host in str((health := operator.keel("status", "--json").json)["nodes"]):
                return True
        print(health["warnings"])
        return False

    require(joins("10.8.0.7"), "cannot judge: a mirror on a new host does not join")
    operator.keel("admin", "remove-mirror", "eu-2", *where).ok("cannot judge: remove-mirror")
    nodes["eu-2"].stop()
    joined = joins(NODES["eu-2"][1])
    for name in ("auth-1", "eu-1"):
        nodes[name].stop()
    require(
        joined,
        "a mirror on the host of a removed one is admitted, and never listed: nobody accepts its certificate",
    )
    return "it is listed"


if "OWN_NETWORK" not in os.environ:
    user = [] if os.getuid() == 0 else ["--map-root-user"]
    os.execvpe(
        "unshare",
        ["unshare", "--net", *user, sys.executable, __file__],
        os.environ | {"OWN_NETWORK": "1"},
    )
run_check(check)
