"""Holds if `keel install -r` takes the wheel that the pip on the PATH takes, where a release has
two that fit.

One is the portable manylinux wheel. The other is tagged linux_x86_64, as a company's own build
against the system's libraries is. Current pip ranks the second first, and uv the first. Today
keel has uv's order for both. So it installs other code than `pip install -r` of the same hashed
requirements, and exits 0.
Control: with a uv.lock, keel takes the wheel that uv takes.
"""

import os

from lib.install_kit import any_wheel, pyproject, site, write
from lib.product import Lab, require, run_check

CODE = "import native; print(native.BUILD)"


def check(lab: Lab) -> str:
    folder, machine_name = lab.folder(), os.uname().machine
    wheels = [
        any_wheel(folder, "native", files={"native/__init__.py": f"BUILD = {it!r}\n"}, tag=f"cp38-abi3-{it}")
        for it in (f"manylinux_2_17_{machine_name}", f"linux_{machine_name}")
    ]
    pinned = {"requirements.txt": "native==1.0" + "".join(f" --hash=sha256:{it.sha256}" for it in wheels) + "\n"}
    with site(lab, *wheels) as here:
        machine = here.machine("uv")
        own, ours = (machine.lock(write(lab.folder(), {"pyproject.toml": pyproject("native")})) for _ in range(2))
        machine.own_install(own).ok("cannot judge: uv")
        machine.install(ours).ok("cannot judge: keel, with uv.lock")
        require(machine.python(own, CODE) == machine.python(ours, CODE), "cannot judge: keel and uv differ too")
        own, ours = (write(lab.folder(), pinned) for _ in range(2))
        machine.plain("python3", "-m", "venv", "--without-pip", ".venv", cwd=own).ok("cannot judge: the environment")
        machine.plain("pip", "--python", own / ".venv/bin/python", "install", "-r", *pinned, cwd=own).ok("cannot judge: pip")
        code, version = machine.install(ours).code, machine.plain("pip", "--version").out.split()[1]
        theirs, got = machine.python(own, CODE), machine.python(ours, CODE)
    figure = f"pip {version} installs the wheel for {theirs}; keel exits {code} with the one for {got}"
    require(got == theirs, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
