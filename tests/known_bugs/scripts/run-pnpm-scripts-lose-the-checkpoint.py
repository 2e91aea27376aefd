"""Holds if an installer that a project's postinstall starts by its path is vetted, also below the
native pnpm.

keel takes SSL_CERT_DIR from a pnpm that it has vetted, to spare it the wait at the leased file.
pnpm's scripts inherit that. So today a uv that they start by its path, as `.venv/bin/uv`, and a
pnpm that they start as `$npm_execpath`, are seen by nothing, and install a revoked local file
with exit 0. The matrix says "refused" for "An installer that a script starts by its path".
Control: the same line is refused under `pnpm run`.
"""

import shutil
import time

from lib.install_kit import any_wheel, npm_package, write
from lib.product import Lab, require, run_check
from lib.reportkit import Plain, has_python, said, site


def check(lab: Lab) -> str:
    plain, folder = Plain(lab), lab.folder()
    wheel, tarball = any_wheel(folder, "bad"), npm_package(folder, "bad")
    plain.add_pypi(wheel.name, wheel.path.name, wheel.data)
    plain.add_npm(tarball.name, tarball.version, data=tarball.data)
    lines = {
        "uv": f"{lab.checkout}/.venv/bin/uv pip install vendor/{wheel.path.name}",
        "pnpm": "$npm_execpath --dir docs install",
    }
    with site(lab, plain=plain, max_age=10) as here:

        def install(inner: str, script: str):
            project = write(lab.folder("project"), {
                "package.json": {"name": "app", "scripts": {script: lines[inner]}},
                "docs/package.json": {"name": "docs", "dependencies": {"bad": f"file:../vendor/{tarball.path.name}"}},
            })  # fmt: skip
            shutil.copytree(folder, project / "vendor")
            words = ["install"] if script == "postinstall" else ["run", script]
            result = here.run(
                "pnpm", *words, cwd=project, venv=(venv := lab.venv(pip=False)), env={"pnpm_config_registry": plain.npm}
            )
            return result, bool(has_python(venv, "bad") or (project / "docs/node_modules/bad/index.js").exists())

        for inner in lines:
            for script in ("prepare-all", "postinstall"):
                require(install(inner, script)[1], f"cannot judge: {inner} in {script} installs nothing while it is allowed")
        here.cluster.revoke(wheel, tarball)
        time.sleep(here.cluster.max_age)
        passed = []
        for inner in lines:
            require(not install(inner, "prepare-all")[1], f"cannot judge: {inner} installs it under `pnpm run` too")
            result, has_it = install(inner, "postinstall")
            print(f"{inner}: {said(result, 120)}")
            passed += [inner] * has_it
    figure = f"{len(passed)} of 2 installers in a postinstall install the revoked file: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
