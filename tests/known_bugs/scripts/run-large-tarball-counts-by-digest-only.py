"""An sdist of a revoked version should be refused whatever its bytes and its size (STOP-6, RUN-12, GATE-1).

The trigger: a folder of links has a repacked sdist of a revoked version, of more than 64 MiB. `keel run -- pip wheel` runs its build
code, and is refused only afterwards.
The cause: `machine/opened.py`, `_stated`, leaves such a tarball to be judged where it is unpacked, and `machine/pypi/unpacked.py`
passes over an sdist that the command has unpacked, as one that was judged as an archive.
Control: a small repacked one exits 3, and runs nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import io
import os
import tarfile

from gate2_kit import bench, control, show
from install_kit import sdist
from product import require, run_check


def check(lab):
    victim, mark = sdist(lab.folder(), "victim"), lab.folder() / "ran"
    with bench(lab, victim) as here:
        machine = here.machine()
        here.revoke(victim)

        def build(size):
            with tarfile.open(victim.path) as plain:
                files = {it.name: plain.extractfile(it).read() for it in plain} | {
                    "victim-1.0/data": os.urandom(size)
                }
            files["victim-1.0/backend.py"] += f"open('{mark}', 'w')\n".encode()
            with tarfile.open(
                (top := lab.folder()) / victim.path.name, "w:gz", compresslevel=1
            ) as repacked:
                for name, data in files.items():
                    (member := tarfile.TarInfo(name)).size = len(data)
                    repacked.addfile(member, io.BytesIO(data))
            return machine.run(
                "pip", "wheel", "--no-index", "-f", ".", "-w", "wheels", "victim", cwd=top
            )

        control("a small one", build(1000))
        require(not mark.exists(), "cannot judge: it ran in the control")
        result = show("65 MiB", build(65 << 20))
    require(not mark.exists(), f"the revoked sdist's build code ran, exit {result.code}")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
