"""Holds if valid work that the manual lists as refused, and that no other check has, works under `keel run` (P5).

Nothing is stopped. Today each of these fails:
- a uv that a script starts by its path after setting UV_CACHE_DIR, as CI templates do;
- a wheel, and an npm tarball, at a plain address that is no registry, such as a project's own release page;
- the npm package `latest`, where the registry lies under the path /npm/ (journal/passing-on-what-upstream-said.md).
Control: each works without keel.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, npm_package, site, write
from product import Lab, StaticRegistry, require, run_check


def check(lab: Lab) -> str:
    folder = lab.folder()
    valid, latest, npm = (
        any_wheel(folder, "valid"),
        npm_package(folder, "latest"),
        npm_package(folder, "npm", "9.0.0"),
    )
    released, sheets = any_wheel(folder, "released"), npm_package(folder, "sheets")
    page = StaticRegistry(lab)
    for it in (released, sheets):
        page.pages[f"/downloads/{it.path.name}"] = "application/octet-stream", it.data
    cases = {
        "uv with its own cache": (valid, "UV_CACHE_DIR=$PWD/.cache {tools}/uv pip install valid"),
        "a wheel by address": (
            released,
            f"uv pip install {page.url}/downloads/{released.path.name}",
        ),
        "a tarball by address": (
            sheets,
            f"npm install --allow-remote=all {page.url}/downloads/{sheets.path.name}",
        ),
        "the package latest": (latest, "npm install --fetch-retries=0 latest"),
    }
    failed = {}
    with site(lab, valid, latest, npm) as here:
        for name, (package, script) in cases.items():
            for keel in (False, True):
                machine, venv = here.machine(), lab.venv(pip=False)
                project = write(lab.folder("project"), {"package.json": {"name": "app"}})
                start = machine.client.run if keel else machine.plain
                result = start(
                    "sh", "-c", script.format(tools=machine.tools), cwd=project, venv=venv
                )
                machine.client.stop_agent()
                if not package.installed_in(venv if package.ecosystem == "pypi" else project):
                    require(keel, f"cannot judge: {name} fails without keel: {result.text[-200:]}")
                    print(name, "->", result.text[-400:])
                    failed[name] = result.code
    figure = f"{len(failed)} of {len(cases)} valid installs fail, with these exit codes: {failed}"
    require(not failed, figure)
    return figure


run_check(check, setup=False)
