"""Holds if an install inside the agent does not depend on the variables of the command that once
started the agent.

- An earlier job had its own TMPDIR, which has since been deleted. Today the agent goes on using
  it, so each install that makes an environment for another Python or uv fails with "cannot
  install into TMPDIR/...", until the agent is stopped.
- The Python needs LD_LIBRARY_PATH, as those of CI tool caches and of `module load` do. Today the
  agent starts it with its own variables to compile bytecode, and the install fails with "Python
  ended while it compiled".
Control: each install works with --no-agent.
"""

import os
import re
import shutil
import time
from pathlib import Path

from lib.install_kit import any_wheel, pyproject, site, verdict, write
from lib.product import Lab, require, run_check


def python_needing_library(lab: Lab, python: Path) -> tuple[Path, dict[str, str]]:
    """A copy whose first library has a name that only LD_LIBRARY_PATH leads to."""
    found = re.search(r"(lib(?:python|z|expat)\S*) => (\S+)", lab.sh("ldd", python).out)
    require(found, "cannot judge: this Python has no library to rename")
    root, name = lab.folder("python"), f"libX{found[1][4:]}"
    for folder in ("bin", "lib", "libraries"):
        (root / folder).mkdir()
    for standard in (python.parents[1] / "lib").glob("python3.*"):
        (root / "lib" / standard.name).symlink_to(standard)
    (root / "libraries" / name).symlink_to(found[2])
    (copy := root / "bin/python3").write_bytes(python.read_bytes().replace(f"{found[1]}\0".encode(), f"{name}\0".encode()))
    copy.chmod(0o755)
    return copy, {"LD_LIBRARY_PATH": str(root / "libraries")}


def check(lab: Lab) -> str:
    first, second, third = wheels = [any_wheel(lab.folder(), name) for name in ("first", "second", "third")]
    with site(lab, *wheels) as here:
        machine, job = here.machine("uv"), {"TMPDIR": str(lab.folder("job"))}

        def pinned(wheel) -> Path:
            return write(lab.folder("project"), {"requirements.txt": f"{wheel.name}==1.0 --hash=sha256:{wheel.sha256}\n"})

        machine.install(pinned(first), env=job).ok("cannot judge: the install that starts the agent")
        time.sleep(5)
        project = machine.lock(write(lab.folder("project"), {"pyproject.toml": pyproject("first")}))
        machine.install(project, env=job).ok("cannot judge: the earlier job's second install")
        shutil.rmtree(job["TMPDIR"])
        real, faults = Path(os.path.realpath(machine.tools / "python3")), []
        python, variables = python_needing_library(lab, real)
        machine.plain(python, "-m", "venv", "--without-pip", venv := lab.folder("venv"), env=variables).ok(
            "cannot judge: the copy"
        )
        cases = {
            "a deleted TMPDIR": (second, real, {}),
            "LD_LIBRARY_PATH": (third, venv / "bin/python", variables),
        }
        for name, (wheel, chosen, env) in cases.items():
            print((result := machine.install(pinned(wheel), "--python", chosen, env=env)).text.strip())
            machine.install(pinned(wheel), "--python", chosen, "--no-agent", env=env).ok(f"cannot judge: {name}")
            if result.code:
                faults.append(name)
    return verdict(faults, len(cases), "installs fail in the agent and work without it")


run_check(check)
