"""Comparing a topology file with a deployed cluster, and bringing the folder to it.

The file changes what it has declared. What it has never named stays: a node from `keel admin
add-mirror`, the stores of `keel admin set-stores`, and intake's settings in a node.toml.
"""

from collections.abc import Collection
from dataclasses import dataclass, field
from functools import partial, reduce
from typing import Any, Literal

import msgspec
from msgspec.structs import asdict, astuple, replace

from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.operations import Operator, require_unused_addresses
from keelmirror.cluster.store_changes import NEW_STORES, Stores, require_majority
from keelmirror.cluster.topology import Node, Topology
from keelmirror.config import DATE_SUFFIX, IntakeConfig, NodeConfig, StoreConfig, read_toml
from keelmirror.disk import replace_file
from keelmirror.errors import KeelError
from keelmirror.node.monitor import LISTS
from keelmirror.trust.tokens import token_id

APPLIED = "applied.json"


class Steps(msgspec.Struct):
    """The names of the nodes whose machines the operator has to see to."""

    added: list[str] = []
    changed: list[str] = []
    removed: list[str] = []


class _Applied(msgspec.Struct):
    format: Literal[1]
    nodes: set[str]  # that the last applied file named
    withdrawn: set[str] | None = None  # the ids of the nodes' tokens that had ended by then
    untold: Steps = msgspec.field(default_factory=Steps)  # of a command that was interrupted


@dataclass
class Change:
    topology: Topology  # afterwards
    declared: set[str]
    file_stores: Stores
    added: list[Node] = field(default_factory=list)
    removed: list[Node] = field(default_factory=list)
    changed: list[Node] = field(default_factory=list)  # whose files have to be copied again
    intakes: dict[str, tuple[IntakeConfig, IntakeConfig]] = field(default_factory=dict)  # by node
    first_intakes: dict[str, IntakeConfig] = field(default_factory=dict)  # of the added ones
    notes: list[str] = field(default_factory=list)  # on the stores, and on what stays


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
    change = Change(wanted, {node.name for node in wanted.nodes}, wanted.stores)
    nodes = _nodes(deployment, wanted, change)
    require_unused_addresses(deployment.record, change.added)
    if set(old.of("mirror")) <= set(change.removed):
        raise KeelError(
            "no mirror would be left that the machines know\nnext: keep one until the new ones"
            " serve and the machines have the new client.toml"
        )
    stores = _stores(deployment, wanted.stores, change.notes)
    change.topology = new = replace(wanted, nodes=tuple(nodes), stores=stores).checked()
    _plan_intakes(deployment, change)
    for node in (it for it in nodes if it not in change.added):
        has_new_stores = node.role == "authority" and stores != old.stores
        is_same = node == old.node(node.name) and new.program == old.program
        if has_new_stores or node.name in change.intakes or not is_same:
            change.changed.append(node)
    return change


def _stores(deployment: Deployment, wanted: Stores, notes: list[str]) -> Stores:
    """The present ones, with what the file has changed since the last one."""
    present, last = deployment.topology.stores, deployment.file_stores
    if present and not wanted:
        notes.append("the object stores stay, although the file names none")
        return present
    base, own, new = ({it.name: it for it in each} for each in (last or (), present, wanted))
    if last is None and own != new:
        # Each `--apply` of 0.6.0 took the file's stores whole.
        is_files = _written(deployment, APPLIED) >= _written(deployment, NEW_STORES)
        if not (is_files and {it.place for it in present} <= {it.place for it in wanted}):
            raise KeelError(
                "the stores differ from the file's, and 0.6.0 did not note which are the later"
                "\nnext: correct the file, or change them with `keel admin set-stores` this once"
            )
    base = own if last is None else base
    merged = {name: it for name, it in own.items() if name in new or name not in base}
    for name, store in new.items():
        if name in own and name in base and base[name].place == own[name].place:
            fields = zip(*map(astuple, (base[name], own[name], store)), strict=True)
            merged[name] = StoreConfig(*(_merged(*it) for it in fields))
        elif store != base.get(name) and (name not in base or store.place != base[name].place):
            merged[name] = store
    before, after = ({it.place: it.name for it in each.values()} for each in (own, merged))
    notes += (f"add the store {name} at {at}" for at, name in after.items() if at not in before)
    notes += (f"remove the store {name} at {at}" for at, name in before.items() if at not in after)
    if names := sorted(it for it in {*merged, *new} if merged.get(it) != new.get(it)):
        notes.append(
            f"the stores {', '.join(names)} stay as `keel admin set-stores` left them:"
            " correct the file"
        )
    return tuple(merged.values())


