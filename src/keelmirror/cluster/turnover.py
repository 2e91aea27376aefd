"""Making a folder's nodes fit a change of members. Each step may be repeated."""

import shutil
from pathlib import Path

from keelmirror.cluster.deployment import Deployment, DeploymentRecord
from keelmirror.cluster.local import LocalCluster
from keelmirror.cluster.topology import Node
from keelmirror.verify.roots import Root


def old_data(deployment: Deployment, name: str) -> Path:
    """Where a local replica's data goes when it is replaced."""
    version = Root(deployment.record.newest_root.encode()).version
    return Path(f"{deployment.node_config(name).dir}.before-root-{version}")


def replaced_replicas(deployment: Deployment, before: DeploymentRecord) -> list[Node]:
    """Those with a new key and a new token. Either alone is only a rotation."""
    return [
        node
        for node in deployment.record.topology.of("authority")
        if before.tokens[f"node:{node.name}"] != deployment.record.tokens[f"node:{node.name}"]
        and before.replica_keys[node.name] != deployment.record.replica_keys[node.name]
    ]


def retire_nodes(deployment: Deployment, before: DeploymentRecord) -> list[str]:
    """Stop what was removed or replaced. Returns the nodes that are new."""
    was = {node.name for node in before.topology.nodes}
    now = [node.name for node in deployment.topology.nodes]
    removed = was.difference(now)
    replaced = [node.name for node in replaced_replicas(deployment, before)]
    for name in replaced:  # its new port may need a privilege
        deployment.renew_unit(name, before.topology, deployment.topology)
    if deployment.is_local:
        (cluster := LocalCluster(deployment)).down([*removed, *replaced])
        for name in replaced:
            data, aside = Path(deployment.node_config(name).dir), old_data(deployment, name)
            if data.exists() and not aside.exists():
                data.rename(aside)
        cluster.write_manifest()
    for folder in filter(Path.exists, map(deployment.node_folder, removed)):
        shutil.rmtree(folder)
    return [name for name in now if name not in was or name in replaced]


def start_nodes(deployment: Deployment, names: list[str]) -> list[str]:
    """If `keel up` runs them. It does not wait until they serve."""
    if not deployment.is_local:
        return []
    running = (cluster := LocalCluster(deployment)).running(names)
    for name in names:
        if name not in running:
            cluster.start(name)
    cluster.write_manifest()
    return names
