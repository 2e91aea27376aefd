"""P3, GATE-11, RUN-1: Under `--no-gate`, `uv pip install --python myenv FILE`, and pip with `target` in pip.conf, newly install a
revoked vendored wheel and exit 0.

The cause: `Uv.destinations` takes the value of `--python` for a folder only if it has a slash, and `Pip.destinations` reads no
settings file.
Control: with `--python ./myenv`, it exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_wheel, show, verdict
from install_kit import write
from product import run_check


def check(lab):
    victim, faults = loud_wheel(lab), []
    with bench(lab) as here:
        machine = here.machine()
        here.cluster.publish(victim)
        here.revoke(victim)

        def install(line):
            project = write(lab.folder(), {"pip.conf": "[install]\ntarget = out\n"})
            machine.plain("uv", "venv", "myenv", cwd=project).ok("cannot judge: uv venv")
            env = {"PIP_CONFIG_FILE": str(project / "pip.conf")}
            return project, machine.keel(
                "run", "--no-gate", "--", *line.split(), victim.path, cwd=project, env=env
            )

        control("a slash", install("uv pip install --python ./myenv")[1])
        for line in ("uv pip install --python myenv", "pip install --no-index"):
            project, result = install(line)
            if not show(line, result).code and any(project.glob("**/victim/__init__.py")):
                faults.append(f"`{line}` installed it and exited 0")
    return verdict(faults, "both were refused")


run_check(check, setup=False, limit=175)
