"""An archive of a revoked version should be refused, also if the same script has just checked it out (STOP-6, RUN-1, RUN-12, GATE-1).

The trigger: a repository vendors an sdist or an npm tarball. That version is revoked by name, and the catalog never had its
bytes, since upstream has deleted it. A CI script under `keel run` does `git clone`, and then starts pip or npm by its path.
The sdist's build code and the tarball's install script run. 0.4.0 runs neither.
The cause: `agent/gate.py`, `_archive`, and `machine/opened.py`, `stated_by`, take every archive that is newer than the command
for one that the command has built, and then ignore the release that it states.
Control: if the clone is made before `keel run`, the script is refused and nothing runs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import io
import tarfile
import time

from gate2_kit import bench, loud_tarball, script, show, verdict
from install_kit import sdist
from product import REASON, require, run_check
from run_kit import js_project


def check(lab):
    marks, faults = lab.folder(), []
    source, tarball = (
        sdist(lab.folder(), "victim"),
        loud_tarball(lab, scripts={"postinstall": f"touch {marks}/npm"}),
    )
    origin = js_project(lab, dependencies={"victim": "./victim.tgz"})
    (origin / "victim.tgz").write_bytes(tarball.data)
    with (
        tarfile.open(source.path) as plain,
        tarfile.open(origin / source.path.name, "w:gz") as loud,
    ):
        for member in plain:
            data = plain.extractfile(member).read()
            data += f"open('{marks}/pip', 'w')\n".encode() * member.name.endswith("backend.py")
            member.size = len(data)
            loud.addfile(member, io.BytesIO(data))
    with bench(lab) as here:
        machine = here.machine()
        commit = (
            "git init -q; git add .; git -c user.name=a -c user.email=a@example.test commit -qm one"
        )
        machine.plain("sh", "-ec", commit, cwd=origin).ok("cannot judge: git")
        saved = here.cluster.try_revoke(source, tarball)  # exit 5, and "it is revoked by name"
        require(saved.code in (0, 5), "cannot judge: keel revoke")
        time.sleep(here.cluster.max_age)
        installs = {
            "pip": "$TOOLS/pip install --no-index -f . --target lib victim",
            "npm": "$TOOLS/npm install",
        }
        for name, install in installs.items():
            machine.plain("git", "clone", origin, earlier := lab.folder()).ok(
                "cannot judge: git clone"
            )
            refused = show(f"control, {name}", script(machine, install, earlier))
            require(
                refused.code and REASON in refused.text and not (marks / name).exists(),
                "cannot judge: the control",
            )
            result = show(
                name, script(machine, f"git clone -q {origin} .; {install}", lab.folder())
            )
            if (marks / name).exists() or result.code == 0:
                faults.append(
                    f"{name}: exit {result.code}, the revoked package's own code ran: {(marks / name).exists()}"
                )
    return verdict(faults, "neither ran")


run_check(check, setup=False, limit=175)
