"""Settings that a user writes into Gradle's home should outlast a revocation of some package (RUN-2, MORE-3).

The trigger: in a `keel setup` shell, a user or a set-up script saves a token the usual way, in `$GRADLE_USER_HOME/gradle.properties`, where
there was no such file yet. Then an npm package that this machine has installed is revoked. The file is gone from the disk.
0.4.0 keeps it.
The cause: `machine/maven/installers/gradle.py` points that variable into the private caches, and never moves what is written there to
the user's own home, as `_keeps_written_settings` does for Cargo. `agent/caches.py`, `_renew_ungated`, discards that folder at a stop.
Control: without the revocation, a later shell still has the file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import time

from gate2_kit import bench, loud_tarball
from product import require, run_check
from run_kit import js_project

FILE, SECRET = (
    '"${GRADLE_USER_HOME:-$HOME/.gradle}/gradle.properties"',
    "signingPassword=only-copy-4711",
)


def check(lab):
    victim = loud_tarball(lab)
    with bench(lab, victim) as here:
        machine, project = here.machine(), js_project(lab, victim)
        (machine.home / ".gradle").mkdir()

        def shell(text):
            return machine.plain(
                "sh", "-ec", f'eval "$({lab.keel} setup --env || echo false)"; {text}', cwd=project
            )

        shell(f"npm install; echo {SECRET} >> {FILE}").ok("cannot judge: the first shell")
        time.sleep(here.cluster.max_age)
        require(
            SECRET in shell(f"cat {FILE}").out,
            "cannot judge: a later shell lacks the file even without a revocation",
        )
        here.revoke(victim)
        is_seen = SECRET in shell(f"cat {FILE}").out
        copies = lab.sh("grep", "-rlsF", SECRET, machine.home, machine.keel_home).out.split()
    require(
        is_seen,
        f"after a revocation gradle.properties is gone; copies left on the disk: {len(copies)}",
    )
    return "the settings are still there"


run_check(check, setup=False, limit=175)
