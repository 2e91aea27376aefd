"""However a program below `keel run` was started, it should read no file of a revoked package (GATE-1).

The trigger: a script below the gate runs its tests in a sandbox that mounts the project at another path, as
`bwrap --bind . /app` and `unshare -m` do. Python then imports the revoked package, and the command exits 0.
The cause: the gate names such files `/proc/PID/root/...`. `machine/pypi/unpacked.py`, `_own_files`, resolves that link with
`realpath`, finds that none of the RECORD's files is inside the environment, and so the stop covers no file.
Control: in the same sandbox, by the project's own path, the import is denied.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_wheel, own_mounts, ran, script, show
from install_kit import pyproject, write
from product import require, run_check


def check(lab):
    victim, unshare = loud_wheel(lab), own_mounts(lab)
    with bench(lab, victim) as here:
        machine, project = (
            here.machine(),
            write(lab.folder(), {"pyproject.toml": pyproject("victim==1.0")}),
        )
        script(machine, "uv sync", project).ok("cannot judge: uv sync while it is allowed")
        here.revoke(victim)
        app = lab.folder("app")

        def test_in(folder):
            steps = (
                f"mount --bind {project} {app}; cd {folder}; .venv/bin/python -c 'import victim'"
            )
            return machine.run(*unshare, "sh", "-ec", steps, cwd=project)

        control("by its own path", test_in(project))
        result = show("by the mounted path", test_in(app))
    require(not ran(result), f"the revoked package ran below the gate, exit {result.code}")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
