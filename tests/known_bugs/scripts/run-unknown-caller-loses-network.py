"""Holds if programs that are no installers keep the network under `keel run`, also when keel cannot
place them.

The agent refuses every host to a caller of another user, and to one whose environment it cannot
read from /proc. apt-get fetches as the user `_apt`, so today `apt-get update` fails in a
Dockerfile that has the SHELL line of docs/installers.md. A server that sets its process title,
as Puma, Sidekiq and gunicorn with setproctitle do, overwrites that environment, and gets a 403
for each request that it makes. The threat model mentions callers that "cannot be identified".
apt-get is tried only as root.
Control: both work without keel, and the same Perl program without a title works under keel.
"""

import os
import shutil

from lib.product import Cluster, Lab, StaticRegistry, require, run_check
from lib.run_kit import site

GET = "exit !(HTTP::Tiny->new->get($ARGV[0])->{content} eq 'hello')"


def apt_settings(lab: Lab) -> str:
    """With which apt-get knows only a repository on loopback, and writes only to a new folder."""
    repository, folder = StaticRegistry(lab), lab.folder("apt")
    repository.pages["/apt/./Packages"] = "text/plain", b"Package: x\nVersion: 1\nArchitecture: all\n\n"
    for name in ("lists/partial", "none"):
        (folder / name).mkdir(parents=True)
    (folder / "sources.list").write_text(f"deb [trusted=yes] {repository.url}/apt ./\n")
    places = {"Etc::parts": "none", "Etc::main": "none/apt.conf", "Etc::sourcelist": "sources.list",
              "Etc::sourceparts": "none", "State::lists": "lists", "Cache": ""}  # fmt: skip
    (folder / "apt.conf").write_text("".join(f'Dir::{key} "{folder}/{it}";\n' for key, it in places.items()))
    return str(folder / "apt.conf")


def check(lab: Lab) -> str:
    perl = "perl", "-MHTTP::Tiny", "-e"
    cases = {"a process with a title": (*perl, f"$0 = 'worker'; {GET}", site(lab))}
    if os.geteuid() == 0 and shutil.which("apt-get"):
        lab.tmp.chmod(0o755)
        cases["apt-get update"] = "apt-get", "update"
    with Cluster(lab, mirrors=1) as cluster:
        client, failed = cluster.client(), []
        client.run(*perl, GET, site(lab)).ok("cannot judge: a process without a title")
        for name, command in cases.items():
            client.plain(*command, env={"APT_CONFIG": apt_settings(lab)}).ok(f"cannot judge: {name} without keel")
            if (result := client.run(*command, env={"APT_CONFIG": apt_settings(lab)})).code:
                print(name, "exit", result.code, *result.text.splitlines()[-2:-1])
                failed.append(name)
    figure = f"{len(failed)} of {len(cases)} programs lost the network under keel {failed}"
    require(not failed, figure)
    return figure


run_check(check)
