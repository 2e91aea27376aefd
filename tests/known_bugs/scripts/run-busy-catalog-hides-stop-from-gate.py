"""A stop of something unlisted should reach a running command within 6 s and half of `max-age` (GATE-1, LESS-26).

The trigger: long and short jobs run under `keel run` on one machine while other packages are published, as they are all day. A vendored
wheel that the catalog never had is revoked by its name. Some jobs go on loading its code for several times `max-age`.
The cause: in `agent/gate.py`, `_await_change`, each gate draws its pause once, but all count it from one shared `_told_at`. Gates with
shorter pauses keep moving that on, so one with a long pause is never told.
Control: while nothing else is published, all jobs are denied in time.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import time

from gate2_kit import bench, loud_wheel, script
from install_kit import any_wheel
from product import require, run_check, wait_for
from run_kit import Background

JOBS, WATCHED = 8, 40
JOB = """import runpy, time
while True:
    runpy.run_path("lib/victim/__init__.py")
    time.sleep(0.3)
"""


def check(lab):
    with bench(lab) as here:
        machine, limit = here.machine(), 6 + here.cluster.max_age / 2
        script(
            machine,
            f"pip install --target lib {loud_wheel(lab, 'fine').path}",
            beside := lab.folder(),
        ).ok("cannot judge: pip")

        def still_running(version, busy):
            """How many jobs there are, a little after the limit and at the end."""
            victim, project = loud_wheel(lab, version=version), lab.folder()
            script(machine, f"pip install --target lib {victim.path}", project).ok(
                "cannot judge: pip while it is allowed"
            )
            jobs = [Background(machine, "python3", "-uc", JOB, cwd=project) for _ in range(JOBS)]
            wait_for(
                lambda: all(it.text for it in jobs), 30, "cannot judge: the jobs did not begin"
            )

            def after(seconds):
                end = time.monotonic() + seconds
                while (
                    count := sum(it.process.poll() is None for it in jobs)
                ) and time.monotonic() < end:
                    Background(machine, "sh", "-c", "cat lib/fine/*.py; sleep 3", cwd=beside)
                    if busy:
                        here.cluster.publish(
                            any_wheel(lab.folder(), "other", f"1.{time.monotonic_ns()}")
                        )
                    time.sleep(0.5)
                return count

            require(after(3) == JOBS, "cannot judge: a job ended before the revocation")
            require(
                here.cluster.try_revoke(victim).code in (0, 5), "cannot judge: keel revoke"
            )  # 5: "revoked by name"
            return after(limit + 5), after(WATCHED - limit - 5)

        require(
            still_running("1.0", False) == (0, 0),
            "cannot judge: the stop is late on a quiet catalog too",
        )
        late, last = still_running("2.0", True)
    require(
        not late,
        f"{late} of {JOBS} jobs still loaded the revoked wheel after {limit + 5:g} s, and {last} after {WATCHED} s; the limit is {limit:g} s",
    )
    return "all were denied in time"


run_check(check, setup=False, limit=175)
