"""Holds if `keel admin resume` finishes the rest of an interrupted change in a `keel up` folder.

docs/operations.md: it "finishes an interrupted change", and in such a folder the commands "start
and stop the nodes themselves". Each command is ended by Ctrl-C just after the authority has
saved its write.

Today `resume` only sends that write again, and says "The change is saved."
- `token issue`: the token is in force, its file is never written, and its name is taken.
- `replace-replica`: the old process runs on with a void token, and no new replica is started.
- `remove-mirror`: the mirror runs on, and `keel down` no longer stops it.
Control: each command, left alone, does all of this. Telling the operator to repeat it would be
right too.
"""

import signal
import subprocess
import time

from lib.authority_kit import Site
from lib.product import Lab, paused, require, run_check, wait_for, wheel


def unfinished(lab: Lab, interrupt: bool) -> list[str]:
    folder, left = lab.folder(), []
    with Site(lab, authorities=3, mirrors=2, arguments=["--signers", "0"]) as site:
        site.publish(wheel(folder, "any", "1.0"))

        def claims_done(*words: object) -> bool:
            if not interrupt:
                return bool(site.operate(*words).ok("cannot judge: the change"))
            leader = site.leader()
            before = site.status_of(leader)["version"]
            with paused(site.mirrors[0]):  # for which the command then waits a moment
                command = subprocess.Popen([lab.keel, *map(str, words), "--dir", site.dir], env=site.admin.env)
                wait_for(lambda: site.status_of(leader)["version"] > before, 30, "cannot judge: no write", 0.02)
                command.send_signal(signal.SIGINT)
                require(command.wait() != 0, "cannot judge: it had ended already")
            resumed = site.operate("admin", "resume")
            print(*words[:3], f"-> resume exits {resumed.code}: {resumed.text.strip()}")
            return resumed.code == 0 and "again" not in resumed.text

        if claims_done("token", "issue", "ci", "--out", folder / "ci.toml") and not (folder / "ci.toml").exists():
            left.append("token issue")
        replaced = next(node for node in site.authorities if node is not site.leader())
        time.sleep(2)  # until the replicas have counted their files
        if claims_done("admin", "replace-replica", replaced.name) and replaced.processes():
            left.append("replace-replica")
        if claims_done("admin", "remove-mirror", site.mirrors[1].name):
            site.down().ok("cannot judge: keel down")
            left += ["remove-mirror"] * bool(site.mirrors[1].processes())
    return left


def check(lab: Lab) -> str:
    require(not (left := unfinished(lab, interrupt=False)), f"cannot judge: even left alone, {left}")
    left = unfinished(lab, interrupt=True)
    figure = f"{len(left)} of 3 interrupted changes are half done after `keel admin resume` called them saved {left}"
    require(not left, figure)
    return figure


run_check(check)
