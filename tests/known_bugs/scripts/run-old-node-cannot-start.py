"""Holds if a Node 14 program that installs nothing runs under `keel run`, and so in a shell from
`keel setup`.

Every Node process loads keel's script, which uses `??=` and `||=`. Today Node 14 and older die
of a SyntaxError before the program's first line. The manual names no least version of Node.
Control: it runs without keel.
"""

import platform

from lib.product import Cluster, Lab, run_check


def check(lab: Lab) -> str:
    build = {"x86_64": "x64", "aarch64": "arm64"}[platform.machine()]
    node = lab.node_tools(f"old@npm:node-linux-{build}@14").parent / "old/bin/node"
    lab.tool_folders.clear()
    with Cluster(lab, mirrors=1) as cluster:
        client = cluster.client()
        client.plain(node, "-e", "0").ok("cannot judge: without keel")
        result = client.run(node, "-e", "0")
    result.ok("Node 14 under keel")
    return "Node 14 runs"


run_check(check)
