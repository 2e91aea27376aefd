"""A new `keel setup` shell should preload only a file that exists, where no other user can put one (SETUP-2, P3, P5).

keel's path has a space, and a cleaner has emptied /tmp while the agent runs. Every new shell still gets
LD_PRELOAD=/tmp/keel-XXXX/_trigger...so, a name that is now free for any user of the machine, although TMPDIR is a private folder.
This script puts nothing there. Each program prints a loader's error, pip by its path is refused, and npm below `env -i` installs a
revoked package.
Cause: `without_spaces` (machine/installer.py) makes the link in /tmp, and `_library` (run/trigger.py) keeps its path for the agent's life.
Control: before the cleaning the library exists, pip installs and npm is refused.
/tmp is a private one, in a mount namespace of this script's own.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import REASON, Cluster, StaticRegistry, require, run_check, tarball, wheel
from web2_kit import copy_of_keel


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(
            wheel(lab.folder(), "good", "1.0"), bad := tarball(lab.folder(), "bad", "1.0.0")
        )
        cluster.revoke(bad)
        (machine := cluster.client()).may_have_agent = True
        machine.default_registry(StaticRegistry(lab, [bad]))
        keel = copy_of_keel(lab, lab.folder() / "my tools")
        machine.plain(*keel, "setup", "--yes").ok("cannot judge: keel setup")
        time.sleep(cluster.max_age)

        def npm():
            ((project := lab.folder("project")) / "package.json").write_text("{}")
            command = '. "$HOME/.profile"; env -i HOME="$HOME" PATH="$0" npm install bad@1.0.0'
            result = machine.plain("sh", "-c", command, machine.env["PATH"], cwd=project)
            return (
                "installs"
                if bad.installed_in(project)
                else "is refused"
                if REASON in result.text
                else "fails on"
            )

        def new_shell():
            """The preloaded files that are missing, and pip's exit code."""
            pip = f"{lab.checkout}/.venv/bin/pip install -q -i {machine.agent_url}/pypi/simple/ --target {lab.folder()} good"
            result = machine.plain("sh", "-c", f'. "$HOME/.profile"; echo "$LD_PRELOAD"; {pip}')
            print(f"exit {result.code}: {result.text[:900]}")
            return [
                it
                for it in result.out.partition("\n")[0].split(":")
                if it and not os.path.exists(it)
            ], result.code

        require(
            new_shell() == ([], 0) and npm() == "is refused",
            "cannot judge: the shell before the cleaning",
        )
        for link in list(Path("/tmp").glob("keel-*/_trigger*")):
            link.unlink()
            link.parent.rmdir()
        (missing, code), outcome = new_shell(), npm()
    effects = f"pip exits {code}, and npm {outcome} the revoked package"
    require(
        not missing,
        f"a new shell preloads {missing}, which has gone and which any user may make; {effects}",
    )
    require(code == 0 and outcome != "installs", f"in a new shell {effects}")
    return "the new shell works"


if "OUTER_MOUNTS" not in os.environ:
    user = [] if os.getuid() == 0 else ["--map-root-user"]
    os.execvpe(
        "unshare",
        ["unshare", "--mount", *user, sys.executable, __file__],
        os.environ | {"OUTER_MOUNTS": os.readlink("/proc/self/ns/mnt")},
    )
if os.readlink("/proc/self/ns/mnt") == os.environ["OUTER_MOUNTS"]:
    sys.exit("cannot judge: no mount namespace")
needed = (it for it in (Path.cwd(), Path(__file__).resolve()) if it.is_relative_to("/tmp"))
kept = {top: os.open(top, os.O_RDONLY) for top in {Path(*it.parts[:3]) for it in needed}}
if subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=1777", "none", "/tmp"]).returncode:
    sys.exit("cannot judge: no private /tmp")
for top, fd in kept.items():
    top.mkdir()
    subprocess.run(
        ["mount", "--no-canonicalize", "--rbind", f"/proc/self/fd/{fd}", top],
        pass_fds=[fd],
        check=True,
    )
run_check(check, setup=not Path(".venv/bin/keel").exists())
