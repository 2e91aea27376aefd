"""Asking every node how it is, and drawing conclusions. Installs never rely on any of this."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from statistics import median_high
from typing import TypeVar

import msgspec
from packaging.version import InvalidVersion, Version

from keelmirror.config import ClientConfig, Peer
from keelmirror.errors import TOO_OLD, BadAnswer, inert
from keelmirror.trust.tokens import auditing_token, reading_token
from keelmirror.verify.beats import lifetime_ms, period
from keelmirror.verify.leaves import FORMAT, PREVIOUS_FORMAT
from keelmirror.wire.calls import NODE_FAILURES, describe
from keelmirror.wire.census import CENSUS, SAMPLE, Census
from keelmirror.wire.gateways import GATEWAYS, HeardGateway, HeardGateways, heartbeat_period
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import STATUS, Status, decode

T = TypeVar("T")

STRAGGLER_SECONDS = 3  # how long to wait for the other nodes, once one has answered
LATE_PERIODS = 3
SILENT_SECONDS = 15  # at least, before a gateway counts as giving no status
UNSAID_SOFTWARE = "before 0.3.0"
FIRST_READERS = {FORMAT: Version("0.6.0.dev0"), PREVIOUS_FORMAT: Version("0.5.0")}
MAX_WARNINGS, MAX_WARNING = 100, 2000  # of one node, and characters of one
DAY = 86400
WARNING_DAYS = 90  # before the root or a certificate expires

STORES_DIFFER = "the replicas name different object stores: give each its new node.toml"


class NodeHealth(msgspec.Struct):
    name: str
    role: str
    region: str
    url: str
    state: str = "unreachable"  # or serving, catching up, or a replica's part in the consensus
    serving: bool = False
    version: int | None = None
    lag: int | None = None  # versions behind the newest
    beat_age: float | None = None  # seconds
    error: str | None = None
    software: str | None = None
    disk: str | None = None  # a replica's: current, unproven, old or empty
    stores: dict[str, bool] = {}  # a replica's: whether each object store works for it
    store_backlog: int = 0
    format: int | None = None  # of its catalog


class Health(msgspec.Struct):
    leader: str | None
    version: int | None
    beat_age: float | None
    root_expires: float | None  # seconds since 1970
    nodes: list[NodeHealth]
    warnings: list[str]
    machines: dict[str, int] = {}  # that have fetched in the last day, by their software
    last_fetched: dict[str, int] = {}  # when, of each software whose count is exact


def format_read_by(software: str) -> int:
    """The latest format of the catalog, or 0 for a release that cannot run beside this one."""
    with suppress(InvalidVersion):
        return next((it for it, first in FIRST_READERS.items() if Version(software) >= first), 0)
    return 0


def catalog_format(nodes: Sequence[NodeHealth]) -> int:
    """By the replicas' word if they were asked. 0 if nobody says."""
    replicas = [it for it in nodes if it.role == "authority"]
    return max((it.format or 0 for it in replicas or nodes), default=0)


def read_status(raw: bytes) -> Status:
    """Mirrors are not trusted, so one's answer must not spoil or crowd out the others'."""
    try:
        status = msgspec.json.decode(raw, type=Status)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise BadAnswer(f"its status is malformed: {error}") from None
    figures = status.version, status.dated, status.root_expires, status.certificate_expires
    if not all(0 <= figure < 1 << 63 for figure in figures):
        raise BadAnswer("its status has figures that are out of range")
    status.warnings = [warning[:MAX_WARNING] for warning in status.warnings[:MAX_WARNINGS]]
    return status


def _wait_only_for_stragglers(limit: asyncio.Timeout) -> None:
    if not limit.expired():
        soon = asyncio.get_running_loop().time() + STRAGGLER_SECONDS
        limit.reschedule(min(limit.when() or 0, soon))


async def ask_all(config: ClientConfig, urls: Sequence[str], timeout: float) -> list[Status | str]:
    """Each node's status, or why there is none."""
    caller = Caller(reading_token(config.token), config.ca)
    answers: list[Status | str] = [describe(TimeoutError())] * len(urls)

    async def ask(position: int, limit: asyncio.Timeout) -> None:
        try:
            raw = await caller.read(urls[position], STATUS, patience=timeout)
            answers[position] = read_status(raw)
        except NODE_FAILURES as error:
            answers[position] = describe(error)
        else:
            _wait_only_for_stragglers(limit)

    try:
        async with asyncio.timeout(timeout) as limit:
            await asyncio.gather(*(ask(position, limit) for position in range(len(urls))))
    except TimeoutError:
        pass
    finally:
        await caller.close()
    return answers


