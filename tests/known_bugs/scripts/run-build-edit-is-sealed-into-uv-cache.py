"""Holds if a file that one project's build patches is unpatched in the next project's environment
(RUN-6).

docs/installers.md: "An edit in one environment never reaches another". A `uv sync` of 20 or more
packages links from a second cache, and so does the environment of the project's build. That
build patches a file of its build requirement with shutil.copy2, as `cp -p` would, which gives it
the patch's older date. Today keel tells edits only by the date, and seals the patched file as
sound. The next project installs it under the wheel's locked hash, with exit 0.
Control: after the same patch by shutil.copyfile, the next project gets the wheel's own file.
"""

import shutil

from lib.install_kit import any_wheel, pyproject, site, write
from lib.product import Lab, require, run_check

BACKEND = """\
import os, shutil, tool0
def build_editable(folder, *_, **__):
    shutil.{copy}("patch.txt", tool0.__file__)
    return os.path.basename(shutil.copy("built.bin", os.path.join(folder, "app-0-py3-none-any.whl")))
"""
BUILT = '[build-system]\nrequires = ["tool0==1.0"]\nbuild-backend = "backend"\nbackend-path = ["."]\n'


def check(lab: Lab) -> str:
    packages = [any_wheel(lab.folder(), f"tool{number}") for number in range(24)]
    needs, found = [f"{it.name}==1.0" for it in packages], {}
    with site(lab, *packages) as here:
        for copy in ("copyfile", "copy2"):
            machine = here.machine("uv")
            files = {"backend.py": BACKEND.format(copy=copy), "patch.txt": "VERSION = 'patched'\n"}
            first = write(lab.folder("project"), {"pyproject.toml": pyproject(*needs, more=BUILT), **files})
            (first / "built.bin").write_bytes(any_wheel(lab.folder(), "app", "0").data)
            second = write(lab.folder("project"), {"pyproject.toml": pyproject(*needs)})
            machine.lock(first), machine.lock(second)
            machine.client.run("uv", "sync", "--frozen", cwd=first).ok("cannot judge: the first project")
            shutil.rmtree(first)
            machine.client.run("uv", "sync", "--frozen", cwd=second).ok("cannot judge: the second project")
            found[copy] = machine.python(second, "import tool0; print(tool0.VERSION)")
            print(f"after shutil.{copy} the next project has: {found[copy]}")
    require(found["copyfile"] == "1.0", "cannot judge: a plain edit reaches the next project too")
    figure = f"the next project's file is {found['copy2']!r}"
    require(found["copy2"] == "1.0", figure)
    return figure


run_check(check, setup=False)
