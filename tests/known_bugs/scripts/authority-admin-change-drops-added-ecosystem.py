"""Holds if an ecosystem that was added to a `keel deploy` cluster is still there after any other
change.

Such a cluster has no command that adds an upstream. docs/intake.md has the settings in the
intake node's node.toml, and docs/commands.md has `upstreams` in client.toml and admin.toml. So
the operator adds npm to these three files of the folder. docs/operations.md says that a change
"keeps your own settings in them".

Today any change, here `renew-root`, silently sets `upstreams` back to those of the first
topology, though intake keeps its new one. With the new client.toml, which the manual says to
give out, an npm package that upstream has is called unlisted (exit 5). And `keel revoke` with
admin.toml no longer stops a version that nobody has fetched yet, so it installs on the machines
that have the earlier file.
Control: before the renewal, both work.
"""

import re
from pathlib import Path

from lib.authority_kit import token_in
from lib.intake_kit import Upstream
from lib.product import REVOKED, Client, Lab, Node, free_port, require, run_check, tarball, wait_for

NAMES = {"auth-1": "authority", "eu-1": "mirror", "intake-1": "intake"}


def edit(path: Path, pattern: str, replacement: str) -> None:
    text, times = re.subn(pattern, replacement, path.read_text(), count=1, flags=re.M)
    require(times, f"cannot judge: {path.name} has another form")
    path.write_text(text)


def check(lab: Lab) -> str:
    folder, urls = lab.folder(), {name: f"http://127.0.0.1:{free_port()}" for name in NAMES}
    packages = [tarball(folder, name, "1.0.0") for name in ("valid-1", "bad-1", "valid-2", "bad-2")]
    upstream, prod = Upstream(lab, *packages), folder / "prod"
    where = ["--dir", prod, "--offline", folder / "vault"]
    tables = (f'[[node]]\nrole = "{role}"\nname = "{name}"\nurl = "{urls[name]}"\nworkers = 1\n'
              f'dir = "{lab.folder(name)}"\n' for name, role in NAMES.items())  # fmt: skip
    intake = f'[intake]\nupstreams = {{pypi = "{upstream.url}/simple"}}\n'
    (folder / "topology.toml").write_text(f"max-age = 10\n{intake}{''.join(tables)}")
    admin, nodes = Client(lab, prod / "admin.toml"), []
    admin.keel("deploy", folder / "topology.toml", *where).ok("cannot judge: keel deploy")

    edit(prod / "nodes/intake-1/node.toml", r"^pypi = ", f'npm = "{upstream.url}"\npypi = ')
    for name in ("client.toml", "admin.toml"):
        edit(prod / name, r"^upstreams = \[", 'upstreams = [\n    "npm",')
    (given_out := folder / "given-out.toml").write_text((prod / "client.toml").read_text())
    for name, role in NAMES.items():
        config = prod / "nodes" / name / "node.toml"
        config.write_text(f'marker-dir = "{lab.folder("markers")}"\n' + config.read_text())
        command = [str(lab.keel), role, "--config", str(config)]
        nodes.append(Node(lab, token_in(given_out), role, name, urls[name], 0, folder, command))
        nodes[-1].start()

    def outcomes(valid, bad) -> tuple[int, int, int]:
        fetch = Client(lab, prod / "client.toml").fetch(valid, patience=10)
        revoke = admin.keel("revoke", bad.purl, "--reason", "malware", "--yes")
        print(fetch.result.json.get("message", "fetched"), revoke.text, sep="\n")
        return fetch.code, revoke.code, Client(lab, given_out).fetch(bad, patience=10).code

    try:
        wait_for(lambda: admin.keel("status", "--strict").code == 0, 60, "cannot judge: no clean status")
        require(outcomes(*packages[:2]) == (0, 0, REVOKED), "cannot judge: the added ecosystem never worked")
        admin.keel("admin", "renew-root", *where).ok("cannot judge: renew-root")
        fetch, revoke, bad = after = outcomes(*packages[2:])
    finally:
        for node in nodes:
            node.kill()
    figure = f"after renew-root, a valid package's fetch exits {fetch}, a revocation {revoke}, and its target's fetch {bad}"
    require(after == (0, 0, REVOKED), figure)
    return figure


run_check(check)
