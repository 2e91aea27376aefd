"""Without fresh metadata, a build should be refused whatever its program's file is called (P3, RUN-2).

The trigger: a script is running under `keel run` when the machine loses its mirrors, and a module is revoked. More than `max-age` later
it starts a copy of Go named `go-stable`, which builds and runs the revoked module from the script's own warm cache, exit 0.
The cause: `GateJudge.may_start` asks for fresh metadata only for the names in `marks.BUILDERS`.
Control: the same file under the name `go` is refused.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import shutil
import time

from ecosystems_kit import Served, go_machine, go_project, module
from product import Cluster, require, run_check, wait_for
from run_kit import Background

VICTIM = "example.test/victim@v1.0.0"


def check(lab):
    proxy, top, jobs = Served(lab), lab.folder(), {}
    project = go_project(lab, VICTIM, sums=module(proxy.folder, VICTIM))
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        machine = go_machine(cluster, proxy.url)
        machine.env["GOROOT"] = machine.plain("go", "env", "GOROOT").out.strip()
        for name in ("go", "go-stable"):
            build = (
                f"GOMODCACHE={top}/modules {shutil.copy(machine.tools / 'go', top / name)} run ."
            )
            machine.run("sh", "-ec", build, cwd=project).ok("cannot judge: while it is allowed")
            jobs[name] = Background(
                machine,
                "sh",
                "-ec",
                f"echo BEGUN; until test -e {top}/on; do sleep 0.3; done; {build}",
                cwd=project,
            )
        wait_for(
            lambda: all("BEGUN" in it.text for it in jobs.values()),
            30,
            "cannot judge: the scripts did not begin",
        )
        cluster.mirrors[0].kill()
        cluster.revoke(f"pkg:golang/{VICTIM}")
        time.sleep(cluster.max_age + 1)
        (top / "on").touch()
        wait_for(
            lambda: all(it.process.poll() is not None for it in jobs.values()),
            110,
            "cannot judge: the scripts did not end",
        )
    require(
        jobs["go"].process.returncode and "built with" not in jobs["go"].text,
        "cannot judge: it builds under its usual name too",
    )
    code = jobs["go-stable"].process.returncode
    require(
        "built with" not in jobs["go-stable"].text,
        f"in an outage, go-stable built and ran the revoked module, exit {code}",
    )
    return f"exit {code}"


run_check(check, setup=False, limit=175)
