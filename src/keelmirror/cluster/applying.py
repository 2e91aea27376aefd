"""Comparing a topology file with a deployed cluster, and bringing the folder to it.

The file changes what it has declared. What it has never named stays: a node from `keel admin
add-mirror`, the stores of `keel admin set-stores`, and intake's settings in a node.toml.
"""

from dataclasses import dataclass, field
from typing import Any, Literal

import msgspec
from msgspec.structs import asdict, replace

from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.operations import Operator
from keelmirror.cluster.store_changes import require_majority
from keelmirror.cluster.topology import Node, Topology
from keelmirror.config import IntakeConfig, NodeConfig, read_toml
from keelmirror.disk import replace_file
from keelmirror.errors import KeelError
from keelmirror.trust.tokens import token_id

APPLIED = "applied.json"


class _Applied(msgspec.Struct):
    format: Literal[1]
    nodes: set[str]  # that the last applied file named


@dataclass
class Change:
    topology: Topology  # afterwards
    declared: set[str]
    added: list[Node] = field(default_factory=list)
    removed: list[Node] = field(default_factory=list)
    changed: list[Node] = field(default_factory=list)  # whose files have to be copied again
    intakes: dict[str, tuple[IntakeConfig, IntakeConfig]] = field(default_factory=dict)  # by node
    notes: list[str] = field(default_factory=list)  # on what stays, although the file differs


def plan(deployment: Deployment, wanted: Topology) -> Change:
    """Raises KeelError if any part of it cannot be done."""
    old = deployment.topology
    if old.is_relative:
        raise KeelError("`keel up` made this cluster: change it with `keel up` and `keel admin`")
    if wanted.max_age != old.max_age:
        raise KeelError(f"max-age cannot change, since every machine has it: keep {old.max_age:g}")
    names = sorted(node.name for node in old.of("authority"))
    if names != sorted(node.name for node in wanted.of("authority")):
        raise KeelError(
            f"the replicas are fixed: keep {', '.join(names)}"
            "\nnext: to give one a new machine, run `keel admin replace-replica`"
        )
    change = Change(wanted, {node.name for node in wanted.nodes})
    nodes = _nodes(deployment, wanted, change)
    if set(old.of("mirror")) <= set(change.removed):
        raise KeelError(
            "no mirror would be left that the machines know\nnext: keep one until the new ones"
            " serve and the machines have the new client.toml"
        )
    if old.stores and not wanted.stores:
        change.notes.append("the object stores stay, although the file names none")
    stores = wanted.stores or old.stores
    change.topology = new = replace(wanted, nodes=tuple(nodes), stores=stores).checked()

    for node in (it for it in nodes if it not in change.added):
        if node.role == "intake" and old.intake and new.intake:
            own = read_toml(deployment.node_file(node.name), NodeConfig).intake or old.intake
            if (merged := merged_intake(old.intake, own.checked(), new.intake)) != own.checked():
                change.intakes[node.name] = own.checked(), merged
        has_new_stores = node.role == "authority" and stores != old.stores
        is_same = node == old.node(node.name) and new.program == old.program
        if has_new_stores or node.name in change.intakes or not is_same:
            change.changed.append(node)
    return change


def _nodes(deployment: Deployment, wanted: Topology, change: Change) -> list[Node]:
    """Those that stay keep their order, by which the replicas are numbered."""
    record, declared = deployment.record, _declared(deployment)
    named, nodes = {node.name: node for node in wanted.nodes}, []
    for old in record.topology.nodes:
        if (new := named.pop(old.name, None)) is None and old.name in declared:
            change.removed.append(old)
        elif new is None:
            change.notes.append(
                f"{old.name} stays, since `keel admin` added it: add it to the file"
            )
            nodes.append(old)
        elif new.url != old.url and new.url in record.moves.get(old.name, ()):
            change.notes.append(f"{old.name} has moved to {old.url}, and stays: correct the file")
            nodes.append(old)
        elif (new.role, new.url, new.region) != (old.role, old.url, old.region):
            step = "give the new node another name"
            if old.role == "authority":
                step = "to move a replica, run `keel admin replace-replica --url`"
            raise KeelError(f"the role, url and region of {old.name} cannot change\nnext: {step}")
        else:
            nodes.append(new)
    for new in named.values():
        if new.name in declared:  # its machine may be a stranger's by now
            change.notes.append(
                f"{new.name} stays removed, as `keel admin` left it: correct the file"
            )
        else:
            change.added.append(new)
    return [*nodes, *change.added]


def _declared(deployment: Deployment) -> set[str]:
    """The nodes that the last file named, whether or not they have been removed since."""
    record, path = deployment.record, deployment.folder / APPLIED
    intakes = {node.name for node in record.topology.of("intake")}  # which only a file adds
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Applied).nodes | intakes
    except msgspec.DecodeError as error:
        raise KeelError(f"{path}: {error}") from None
    except FileNotFoundError:
        sent = {op.name for op in record.sent}
        later = {holder for holder, token in record.tokens.items() if token_id(token) in sent}
        holders = {grant.name for grant in record.grants.values()} - later
        return {it.removeprefix("node:") for it in holders if it.startswith("node:")} | intakes


def merged_intake(base: IntakeConfig, own: IntakeConfig, wanted: IntakeConfig) -> IntakeConfig:
    """The file's changes to `base`, made to a node's `own` settings."""
    values = zip(asdict(base).items(), asdict(own).values(), asdict(wanted).values(), strict=True)
    merged = IntakeConfig(**{name: _merged(old, ours, new) for (name, old), ours, new in values})
    upstreams = merged.upstreams
    return replace(
        merged,
        upstream_names={key: it for key, it in merged.upstream_names.items() if key in upstreams},
        changes={key: it for key, it in merged.changes.items() if key in upstreams},
    ).checked()


def _merged(base: Any, own: Any, wanted: Any) -> Any:
    if isinstance(wanted, dict):
        if [*wanted.items()] == [*base.items()]:
            return own
        kept = {key: it for key, it in own.items() if key not in base and key not in wanted}
        taken = (key for key in wanted if key in own or wanted[key] != base.get(key))
        return {
            key: _merged(base.get(key, type(wanted[key])()), own.get(key, wanted[key]), wanted[key])
            for key in taken
        } | kept
    if isinstance(wanted, tuple):
        staying = (it for it in own if it in wanted or it not in base)
        return tuple(dict.fromkeys((*staying, *(it for it in wanted if it not in base))))
    return own if wanted == base else wanted


def apply(operator: Operator, change: Change) -> None:
    """If it is interrupted, planning and applying the same file again finishes it."""
    deployment, new = operator.deployment, change.topology
    operator.require_keys_for(change.added, change.removed)
    if new.stores != deployment.topology.stores:
        if not deployment.is_local:
            require_majority(deployment.client_config(admin=True))
        deployment.store_stores(new.stores)
    intakes = {name: after for name, (_, after) in change.intakes.items()}
    deployment.reconfigure(new, intakes)
    # Before the new nodes' tokens are sent, which would make the others look declared or not.
    _note_declared(deployment, _declared(deployment))
    if change.added or change.removed:
        operator.change_members(change.added, change.removed, new.intake)
    _note_declared(deployment, change.declared)


def _note_declared(deployment: Deployment, names: set[str]) -> None:
    replace_file(deployment.folder / APPLIED, msgspec.json.encode(_Applied(1, names)))