async def survey(config: ClientConfig, timeout: float) -> Health:
    peers = [("authority", peer) for peer in config.authorities]
    peers += [("mirror", peer) for peer in config.mirrors]
    peers += [("intake", peer) for peer in config.intakes]
    peers += [("signer", peer) for peer in config.signers]
    now = time.time()  # before the wait for stragglers, which must not age the others' beats
    answers = await ask_all(config, [peer.url for _, peer in peers], timeout)
    health = assess(peers, answers, config.max_age, now)
    mirrors = [node.url for node in health.nodes if node.role == "mirror" and not node.error]
    (census, _), heard = await asyncio.gather(
        take_census(config, mirrors, CENSUS, timeout),
        _ask_mirrors(config, mirrors, GATEWAYS, HeardGateways, timeout),
    )
    add_gateways(health, [it for part in heard for it in part], config.max_age)
    health.machines = {name or UNSAID_SOFTWARE: count for name, count in census.counts().items()}
    health.last_fetched = {
        name or UNSAID_SOFTWARE: max(sample.values()) // 1000
        for name, sample in census.samples.items()
        if 0 < len(sample) < SAMPLE
    }
    return health


async def take_census(
    config: ClientConfig, mirrors: Sequence[str], path: str, timeout: float
) -> tuple[Census, int]:
    """The mirrors' counts together, and how many gave one."""
    shown = reading_token if path == CENSUS else auditing_token
    parts = await _ask_mirrors(config, mirrors, path, Census, timeout, shown)
    return Census.join(parts), len(parts)


async def _ask_mirrors(
    config: ClientConfig,
    mirrors: Sequence[str],
    path: str,
    shape: type[T],
    timeout: float,
    shown: Callable[[str], str] = reading_token,
) -> list[T]:
    """Stragglers are left out."""
    caller, parts = Caller(shown(config.token), config.ca), []

    async def ask(url: str, limit: asyncio.Timeout) -> None:
        with suppress(*NODE_FAILURES):
            parts.append(decode(await caller.read(url, path, patience=timeout), shape))
            _wait_only_for_stragglers(limit)

    try:
        async with asyncio.timeout(timeout) as limit:
            await asyncio.gather(*(ask(url, limit) for url in mirrors))
    except TimeoutError:
        pass
    finally:
        await caller.close()
    return parts


def add_gateways(health: Health, heard: Sequence[HeardGateway], max_age: float) -> None:
    """By their last heartbeats, so their versions and beats may be a period out of date."""
    latest = {it.key: it for it in sorted(heard, key=lambda it: -it.age)}
    silent_after = max(LATE_PERIODS * heartbeat_period(max_age), SILENT_SECONDS)
    for gateway in (it for _, it in sorted(latest.items()) if not it.said.has_left):
        said, host = gateway.said, gateway.address
        url = f"http{'s' * said.tls}://{f'[{host}]' if ':' in host else host}:{said.port}"
        node = NodeHealth(inert(gateway.name), "gateway", "", url, software=said.software)
        health.nodes.append(node)
        if gateway.age > silent_after:
            node.error = f"no mirror has heard from it for {gateway.age:.0f} s"
            health.warnings.append(f"the gateway {node.name} gives no status: {node.error}")
            continue
        node.serving, node.state = said.serving, "serving" if said.serving else "stale"
        node.version = said.version
        node.beat_age = max(0, round(time.time() - said.dated / 1000, 3)) if said.dated else None
        if not said.serving:
            health.warnings.append(f"the gateway {node.name} has no fresh metadata")


