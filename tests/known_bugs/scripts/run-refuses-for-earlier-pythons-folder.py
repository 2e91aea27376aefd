"""A revoked package that the environment's Python cannot load should refuse no install (P5, RUN-13).

The trigger: an environment was upgraded in place, and still has lib/python3.9 with a revoked package. `keel install` accepts that, but
`keel run -- uv sync` exits 3, and advises choosing another version of a package that the project does not have.
The cause: the judging at an install's end reads every lib/*/site-packages.
Control: with that folder in place, the command works before the revocation.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import zipfile

from gate2_kit import bench, loud_wheel, show
from install_kit import any_wheel, pyproject, write
from product import require, run_check


def check(lab):
    victim = loud_wheel(lab)
    with bench(lab, victim, any_wheel(lab.folder(), "good")) as here:
        machine, project = (
            here.machine(),
            write(lab.folder(), {"pyproject.toml": pyproject("good")}),
        )
        machine.run("uv", "sync", cwd=project).ok("cannot judge: the first install")
        zipfile.ZipFile(victim.path).extractall(project / ".venv/lib/python3.9/site-packages")
        machine.run("uv", "sync", cwd=project).ok("cannot judge: before the revocation")
        here.revoke(victim)
        result = show("after it", machine.run("uv", "sync", cwd=project))
    require(
        not result.code, f"`uv sync` exits {result.code} for a folder that its Python never reads"
    )
    return "it is left out"


run_check(check, setup=False, limit=175)
