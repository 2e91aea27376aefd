"""Holds if installed and running code keeps working when another version of a package is revoked.

Yarn 4's default install is a map into its cache, and `uv run --with` and `uvx` run from an
environment in theirs. Under keel both are in the vetted folder, where a stop erases every
version of the project. So today revoking 1.1 breaks a project that has 1.0 installed, and takes
the files away from under a program that is running. docs/installers.md says that "code that is
already installed keeps running".
Control: both work before the stop, and on a machine that never fetched 1.1.
"""

import gzip
import io
import tarfile

from lib.product import Cluster, Lab, Package, StaticRegistry, require, run_check, tarball, wait_for, wheel
from lib.run_kit import Background, js_project, machine, programs, revoke

USE = "yarn", "node", "-p", "require('lib').VERSION"
SERVER = """import os, time
open("waiting", "w")
while not os.path.exists("go"): time.sleep(0.2)
import lib"""


def only_scripts(package: Package) -> Package:
    """Yarn unpacks a package that has a .bin file into the project."""
    with tarfile.open(package.path) as whole, tarfile.open(fileobj=(made := io.BytesIO()), mode="w") as part:
        for member in (it for it in whole if not it.name.endswith(".bin")):
            part.addfile(member, whole.extractfile(member))
    package.path.write_bytes(gzip.compress(made.getvalue()))
    return package


def check(lab: Lab) -> str:
    good, bad = (only_scripts(tarball(lab.folder(), "lib", it)) for it in ("1.0.0", "1.1.0"))
    wheels = [wheel(lab.folder(), "lib", it) for it in ("1.0", "1.1")]
    registry, tools = StaticRegistry(lab, [good, bad, *wheels]), programs(lab, yarn="yarn4", uv="uv")
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(good, bad, *wheels)
        machines, broken = {}, {}
        for has_both in (False, True):
            client = machine(cluster, registry, tools)
            client.env["YARN_NPM_MINIMAL_AGE_GATE"] = "0"
            if has_both:
                client.run("yarn", "install", cwd=js_project(lab, bad)).ok("cannot judge: Yarn")
                client.run("uv", "run", "--with", "lib==1.1", "python", "-c", "").ok("cannot judge: uv")
            client.run("yarn", "install", cwd=(project := js_project(lab, good))).ok("cannot judge: Yarn")
            client.run(*USE, cwd=project).ok("cannot judge: the project does not work")
            server = Background(client, "uv", "run", "--with", "lib==1.0", "python", "-c", SERVER, cwd=project)
            wait_for((project / "waiting").exists, 60, "cannot judge: the program did not start")
            machines[has_both] = client, project, server
        revoke(cluster, bad, wheels[1])
        for has_both, (client, project, server) in machines.items():
            (project / "go").touch()
            codes = {"Yarn's project": client.run(*USE, cwd=project).code, "uv run": server.process.wait(60)}
            broken[has_both] = [name for name, code in codes.items() if code]
    require(not broken[False], f"cannot judge: {broken[False]} fail on the other machine too")
    figure = f"revoking 1.1 broke {len(broken[True])} of 2 users of 1.0 {broken[True]}"
    require(not broken[True], figure)
    return figure


run_check(check)