def assess(
    peers: Sequence[tuple[str, Peer]], answers: Sequence[Status | str], max_age: float, now: float
) -> Health:
    known = [answer for answer in answers if isinstance(answer, Status)]
    newest = max((it.version for it in known if it.role != "signer"), default=None)
    # This machine's clock may be slow. A mirror may lie, so the mirrors' middle date counts.
    dates = [
        it.dated
        for (role, _), it in zip(peers, answers, strict=True)
        if role == "authority" and isinstance(it, Status)
    ]
    middle = median_high([it.dated for it in known if it.role == "mirror"] or [0])
    now = max(now, max(dates, default=middle) / 1000)
    nodes, warnings = [], []
    for (role, peer), answer in zip(peers, answers, strict=True):
        nodes.append(node := NodeHealth(peer.name or peer.url, role, peer.region, peer.url))
        if isinstance(answer, str):
            node.error = answer
            warnings.append(f"{node.name} gives no status: {answer}")
            continue
        node.name, node.region = peer.name or answer.name, peer.region or answer.region
        node.serving = answer.serving
        node.state = answer.state or ("serving" if answer.serving else "catching up")
        node.software, node.disk = answer.software or UNSAID_SOFTWARE, answer.disk or None
        node.format = answer.format or None
        node.stores, node.store_backlog = answer.stores, answer.store_backlog
        if role != "signer":  # which has no catalog
            node.version, node.lag = answer.version, (newest or 0) - answer.version
        node.beat_age = max(0, round(now - answer.dated / 1000, 3)) if answer.dated else None
        warnings += [f"{node.name}: {warning}" for warning in answer.warnings]
        if answer.certificate_expires and (end := _ending(answer.certificate_expires / 1000, now)):
            warnings.append(f"{node.name}'s certificate {end}: run `keel admin renew-certificates`")
        if not answer.serving:
            warnings.append(f"{node.name} is not serving yet")

    warnings += _release_warnings(nodes)
    leader = leader_of(known, sum(role == "authority" for role, _ in peers))
    replicas = [node for node in nodes if node.role == "authority"]
    restored = any(it.awaits_restore for it in known if it.role == "authority")
    if leader is None and peers[0][0] == "authority":
        warnings.append("the authority has no leader, so nothing can be published or revoked")
        warnings += [] if restored else _way_to_a_majority(replicas)
    warnings += _way_past_the_absent(replicas) if restored else []
    names = {frozenset(it.stores) for it in nodes if it.role == "authority" and not it.error}
    places = {frozenset(it.places) for it in known if it.role == "authority" and it.places}
    if len(names) > 1 or len(places) > 1:
        warnings.append(STORES_DIFFER)
    ages = {node.name: node.beat_age for node in nodes if node.beat_age is not None}
    age = min(ages.values(), default=None)
    warnings += _age_warnings(ages, max_age)
    expires = max((status.root_expires / 1000 for status in known), default=None)
    if expires is not None and (end := _ending(expires, now)):
        warnings.append(f"the root {end}, and installs stop with it: run `keel admin renew-root`")
    return Health(leader, newest, age, expires, nodes, warnings)


def _release_warnings(nodes: Sequence[NodeHealth]) -> list[str]:
    format, warnings = catalog_format(nodes), []
    for name, software in ((it.name, it.software) for it in nodes if it.software):
        if not (reads := format_read_by(software)):
            warnings.append(f"{name} {TOO_OLD}")
        elif reads < format:
            warnings.append(f"{name} runs {software}, which cannot read the catalog: upgrade it")
    return warnings


def _way_past_the_absent(replicas: Sequence[NodeHealth]) -> list[str]:
    """A restore waits for every replica, since any may have a revocation that it lacks."""
    down = [node.name for node in replicas if node.error]
    running = [node.name for node in replicas if not node.error]
    advice = f"the restored cluster is waiting for every replica: start {', '.join(down)}"
    if len(running) > len(down):
        advice += ". If they are gone, and the cluster is to go on from the restore,"
        advice += f" run `keel vouch {' '.join(running)}`"
    return [advice] if down else []


def _way_to_a_majority(replicas: Sequence[NodeHealth]) -> list[str]:
    """What a person can do, if the replicas that run cannot go on by themselves."""
    majority, down = len(replicas) // 2 + 1, [node.name for node in replicas if node.error]
    running = [node for node in replicas if not node.error]
    trusted = [node for node in running if node.state != "recovering" or node.disk == "current"]
    if len(trusted) >= majority or not down or not running:
        return []
    unfit = "old", "empty"
    unproven = [node.name for node in running if node not in trusted and node.disk not in unfit]
    lines = [
        f"{node.name}'s disk is {'an older copy' if node.disk == 'old' else 'empty'}"
        for node in running
        if node.disk in unfit
    ]
    advice = f"too few replicas can show that their disks are current: start {', '.join(down)}"
    if len(trusted) + len(unproven) >= majority:
        proviso = "no disk of these was put back from a copy"
        advice += f". If that cannot be done, and {proviso}, run `keel vouch {' '.join(unproven)}`"
    return [*lines, advice]


def _ending(expires: float, now: float) -> str | None:
    if expires - now >= WARNING_DAYS * DAY:
        return None
    return f"expires in {int((expires - now) / DAY)} days" if expires > now else "has expired"


def leader_of(known: Sequence[Status], replicas: int) -> str | None:
    if not replicas:  # a client's configuration has only the mirrors' word
        freshest = max(known, key=lambda status: status.index, default=None)
        return freshest.leader if freshest else None
    # A deposed leader may not know it yet, so it takes a majority.
    followed = [status.leader for status in known if status.role == "authority"]
    for status in known:
        if status.state == "leader" and followed.count(status.name) > replicas // 2:
            return status.name
    return None


def _age_warnings(ages: dict[str, float], max_age: float) -> list[str]:
    late, usable = LATE_PERIODS * period(max_age), lifetime_ms(max_age) / 1000
    newest = min(ages.values(), default=0)
    if newest > late:
        ends = "are refused" if newest >= usable else f"will be refused in {usable - newest:.0f} s"
        return [f"the newest beat is {newest:.0f} s old by this machine's clock: installs {ends}"]
    return [f"{name} lags: its beat is {age:.0f} s old" for name, age in ages.items() if age > late]
