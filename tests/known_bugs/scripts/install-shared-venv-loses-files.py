"""Holds if two checkouts whose .venv is a link to one environment can run `keel install` at once.

Work trees of one repository are often set up so, and uv locks the environment itself. Today keel
locks only the folder around the link. So the second run erases the first one's staging folder,
which is inside the environment, and both fill a new one. A run exits 0 with thousands of files
missing, and since every .dist-info is there, no later run repairs it. It is tried sixteen times,
with gaps of up to 0.15 s between the starts.
Control: one run alone gives every file.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib.install_kit import any_wheel, pyproject, site, write
from lib.product import Lab, require, run_check

NAMES, FILES = [f"lib{number}" for number in range(30)], 200


def check(lab: Lab) -> str:
    folder = lab.folder()
    wheels = [any_wheel(folder, it, files={f"{it}/part{n}.py": "" for n in range(FILES)}) for it in NAMES]
    with site(lab, *wheels) as here, ThreadPoolExecutor(2) as threads:
        machine = here.machine("uv")
        locked = machine.lock(write(lab.folder("lock"), {"pyproject.toml": pyproject(*NAMES)}))
        files = {name: (locked / name).read_text() for name in ("pyproject.toml", "uv.lock")}

        def attempt(checkouts: int, gap: float) -> tuple[list[int], int]:
            """The exit codes, with that of one more run, and how many files are then missing."""
            machine.plain("uv", "venv", shared := lab.folder("shared") / "venv").ok("cannot judge: an environment")
            projects, runs = [write(lab.folder("checkout"), files) for _ in range(checkouts)], []
            for project in projects:
                (project / ".venv").symlink_to(shared)
                runs.append(threads.submit(machine.install, project, "--no-agent"))
                time.sleep(gap)
            codes = [*(it.result().code for it in runs), machine.install(projects[0], "--no-agent").code]
            return codes, len(NAMES) * FILES - len([*shared.glob("lib/*/site-packages/lib*/part*.py")])

        require(attempt(1, 0) == ([0, 0], 0), "cannot judge: one run alone does not fill a linked .venv")
        results = [attempt(2, number * 0.01) for number in range(16)]
    print(results)
    missing = [count for codes, count in results if count and codes[-1] == 0]
    figure = f"{len(missing)} of {len(results)} environments lack files {missing}, and a further run exits 0"
    require(not missing, figure)
    return figure


run_check(check)
