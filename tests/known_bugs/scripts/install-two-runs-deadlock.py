"""Holds if two runs of `keel install` in one repository both end ("Runs in one project take
turns").

The top folder is a uv workspace, and `api` is a member. One run starts in `api`. The other
installs the top folder's tools.txt into an active virtual environment that lies in `api`. They
start together, as two steps of `make -j` would. Today each first locks its own folder, and then
the one that holds its environment, which is the other's. Both wait for good, print nothing, and
ignore --timeout.
Control: each works alone.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.install_kit import any_wheel, pyproject, site, write
from lib.product import HUNG, Lab, require, run_check

ROUNDS, LIMIT = 20, 60


def check(lab: Lab) -> str:
    library, tool = (any_wheel(lab.folder(), name) for name in ("lib", "tool"))
    top = write(lab.folder("repository"), {
        "pyproject.toml": '[tool.uv.workspace]\nmembers = ["api"]\n',
        "api/pyproject.toml": pyproject("lib"),
        "tools.txt": f"tool==1.0 --hash=sha256:{tool.sha256}\n",
    })  # fmt: skip
    with site(lab, library, tool) as here:
        machine, venv = here.machine("uv"), top / "api/.tools"
        machine.lock(top)
        machine.plain("python3", "-m", "venv", "--without-pip", venv).ok("cannot judge: a virtual environment")

        def install(folder):
            options, active = (["-r", "tools.txt"], venv) if folder == top else ([], None)
            return machine.install(folder, *options, "--no-agent", "--timeout", 10, venv=active, timeout=LIMIT)

        for folder in (folders := (top, top / "api")):
            install(folder).ok("cannot judge: one run alone")
        with ThreadPoolExecutor() as pool:
            for number in range(1, ROUNDS + 1):
                results = list(pool.map(install, folders))
                if hung := [it for it in results if it.code == HUNG]:
                    require(False, f"in round {number}, {len(hung)} of 2 runs still waited after {LIMIT} s")
    return f"both runs ended in each of {ROUNDS} rounds"


run_check(check)
