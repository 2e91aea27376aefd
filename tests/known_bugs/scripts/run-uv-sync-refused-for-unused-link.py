"""Holds if `uv sync` goes ahead when its folder of links has a stopped wheel that the project does
not need (P5).

Control: it works before the stop, and `uv pip install` from that folder does after it.
"""

from lib.ecosystems_kit import show, write
from lib.product import Cluster, Lab, StaticRegistry, require, run_check, wheel
from lib.run_kit import machine, programs, revoke

PROJECT = '[project]\nname = "app"\nversion = "1"\ndependencies = ["good"]\n[tool.uv]\nno-index = true\nfind-links = ["{}"]\n'


def check(lab: Lab) -> str:
    links = lab.folder("links")
    good, bad = wheel(links, "good", "1.0"), wheel(links, "bad", "1.0")
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(good, bad)
        client = machine(cluster, StaticRegistry(lab), programs(lab, uv="uv"))

        def sync():
            return client.run("uv", "sync", cwd=write(lab.folder("project") / "pyproject.toml", PROJECT.format(links)).parent)

        sync().ok("cannot judge: before the stop")
        revoke(cluster, bad)
        client.run("uv", "pip", "install", "--no-index", "-f", links, "good", venv=lab.venv(pip=False)).ok("cannot judge: uv pip")
        result = show(sync(), 2)
    require(not result.code, figure := f"uv sync exits {result.code}")
    return figure


run_check(check, setup=False)
