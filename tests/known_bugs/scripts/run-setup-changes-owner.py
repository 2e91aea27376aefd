"""Holds if `keel setup` leaves a start-up file's owner, mode and hard links as they were.

It writes a new file and renames that. So today the umask takes bits from the mode, a hard link
into a repository of dotfiles is cut, and a file that root sets up for another user, as in a
Dockerfile, becomes root's. `--undo` brings none of it back. The owner is tried only as root.
Control: the lines are added.
"""

import os

from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    (file := lab.folder() / "profile").write_text("alias ll='ls -l'\n")
    file.chmod(0o644)
    os.link(file, lab.folder("dotfiles") / "profile")
    if os.geteuid() == 0:
        os.chown(file, 65534, 65534)
    before = file.stat()
    with Cluster(lab, mirrors=1) as cluster:
        script = 'umask 077; exec "$0" setup --yes --file "$1"'
        cluster.client().plain("sh", "-c", script, lab.keel, file).ok("cannot judge: keel setup")
    require("keel" in file.read_text(), "cannot judge: no lines were added")
    fields = {"owner": "st_uid", "mode": "st_mode", "hard link": "st_nlink"}
    changed = [name for name, it in fields.items() if getattr(file.stat(), it) != getattr(before, it)]
    figure = f"keel setup changed {len(changed)} properties of the file {changed}"
    require(not changed, figure)
    return figure


run_check(check)
