"""Holds if an installer starts under `keel run` where a version manager falls back to the system's.

With the version `system`, which is pyenv's default, its `pip` runs the first `pip` on PATH
outside its own folder. Under keel that is keel's shim, which runs the first `pip` outside keel's
folders: pyenv's again. Today the two call each other without end, and each round leaves one more
Python process waiting. The stand-in for pyenv here gives up at a depth of 20.
Control: without keel, the same command reaches the real pip.
"""

from lib.product import Cluster, Lab, require, run_check, wheel
from lib.run_kit import machine

MANAGER = """#!/bin/sh
export DEPTH=$((${DEPTH:-0} + 1))
[ "$DEPTH" -lt 20 ] || { echo "still going round at depth $DEPTH" >&2; exit 99; }
others=$(printf %s "$PATH" | tr : '\\n' | grep -vxF "${0%/*}" | paste -sd:)
exec "$(PATH=$others command -v "${0##*/}")" "$@"
"""


def check(lab: Lab) -> str:
    good, venv, manager = wheel(lab.folder(), "good", "1.0"), lab.venv(), lab.folder("shims")
    (manager / "pip").write_text(MANAGER)
    (manager / "pip").chmod(0o755)
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(good)
        client = machine(cluster, lab.nowhere, manager, venv / "bin")
        client.plain("pip", "--version").ok("cannot judge: without keel")
        client.run("pip", "install", "good").ok("pip behind a version manager")
        require(good.installed_in(venv), "pip exited 0, and installed nothing")
    return "pip installed from behind a version manager"


run_check(check)
