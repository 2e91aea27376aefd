"""Holds if uv installs a valid package for a user whose uv.toml names the company's proxy (P5).

docs/installers.md: "Settings and lockfiles keep their addresses", and other hosts are reached
"through your own proxy". The same setting in pip's, npm's, Cargo's or Maven's files is
overridden, and the install works. Today every uv, also one that is started by its name, is
refused as "unsafe" for `http-proxy` or `no-proxy`, though nothing is stopped.
Controls: each works without keel, and under keel without the setting. A revoked package must
still not be installed.
"""

import time

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, wheel
from lib.reportkit import said
from lib.run_kit import machine, programs


def check(lab: Lab) -> str:
    good, bad = (wheel(lab.folder(), name, "1.0") for name in ("good", "bad"))
    registry, tools = StaticRegistry(lab, [good, bad]), programs(lab, uv="uv")
    # The registry is a proxy for itself: it reads only the path of what it is asked.
    settings, refused = [f'http-proxy = "{registry.url}"', 'no-proxy = ["intranet.example"]'], []
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(good, bad)
        cluster.revoke(bad)
        time.sleep(cluster.max_age)

        def installs(setting: str, package, keel: bool = True) -> bool:
            client, venv = machine(cluster, registry, tools), lab.venv(pip=False)
            with (client.home / ".config/uv/uv.toml").open("a") as file:
                print(setting, file=file)
            result = (client.run if keel else client.plain)("uv", "pip", "install", package.name, venv=venv)
            print(f"{setting!r}, {package.name}, keel {keel}: {said(result, 90)}")
            return package.installed_in(venv)

        require(installs("", good), "cannot judge: it fails without the setting too")
        for setting in settings:
            require(installs(setting, good, keel=False), f"cannot judge: {setting} fails without keel")
            require(not installs(setting, bad), f"with {setting} a revoked package is installed")
            refused += [setting.split()[0]] * (not installs(setting, good))
    figure = f"{len(refused)} of 2 settings of uv's refuse a valid install {refused}"
    require(not refused, figure)
    return figure


run_check(check, setup=False)
