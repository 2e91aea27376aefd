"""Holds if `keel admin replace-replica` does not count a replica that it has just shut out as a
whole one.

docs/operations.md: "Installs go on throughout", and "the other replicas that have all their data
must make a majority", which the command checks. In a `keel deploy` cluster of three, one replica
is replaced. Before its old machine is stopped, as the next step is, the command is run for a
second replica.

Today the check asks the first one's old machine, whose key and token are void, and takes its
word that it is serving with all its data. So the second replacement is saved too. One valid key
of three is left: nothing is signed or can be revoked, every install is refused, and it stays so
until BOTH new machines have been set up.
Control: once the old machine is stopped, the second replacement is refused and installs go on.
"""

import shutil
import time

from lib.authority_kit import token_in
from lib.product import Client, Lab, Node, free_port, require, run_check, wait_for, wheel

MAX_AGE = 10
NAMES = {"auth-1": "authority", "auth-2": "authority", "auth-3": "authority", "eu-1": "mirror"}


def after_two_replacements(lab: Lab, stop_first: bool) -> tuple[int, int]:
    """The exit codes of the second replacement, and of a fresh machine's fetch."""
    folder, urls = lab.folder(), {name: f"http://127.0.0.1:{free_port()}" for name in NAMES}
    prod, where = folder / "prod", ["--dir", folder / "prod", "--offline", folder / "vault"]
    tables = (f'[[node]]\nrole = "{role}"\nname = "{name}"\nurl = "{urls[name]}"\nworkers = 1\n'
              f'dir = "{lab.folder(name)}"\n' for name, role in NAMES.items())  # fmt: skip
    (folder / "topology.toml").write_text(f"max-age = {MAX_AGE}\n" + "".join(tables))
    admin, nodes = Client(lab, prod / "admin.toml"), {}
    admin.keel("deploy", folder / "topology.toml", *where).ok("cannot judge: keel deploy")
    for name, role in NAMES.items():
        config = shutil.copytree(prod / "nodes" / name, lab.folder("machine") / name) / "node.toml"
        config.write_text(f'marker-dir = "{lab.folder("markers")}"\n' + config.read_text())
        command = [str(lab.keel), role, "--config", str(config)]
        nodes[name] = Node(lab, token_in(prod / "client.toml"), role, name, urls[name], 0, folder, command)
        nodes[name].start()
    try:
        wait_for(lambda: admin.keel("status", "--strict").code == 0, 60, "cannot judge: no clean status")
        admin.keel("publish", (package := wheel(folder, "valid", "1.0")).path).ok("cannot judge: a publish")
        leader = admin.keel("status", "--json").json["leader"]
        first, second = (name for name in NAMES if name.startswith("auth") and name != leader)
        admin.keel("admin", "replace-replica", first, *where).ok("cannot judge: the first replacement")
        if stop_first:
            nodes[first].kill()
        time.sleep(3)
        again = admin.keel("admin", "replace-replica", second, *where)
        print(f"$ keel admin replace-replica {second} (exit {again.code})\n{again.text}")
        time.sleep(MAX_AGE + 2)
        print(*admin.keel("status", "--json").json["warnings"], sep="\n")
        return again.code, Client(lab, prod / "client.toml").fetch(package, patience=5).code
    finally:
        for node in nodes.values():
            if node.processes():
                node.kill()


def check(lab: Lab) -> str:
    require(after_two_replacements(lab, stop_first=True) == (1, 0), "cannot judge: so too with the old machine stopped")
    replaced, fetch = after_two_replacements(lab, stop_first=False)
    figure = f"the second replacement exits {replaced}, and a valid file's fetch then exits {fetch}"
    require(fetch == 0, figure)
    return figure


run_check(check)
