"""Holds if an install that would not take the stopped package goes ahead.

The brief: "Installs of valid packages keep working." Today a stopped development dependency
refuses the production installs of Yarn, Bun and Poetry, and one stopped file in a shared folder
of wheels refuses every uv install from that folder. The manual says so, and that npm and pip go
ahead.
Control: all work before the stop, and `npm ci --omit=dev` does after it.
"""

import shutil

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, tarball, wheel
from lib.run_kit import fresh_checkout, js_project, machine, programs, revoke

PROJECT = """[project]
name = "app"
version = "1"
requires-python = ">=3.9"
dependencies = ["good"]
[tool.poetry]
package-mode = false
[tool.poetry.group.dev.dependencies]
bad = "*"
[[tool.poetry.source]]
name = "corp"
url = "{}"
"""
CASES = {  # what makes the lockfile, and the install
    "npm": ("npm install", "npm ci --omit=dev"),
    "yarn": ("yarn install", "yarn install --production --frozen-lockfile"),
    "bun": ("bun install", "bun install --production"),
    "poetry": ("poetry lock", "poetry install --only main"),
    "uv": ("true", "uv pip install --no-config --no-index --find-links wheels good"),
}


def check(lab: Lab) -> str:
    wheels = lab.folder()
    good = [wheel(wheels, "good", "1.0"), tarball(lab.folder(), "good", "1.0.0")]
    bad = [wheel(wheels, "bad", "1.0"), tarball(lab.folder(), "bad", "1.0.0")]
    registry, projects = StaticRegistry(lab, good + bad), {}
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(*good, *bad)
        client = machine(cluster, registry, programs(lab, yarn="yarn1", bun="bun", poetry="poetry", uv="uv"))

        def install(name: str):
            fresh_checkout(projects[name])
            return client.run(*CASES[name][1].split(), cwd=projects[name], venv=lab.venv(pip=False))

        for name, (locking, _) in CASES.items():
            projects[name] = project = js_project(lab, good[1], devDependencies={"bad": "1.0.0"})
            (project / "pyproject.toml").write_text(PROJECT.format(registry.pypi))
            shutil.copytree(wheels, project / "wheels")
            client.run(*locking.split(), cwd=project).ok(f"cannot judge: {locking}")
            install(name).ok(f"cannot judge: {name} before the stop")
        revoke(cluster, *bad)
        refused = [name for name in CASES if install(name).code]
    require("npm" not in refused, "cannot judge: npm is refused too")
    figure = f"{len(refused)} of 4 installs were refused for a package that they leave out {refused}"
    require(not refused, figure)
    return figure


run_check(check)
