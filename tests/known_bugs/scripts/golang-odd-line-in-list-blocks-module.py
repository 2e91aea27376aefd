"""Holds if `go get` works for a module whose upstream has a line in @v/list that is no version.

A proxy that lists what it has stored may list a branch or a commit there. Go passes over such
lines. Today one of them makes intake refuse the whole list as "no list of versions", so the
module's versions cannot be listed or chosen.
Controls: plain Go takes v1.1.0, and so does keel from a list without that line.
"""

import os

from lib.ecosystems_kit import Served, go_machine, go_project, module, show, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    proxy = Served(lab)
    for name in ("usual", "odd"):
        for version in ("v1.0.0", "v1.1.0"):
            module(proxy.folder, f"example.test/{name}@{version}")
    write(proxy.folder / "example.test/odd/@v/list", "248dadf4e906\nv1.0.0\nv1.1.0\n")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={proxy.url}"]) as cluster:
        machine = go_machine(cluster, proxy.url)

        def latest(name: str, how=machine.run):
            return how("go", "get", f"example.test/{name}@latest", cwd=go_project(lab))

        require("odd v1.1.0" in latest("odd", machine.plain).text, "cannot judge: plain Go")
        require("usual v1.1.0" in latest("usual").text, "cannot judge: a list of versions alone")
        result = show(latest("odd"))
    figure = f"`go get MODULE@latest` exits {result.code}"
    require(result.code == 0 and "odd v1.1.0" in result.text, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
