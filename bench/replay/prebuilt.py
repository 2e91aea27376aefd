"""Importing a layout's catalog on one machine, before the others are borrowed.

A replica's data is bound to its cluster's keys and not to its address. So the layout's own replicas
run on loopback for the import, and each machine later starts from its replica's folder.
"""

import re
import shutil
import tempfile
from pathlib import Path

from msgspec.structs import replace

from bench.replay import real_installs
from bench.replay.layout import CATALOG, CLUSTER, FILE, LOOPBACK, Layout, Share
from bench.replay.machine import Job, Machine
from bench.replay.processes import guard
from bench.replay.run import Options, Runner
from bench.workload import read_json, write_json
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.ports import free_ports
from keelmirror.errors import KeelError


def _move_to_loopback(cluster: Path) -> None:
    """Also the nodes that will not run, so that nothing dials their hosts."""
    nodes = Deployment(cluster).topology.nodes
    ports = zip(nodes, free_ports(len(nodes)), strict=True)
    urls = {node.url: f"http://{LOOPBACK}:{port}" for node, port in ports}
    for path in (*cluster.rglob("*.toml"), cluster / "deployment.json"):
        text = re.sub(r'https?://[^"]+', lambda it: urls.get(it[0], it[0]), path.read_text())
        path.write_text(re.sub(r"(?m)^(listen|certificate) = .*\n", "", text))


def build(workload: Path, site: Path) -> None:
    layout = read_json(site / FILE, Layout)
    replicas = range(layout.setup.replicas)
    share = Share([*(("authority", index) for index in replicas), ("mirror", 0)])
    alone = replace(layout, machines={LOOPBACK: share}, writer=LOOPBACK, faults={})
    with tempfile.TemporaryDirectory(dir=site) as folder, guard(scratch := Path(folder)):
        write_json(scratch / FILE, replace(alone, setup=replace(layout.setup, warm=0)))
        (scratch / real_installs.FOLDER).symlink_to(site / real_installs.FOLDER)
        _move_to_loopback(shutil.copytree(site / CLUSTER, scratch / CLUSTER))
        job = Job(str(scratch / FILE), LOOPBACK, folder, str(scratch / "out"), str(workload))
        runner = Runner(Machine(job), Options())
        runner.run(runner.stage(), keep_nodes=True)
        runner.nodes.cluster.down()
        (site / CATALOG).mkdir()
        for name in (f"authority-{index}" for index in replicas):
            Path(runner.machine.deployment.node_config(name).dir).rename(site / CATALOG / name)
    write_json(site / FILE, replace(layout, prebuilt=True))


def reuse(earlier: Path, site: Path) -> None:
    """Take over another layout's keys, and with them its built catalog."""
    old, new = (read_json(it / FILE, Layout) for it in (earlier, site))
    if not old.prebuilt:
        raise KeelError(f"{earlier} was not prepared with --build-catalog")
    if (old.contents, old.real) != (new.contents, new.real):
        raise KeelError(f"{earlier} has another catalog, or other real projects")
    if Deployment(earlier / CLUSTER).topology != Deployment(site / CLUSTER).topology:
        raise KeelError(f"{earlier} has other nodes, or another deadline")
    shutil.rmtree(site / CLUSTER)
    shutil.copytree(earlier / CLUSTER, site / CLUSTER)
    (site / CATALOG).symlink_to(earlier / CATALOG)
    write_json(site / FILE, replace(new, prebuilt=True))