def _written(deployment: Deployment, name: str) -> int:
    """When a file of the folder was, in milliseconds, or 0."""
    path = deployment.folder / name
    return path.stat().st_mtime_ns // 1_000_000 if path.exists() else 0


def _plan_intakes(deployment: Deployment, change: Change) -> None:
    """What was written into a node's own file outlasts that node, and a new one gets it too."""
    base, new = deployment.topology.intake, change.topology
    if not base:
        return
    owns = {
        node: (read_toml(deployment.node_file(node.name), NodeConfig).intake or base).checked()
        for node in deployment.topology.of("intake")
    }
    leaving = [own for node, own in owns.items() if node in change.removed]
    if not (new.intake and new.of("intake")):
        change.notes += (
            f"{node.name} goes with the settings in its node.toml, such as {it}"
            for node, own in owns.items()
            for it in (*own.reserved, *own.feeds, *own.upstreams)
            if it not in (*base.reserved, *base.feeds, *base.upstreams)
        )
        return
    by_name = {node.name: own for node, own in owns.items()}
    for node in new.of("intake") if owns else ():
        own = by_name.get(node.name)
        first, *others = [own, *leaving] if own else owns.values()
        joined = reduce(partial(_with_additions, base), others, first)
        merged = merged_intake(base, joined, new.intake)
        if not own:
            change.first_intakes[node.name] = merged
        elif merged != own or [*merged.upstreams] != [*own.upstreams]:
            change.intakes[node.name] = own, merged


def _with_additions(base: IntakeConfig, own: IntakeConfig, other: IntakeConfig) -> IntakeConfig:
    """One node's settings, with what another has more than `base`."""

    def added(old: Any, ours: Any, theirs: Any) -> Any:
        if theirs == old:
            return ours
        if isinstance(ours, dict):
            new = {key: it for key, it in theirs.items() if it != old.get(key)}
            values = ours | {
                key: added(old.get(key, type(it)()), ours[key], it) if key in ours else it
                for key, it in new.items()
            }
            order = _woven([*ours], [it for it in theirs if it in values], ahead=False)
            return {key: values[key] for key in order}
        if isinstance(ours, tuple):
            return tuple(dict.fromkeys((*ours, *(it for it in theirs if it not in old))))
        return ours

    fields = zip(*map(astuple, (base, own, other)), strict=True)
    joined = IntakeConfig(*(added(*it) for it in fields))
    return replace(joined, min_age=max(own.min_age, other.min_age))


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
    # What an interrupted `--apply` has removed, the file may add again.
    removed = (declared | _shut_out(deployment)).difference(_applied(deployment).untold.removed)
    for new in named.values():
        if new.name in removed:  # its machine may be a stranger's by now
            change.notes.append(
                f"{new.name} stays removed, as `keel admin` left it: correct the file. To add it"
                " again, first apply a file without it"
            )
        else:
            change.added.append(new)
    return [*nodes, *change.added]


def _applied(deployment: Deployment) -> _Applied:
    record, path = deployment.record, deployment.folder / APPLIED
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Applied)
    except msgspec.DecodeError as error:
        raise KeelError(f"{path}: {error}") from None
    except FileNotFoundError:
        sent = {op.name for op in record.sent}
        later = {holder for holder, token in record.tokens.items() if token_id(token) in sent}
        holders = {grant.name for grant in record.grants.values()} - later
        return _Applied(1, {it.removeprefix("node:") for it in holders if it.startswith("node:")})


def _declared(deployment: Deployment) -> set[str]:
    """The nodes that the last file named, whether or not they have been removed since."""
    intakes = {node.name for node in deployment.record.topology.of("intake")}  # only a file adds
    return _applied(deployment).nodes | intakes


def _withdrawn(deployment: Deployment) -> dict[str, str]:
    """The nodes' tokens that have ended: by id, each one's node."""
    grants = deployment.record.grants.items()
    ended = ((key, it.name) for key, it in grants if it.name.startswith("node:") and not it.scopes)
    return {key: name.removeprefix("node:") for key, name in ended}


