"""Holds if a running uv installs valid wheels while other packages, which it does not ask for, are
revoked (P5).

The machine has once installed those others, so the agent takes each out of uv's cache. With it
goes every folder there that the agent does not know, and it does not know `files-v0`, uv 0.14's
index of equal files, which uv writes to as it unpacks. So today the valid install ends with
"Failed to write to the distribution cache", with every node well. The wheels have many files, to
make the moment easy to meet. Control: the same install works while packages are revoked that
this machine has never had.
"""

import os
import shutil
import sys
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor

from lib.product import Cluster, Lab, Package, Result, require, run_check, wheel

WHEELS, FILES, STOPS, ROUNDS = 12, 2000, 10, 3


def large(lab: Lab, name: str) -> Package:
    package = wheel(lab.folder(), name, "1.0")
    with zipfile.ZipFile(package.path, "a") as archive:
        for number in range(FILES):
            archive.writestr(f"{package.module}/data/{number}.bin", os.urandom(1500))
    return package


def check(lab: Lab) -> str:
    tools = lab.folder("tools")
    (tools / "uv").symlink_to(lab.keel.with_name("uv"))
    lab.tool_folders.append(tools)
    good = [large(lab, f"good-{number}") for number in range(WHEELS)]
    with Cluster(lab, mirrors=1, max_age=90) as cluster, ThreadPoolExecutor() as pool:
        cluster.publish(*good)

        def code(number: int, cached: bool) -> int:
            machine, target = cluster.client(), lab.folder("target")
            had, others = (
                [wheel(lab.folder(), f"{name}-{number}-{at}", "1.0") for at in range(STOPS)] for name in ("had", "other")
            )
            cluster.publish(*had, *others)

            def install(packages: list[Package]) -> Result:
                words = "uv", "pip", "install", "--python", sys.executable, "--target", target / packages[0].name
                return machine.run(*words, *(f"{it.name}==1.0" for it in packages))

            install(had).ok("cannot judge: the first install")
            running, victims = pool.submit(install, good), had if cached else others
            while not (running.done() or any(machine.keel_home.glob("run/caches/vetted/pypi/uv/.tmp*/good_*"))):
                time.sleep(0.01)
            require(not running.done(), "cannot judge: uv had ended before the first revocation")
            while victims and not running.done():
                cluster.revoke(victims.pop())
            if (result := running.result()).code:
                print(result.text[-300:])
            machine.stop_agent()
            for folder in (target, machine.keel_home):
                shutil.rmtree(folder, ignore_errors=True)
            return result.code

        controls = [code(number, False) for number in range(ROUNDS)]
        require(not any(controls), f"cannot judge: in the control uv exits {controls}")
        codes = [code(ROUNDS + number, True) for number in range(ROUNDS)]
    figure = (
        f"{sum(map(bool, codes))} of {ROUNDS} valid installs by uv failed while other cached packages were revoked: exits {codes}"
    )
    require(not any(codes), figure)
    return figure


run_check(check)
