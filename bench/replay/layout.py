"""Which machine runs what, and the folder that all machines get before a run."""

import shutil
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path
from typing import Literal

import msgspec

from bench.history import Setup
from bench.replay.network import address
from bench.replay.plan import Contents, write_plan
from bench.replay.schedule import Place, Schedule, Who
from bench.workload import REGIONS, Fault, Link, Manifest, Role, Workload, write_json
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import local_data
from keelmirror.cluster.ports import free_ports
from keelmirror.cluster.topology import Node, Topology, signers_for
from keelmirror.errors import KeelError
from keelmirror.wire.calls import is_loopback

FILE = "layout.json"
CLUSTER = "cluster"
CATALOG = "catalog"  # each replica's data, if it was built beforehand
LOOPBACK = "127.0.0.1"
FIRST_PORT = 10000
OVERTIME = 30  # seconds for which a fault may outlast the load

Groups = Sequence[Sequence[str]]


@dataclass(frozen=True)
class Hosts:
    """Host names in groups. Region r uses group r, wrapping around, and its hosts in turn."""

    authorities: Groups = ((LOOPBACK,),)
    mirrors: Groups = ((LOOPBACK,),)
    load: Groups = ((LOOPBACK,),)
    writer: str = ""  # imports the catalog and makes the writes; by default the first load host


class Share(msgspec.Struct, omit_defaults=True):
    """One machine's part."""

    nodes: list[Who] = []
    clients: list[int] = []
    relay_port: int = 0
    signers: list[str] = []  # by name, since no workload's fault is aimed at one


class Layout(msgspec.Struct, kw_only=True):
    format: Literal[1] = 1
    manifest: Manifest
    setup: Setup
    contents: Contents
    horizon: float  # when the last event has started
    last_revoke: float
    files_per_s: float
    writer: str
    machines: dict[str, Share]
    places: list[Place]
    faults: dict[int, Fault]  # by event, with their indexes wrapped
    real: list[str] = []  # the projects whose whole installs are timed beside the load
    prebuilt: bool = False

    @property
    def calm(self) -> float:
        """When the last fault has ended too."""
        links = (link.at + link.seconds for link in self.manifest.slow_links)
        return max([self.horizon, *links, *(fault.ends for fault in self.faults.values())])

    @property
    def hosts(self) -> dict[str, str]:
        """By node."""
        return {node_name(place.who): place.host for place in self.places}

    @property
    def slow_links(self) -> list[Link]:
        """Between addresses."""
        hosts = self.hosts | {"": ""}
        return [
            msgspec.structs.replace(link, node=hosts[link.node], peer=hosts[link.peer])
            for link in self.manifest.slow_links
        ]

    def share(self, machine: str) -> Share:
        if machine not in self.machines:
            raise KeelError(f"the layout has no machine named {machine!r}")
        return self.machines[machine]

    def schedule(self, machine: str) -> Schedule:
        return Schedule(list(self.faults.values()), self.places, self.share(machine).relay_port)


def node_name(who: tuple[str, int]) -> str:
    return f"{who[0]}-{who[1]}"


def _deal(groups: Groups, regions: Sequence[int]) -> Iterator[str]:
    turns = [cycle(group) for group in groups]
    return (next(turns[region % REGIONS % len(turns)]) for region in regions)


def prepare(
    workload: Workload,
    folder: Path,
    hosts: Hosts,
    setup: Setup,
    port: int = 0,
    real: Sequence[str] = (),
    kept_ports: Sequence[int] = (),
) -> Layout:
    """Write the layout, the cluster's keys and configurations, and the plan."""
    manifest = workload.manifest
    groups = (*hosts.authorities, *hosts.mirrors, *hosts.load)
    writer = hosts.writer or hosts.load[0][0]
    machines = {host: Share() for host in (*(host for group in groups for host in group), writer)}
    local = all(map(is_loopback, machines))
    setup = msgspec.structs.replace(setup, machines=len(machines), tls=setup.tls or not local)

    apart = sorted({name for it in manifest.slow_links for name in (it.node, it.peer)} - {""})
    if apart and not setup.distance:
        raise KeelError("a workload with slow_links needs `replay --distance`")

    def site(name: str, region: int, host: str) -> str:
        number = apart.index(name) + 1 if name in apart else 0
        return address(region, number) if setup.distance else host

    # No two nodes have the same port, so a port is enough to tell where a connection leads.
    signers = [*range(min(manifest.mirrors, REGIONS))] * signers_for(setup.replicas)  # by region
    mirrors = manifest.mirror_regions
    wanted = setup.replicas + len(mirrors) + len(signers) + (len(machines) if local else 1)
    first = port or FIRST_PORT
    ports = free_ports(wanted) if local and not port else list(range(first, first + wanted))
    ports[: len(kept_ports)] = kept_ports  # the nodes' of an earlier layout
    nodes, places, scheme = [], [], "https" if setup.tls else "http"
    roles: list[tuple[Role, Sequence[int], Groups]] = [
        ("authority", range(setup.replicas), hosts.authorities),
        ("mirror", mirrors, hosts.mirrors),
    ]
    for role, regions, among in roles:
        for index, host in enumerate(_deal(among, regions)):
            name, region = node_name((role, index)), f"region-{regions[index]}"
            url = f"{scheme}://{(at := site(name, regions[index], host))}:{ports[0]}"
            workers = setup.workers if role == "mirror" else 0
            nodes.append(Node(role, name, url, region, dir=local_data(name), workers=workers))
            places.append(Place((role, index), at, ports.pop(0)))
            machines[host].nodes.append((role, index))
    for index, host in enumerate(_deal(hosts.mirrors, signers)):
        at = site(name := f"signer-{index}", signers[index], host)
        url = f"{scheme}://{at}:{ports[0]}"
        nodes.append(Node("signer", name, url, f"region-{signers[index]}", dir=local_data(name)))
        places.append(Place(("signer", index), at, ports.pop(0)))
        machines[host].signers.append(name)
    if unknown := {*apart} - {node.name for node in nodes}:
        raise KeelError(f"slow_links names {min(unknown)}, which is no node")
    for share, relay_port in zip(machines.values(), cycle(ports)):
        share.relay_port = relay_port
    usual = [client % manifest.mirrors for client in range(manifest.clients)]
    for client, host in enumerate(_deal(hosts.load, usual)):
        machines[host].clients.append(client)

    faults = {}
    for number, fault in workload.of_type(Fault).items():
        cut = max(0, fault.ends - workload.horizon - OVERTIME)
        _, index = fault.victim(manifest, setup.replicas)
        faults[number] = msgspec.structs.replace(fault, index=index, seconds=fault.seconds - cut)
    events = workload.events.values()
    layout = Layout(
        manifest=manifest,
        setup=setup,
        contents=Contents.of(workload.catalog),
        horizon=workload.horizon,
        last_revoke=max((event.at for event in events if event.op == "revoke"), default=0),
        files_per_s=workload.installed_files / max(workload.horizon, 1),
        writer=writer,
        machines=machines,
        places=places,
        faults=faults,
        real=list(real),
    )
    Deployment.create(folder / CLUSTER, Topology(tuple(nodes), manifest.deadline_seconds))
    shutil.rmtree(folder / CLUSTER / "offline")  # a run needs neither the root keys nor the CA's
    write_plan(workload, folder)
    write_json(folder / FILE, layout)
    return layout