def _shut_out(deployment: Deployment) -> set[str]:
    """The nodes whose tokens have ended since the last file, which may have been written before."""
    known = _known_withdrawn(deployment)
    return {name for key, name in _withdrawn(deployment).items() if key not in known}


def _known_withdrawn(deployment: Deployment) -> set[str]:
    """0.6.0 noted none. They are all from before its last file, if the lists of members are."""
    if (known := _applied(deployment).withdrawn) is not None:
        return known
    names = {it + DATE_SUFFIX for it in LISTS.values()}
    listed = max((int(it.value) for it in deployment.record.sent if it.name in names), default=0)
    return {*_withdrawn(deployment)} if listed <= _written(deployment, APPLIED) else set()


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


def _ordered(base: Collection[str], own: Collection[str], wanted: Collection[str]) -> list[str]:
    """The first upstream that has a name supplies it, so a node's own order stays if it can."""
    if [it for it in wanted if it in base] == [it for it in base if it in wanted]:
        return _woven([*own], [*wanted], ahead=False)
    return _woven([*wanted], [*own], ahead=True)


def _woven(order: list[str], other: list[str], *, ahead: bool) -> list[str]:
    """With the keys that only `other` has, each before all that follow it there.

    With `ahead`, it goes no further back than it was, and otherwise as far back as it can.
    """
    found = [*order]
    for at in reversed(range(len(other))):
        if other[at] not in found:
            places = [found.index(it) for it in other[at + 1 :]]
            known = [found.index(it) + 1 for it in other[:at] if it in found and ahead]
            found.insert(min([*places, max(known, default=0) if ahead else len(found)]), other[at])
    return found


def _merged(base: Any, own: Any, wanted: Any) -> Any:
    if isinstance(wanted, dict):
        if [*wanted.items()] == [*base.items()]:
            return own
        kept = {key: it for key, it in own.items() if key not in base and key not in wanted}
        taken = (key for key in wanted if key in own or wanted[key] != base.get(key))
        values = kept | {
            key: _merged(base.get(key, type(wanted[key])()), own.get(key, wanted[key]), wanted[key])
            for key in taken
        }
        return {key: values[key] for key in _ordered(base, own, wanted) if key in values}
    if isinstance(wanted, tuple):
        staying = (it for it in own if it in wanted or it not in base)
        return tuple(dict.fromkeys((*staying, *(it for it in wanted if it not in base))))
    return own if wanted == base else wanted


def apply(operator: Operator, change: Change) -> Steps:
    """If it is interrupted, planning and applying the same file again finishes it.

    Until `note_told`, the steps that it returns are returned again.
    """
    deployment, new, last = operator.deployment, change.topology, _applied(operator.deployment)
    operator.require_keys_for(change.added, change.removed)
    has_new_stores = new.stores != deployment.topology.stores
    if has_new_stores and not deployment.is_local:
        require_majority(deployment.client_config(admin=True))
    steps = _steps(last.untold, change)
    # Before the new nodes' tokens are sent, which would make the others look declared or not.
    _note(deployment, _Applied(1, _declared(deployment), _known_withdrawn(deployment), steps))
    if has_new_stores:
        if (known := deployment.file_stores) is not None:
            deployment.note(file_stores=known)
        deployment.store_stores(new.stores)
    deployment.note(file_stores=change.file_stores, first_intakes=change.first_intakes)
    intakes = {name: after for name, (_, after) in change.intakes.items()}
    deployment.reconfigure(new, intakes)
    if change.added or change.removed:
        operator.change_members(change.added, change.removed, new.intake)
    deployment.note(first_intakes={})
    _note(deployment, _Applied(1, change.declared, {*_withdrawn(deployment)}, steps))
    return steps


def _steps(earlier: Steps, change: Change) -> Steps:
    members = {it.name for it in change.topology.nodes}

    def names(before: list[str], nodes: list[Node], are_members: bool) -> list[str]:
        both = dict.fromkeys((*before, *(it.name for it in nodes)))
        return [it for it in both if (it in members) == are_members]

    return Steps(
        names(earlier.added, change.added, True),
        names(earlier.changed, change.changed, True),
        names(earlier.removed, change.removed, False),
    )


def note_told(deployment: Deployment) -> None:
    with deployment.changing():
        _note(deployment, replace(_applied(deployment), untold=Steps()))


def _note(deployment: Deployment, applied: _Applied) -> None:
    replace_file(deployment.folder / APPLIED, msgspec.json.encode(applied))
