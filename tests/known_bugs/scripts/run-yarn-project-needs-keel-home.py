"""Holds if what Yarn 4 installs under `keel run` still runs once KEEL_HOME is gone.

docs/installers.md: "In a Dockerfile, put KEEL_HOME on a cache mount", so the image has none. By
default Yarn 4 uses Plug'n'Play, and loads packages from its global folder. Today keel moves that
folder into KEEL_HOME, and .pnp.cjs points there. The build exits 0, and the image's application
cannot load any dependency. Refusing with a reason also passes.
Controls: it runs while KEEL_HOME is there, and without keel the same steps give an application
that runs.
"""

import shutil

from lib.install_kit import npm_package
from lib.product import Cluster, Lab, StaticRegistry, require, run_check
from lib.run_kit import js_project, machine, programs

APPLICATION = "node", "-r", "./.pnp.cjs", "-p", "require('lib').VERSION"


def check(lab: Lab) -> str:
    package = npm_package(lab.folder(), "lib")  # all text, or Yarn would unpack it into the project
    registry, tools = StaticRegistry(lab, [package]), programs(lab, yarn="yarn4")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"npm={registry.npm}"]) as cluster:
        settings = {"YARN_NPM_MINIMAL_AGE_GATE": "0"}
        plain, project = machine(cluster, registry, tools), js_project(lab, package)
        plain.plain("yarn", "install", cwd=project, env=settings).ok("cannot judge: Yarn without keel")
        shutil.rmtree(plain.keel_home)
        plain.plain(*APPLICATION, cwd=project).ok("cannot judge: the application without keel")

        builder, project = machine(cluster, registry, tools), js_project(lab, package)
        built = builder.run("/bin/sh", "-c", "yarn install", cwd=project, env=settings)
        if built.code and "KEEL_HOME" in built.text:
            return "the install is refused, with the reason"
        built.ok("cannot judge: Yarn under keel")
        builder.plain(*APPLICATION, cwd=project).ok("cannot judge: the application beside KEEL_HOME")
        builder.stop_agent()
        builder.keel_home.rename(lab.folder() / "cache-mount")
        result = builder.plain(*APPLICATION, cwd=project)
    print(*(it[:200] for it in result.text.splitlines() if "Error" in it and len(it) < 1000), sep="\n")
    figure = f"the install exits 0, and without KEEL_HOME the application exits {result.code}"
    require(result.code == 0, figure)
    return figure


run_check(check)
