"""Holds if a locked install on Linux goes on when upstream deletes that release's wheel for Windows
(P5).

A maintainer deletes one broken wheel, so intake holds that file. Nobody has revoked anything,
and the wheel that this machine takes is allowed. docs/installers.md: pip and uv go ahead "if
they leave the stopped package out, as with `--no-dev` or for another platform". Today each
refuses the whole lockfile with exit 3, since it names that file too. So does `keel install` of a
project that is itself a package, since it ends with uv.
Controls: all work before the deletion, and without keel after it.
"""

import shutil

from lib.install_kit import any_wheel, write
from lib.intake_kit import Upstream, becomes
from lib.product import REVOKED, Lab, require, run_check
from lib.reportkit import said, site

BACKEND = """import shutil
def build_editable(folder, *_, **__):
    shutil.copy("ready.bin", folder + "/app-1-py3-none-any.whl")
    return "app-1-py3-none-any.whl"
"""


def check(lab: Lab) -> str:
    folder = lab.folder()
    ours, windows = any_wheel(folder, "lib"), any_wheel(folder, "lib", tag="py3-none-win_amd64")
    upstream = Upstream(lab, ours, windows)
    project = write(lab.folder("project"), {
        "pyproject.toml": '[project]\nname = "app"\nversion = "1"\nrequires-python = ">=3.11"\ndependencies = ["lib"]\n'
        '[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n',
        "backend.py": BACKEND,
        "hashed.txt": f"lib==1.0 --hash=sha256:{ours.sha256} --hash=sha256:{windows.sha256}\n",
    })  # fmt: skip
    shutil.copy(any_wheel(folder, "app", "1").path, project / "ready.bin")
    with site(lab, "--refresh", "2", plain=upstream) as here:
        here.run("uv", "lock", cwd=project).ok("cannot judge: locking")
        path = {"PATH": f"{here.paths['npm']}:{here.machine.env['PATH']}"}

        def results(keel: bool) -> dict:
            found = {"pip": here.run("pip", "install", "-r", "hashed.txt", cwd=project, venv=lab.venv(), keel=keel)}
            shutil.rmtree(project / ".venv", ignore_errors=True)
            found["uv sync"] = here.run("uv", "sync", "--frozen", cwd=project, keel=keel)
            shutil.rmtree(project / ".venv", ignore_errors=True)
            return found | ({"keel install": here.machine.keel("install", cwd=project, env=path)} if keel else {})

        for name, result in results(keel=True).items():
            result.ok(f"cannot judge: {name} before the deletion")
        upstream.remove(windows)
        target = f"{windows.purl}?file_name={windows.path.name}"
        held = becomes(lambda: here.machine.keel("fetch", target, "--to", lab.folder()).code == REVOKED, 30)
        require(held, "cannot judge: the deleted wheel is not held")
        for name, result in results(keel=False).items():
            result.ok(f"cannot judge: {name} without keel")
        refused = {name: it for name, it in results(keel=True).items() if it.code}
        for name, result in refused.items():
            print(f"{name}: {said(result, 240)}")
    figure = f"{len(refused)} of 3 installs of an allowed wheel are refused for another platform's: {list(refused)}"
    require(not refused, figure)
    return figure


run_check(check)
