"""Holds if an install under `keel run` refuses an environment that has a revoked wheel with a local
label.

docs/agent.md: "A wheel's local label, such as `+cu122`, may be in its file name alone." Such a
wheel is installed as a dependency, and then revoked. The matrix says "refused" for "Already in
the environment, as a dependency". Today the environment's `1.0` is not taken for `1.0+cu122`, so
pip and uv exit 0. journal/one-reader-for-each-format.md admits it.
Controls: `keel check` finds it there, and a wheel without a label is refused after the same
steps.
"""

import time

from lib.install_kit import any_wheel, site
from lib.product import REVOKED, Lab, Package, require, run_check


def check(lab: Lab) -> str:
    folder = lab.folder()
    built, plain = any_wheel(folder, "kernels"), any_wheel(folder, "plain")
    labelled = Package("pypi", "kernels", "1.0%2Bcu122", built.path.rename(folder / "kernels-1.0+cu122-py3-none-any.whl"))
    apps = {it: any_wheel(folder, f"uses-{it.name}", requires=[it.name]) for it in (labelled, plain)}
    with site(lab) as here:
        here.cluster.publish(*apps, *apps.values())
        machine, venvs = here.machine("uv"), {it: lab.venv(pip=False) for it in apps}

        def install(package: Package, tool: str):
            python = venvs[package] / "bin/python"
            words = {"uv": ["uv", "pip", "install", "--python", python], "pip": ["pip", "--python", python, "install"]}
            return machine.client.run(*words[tool], apps[package].name, env={"UV_SKIP_WHEEL_FILENAME_CHECK": "1"})

        for package in apps:
            install(package, "uv").ok("cannot judge: the first install")
        here.cluster.revoke(*apps)
        time.sleep(here.cluster.max_age)
        machine.client.keel("check", venvs[labelled]).expect(REVOKED, "cannot judge: keel check")
        codes = {}
        for tool in ("uv", "pip"):
            require(install(plain, tool).code, f"cannot judge: {tool} passes a revoked wheel without a label")
            codes[tool] = install(labelled, tool).code
    figure = f"exit codes with the revoked wheel in the environment: {codes}"
    require(all(codes.values()), figure)
    return figure


run_check(check, setup=False)
