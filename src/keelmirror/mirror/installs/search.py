"""Searching a mirror's install records. It runs in its own process, one at a time."""

import gc
import sqlite3
import sys
from collections import defaultdict
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import BadAnswer, KeelError
from keelmirror.mirror.access.gaps import Gap
from keelmirror.trust.restrictions import UNRESTRICTED, ReadAccess
from keelmirror.wire.installs import (
    DIGEST_BYTES,
    FOR_GOOD,
    MAX_MATCHES,
    InstallMatch,
    InstallMatches,
    unpack,
)

FEW = 8  # up to this many, looking for each one's bytes rules a list out sooner than reading it
MOST_NAMES = 2_000_000  # that are remembered to be unwanted


class Criterion(msgspec.Struct, array_like=True):
    """One wanted target, as far as a list can tell: by name, or by the bytes under any name."""

    start: int
    end: int
    names: list[tuple[str, str | None]]  # `ecosystem/project`, and a release id unless any will do
    digests: list[bytes]  # shortened
    is_file: bool  # then a name only counts for a package whose file is not known


class Question(msgspec.Struct):
    criteria: list[Criterion]
    since: int  # in milliseconds
    each: bool
    stops: list[int]
    access: ReadAccess = UNRESTRICTED  # the same bytes may have a name that the asker may not read


def release_id(ecosystem: str, version: str) -> str:
    """What a machine reports may be no version at all."""
    with suppress(KeyError, KeelError, ValueError):
        return ECOSYSTEMS[ecosystem].release_id(version)
    return version


class _Matcher:
    """Tells which wanted packages a list has. Most names recur, so each is judged once."""

    def __init__(self, criteria: list[Criterion], access: ReadAccess) -> None:
        self._criteria, self._access = criteria, access
        self._by_name = defaultdict[tuple[str, str | None], list[int]](list)
        self._by_digest = defaultdict[int, list[int]](list)
        for at, it in enumerate(criteria):
            for name in it.names:
                self._by_name[name].append(at)
            for digest in it.digests:
                self._by_digest[int.from_bytes(digest, sys.byteorder)].append(at)
        self._projects = {project for project, _ in self._by_name}
        digests = {digest for it in criteria for digest in it.digests}
        is_few = len(digests) + len(self._projects) <= FEW
        self._needles = ([f"{it} ".encode() for it in self._projects], digests) if is_few else None
        self._seen, self._named = set[bytes](), dict[bytes, list[int]]()
        self._numbers: dict[tuple[bytes, int], int | None] = {}
        self.found: list[tuple[str, list[int]]] = []

    def among(self, packed: bytes) -> frozenset[int]:
        """Positions in `found`. Raises BadAnswer."""
        text, joined = unpack(packed)
        if self._needles and not (
            any(it in text for it in self._needles[0])
            or any(it in joined for it in self._needles[1])
        ):
            return frozenset()
        names, digests = text.split(b"\n") if joined else [], memoryview(joined).cast("Q")
        if len(self._seen) > MOST_NAMES:
            self._seen.clear()
        if not self._seen.issuperset(names):
            self._judge({*names} - self._seen)
        named, by_digest = self._named, self._by_digest
        pairs = zip(names, digests, strict=True)
        hits = [it for it in pairs if it[0] in named or it[1] in by_digest]
        return frozenset(it for it in map(self._number, hits) if it is not None)

    def _judge(self, names: Iterable[bytes]) -> None:
        for name in names:
            self._seen.add(name)
            project, _, version = name.decode(errors="replace").partition(" ")
            if project in self._projects:
                release = release_id(project.partition("/")[0], version)
                keys = (project, None), (project, release)
                if found := [at for key in keys for at in self._by_name.get(key, ())]:
                    self._named[name] = found

    def _number(self, package: tuple[bytes, int]) -> int | None:
        if package not in self._numbers:
            name, digest = package
            named = (
                it
                for it in self._named.get(name, ())
                if not (digest and self._criteria[it].is_file)
            )
            wanted = sorted({*named, *self._by_digest.get(digest, ())})
            self._numbers[package] = len(self.found) if wanted else None
            if not self._access.may_read(name.decode(errors="replace").partition(" ")[0]):
                name = b""
            self.found += [(_purl(name, digest), wanted)] * bool(wanted)
        return self._numbers[package]


def _purl(name: bytes, digest: int) -> str:
    ecosystem, _, rest = name.decode(errors="replace").partition("/")
    project, _, version = rest.partition(" ")
    if not project:
        return f"sha256:{digest.to_bytes(DIGEST_BYTES, sys.byteorder).hex()}..."
    return str(Target(ecosystem, project, version or None))


def search(path: Path, question: Question) -> tuple[InstallMatches, list[Gap]]:
    with closing(opened(path)) as db:
        db.execute("BEGIN")
        gaps = [Gap(*it) for it in db.execute("SELECT * FROM gaps")]
        answer = InstallMatches(max(it.end for it in gaps if not it.start))
        (answer.upto,) = db.execute("SELECT coalesce(max(id), 0) FROM installs").fetchone()
        for version in question.stops:
            dating = "SELECT dated FROM stops WHERE version >= ? ORDER BY version LIMIT 1"
            answer.dates.update((version, it) for (it,) in db.execute(dating, [version]))
        matcher, lists = _Matcher(question.criteria, question.access), dict[int, frozenset[int]]()
        for name, packed in db.execute("SELECT * FROM lists"):
            try:
                if found := matcher.among(packed):
                    lists[name] = found
            except BadAnswer:
                lists[name] = frozenset()
        answer.found = matcher.found
        if not _add_matches(db, question, lists, answer):
            answer.gaps.append(f"only its first {MAX_MATCHES:,} answers are shown: ask for less")
    return answer, gaps


def _add_matches(
    db: sqlite3.Connection,
    question: Question,
    lists: dict[int, frozenset[int]],
    answer: InstallMatches,
) -> bool:
    """Whether all have room."""
    criteria, each = question.criteria, question.each
    since = max(question.since, min((it.start for it in criteria), default=FOR_GOOD))
    rows = db.execute(
        """SELECT list, place, token, is_refusal, machine, folder, address, job, began, whole
        FROM installs WHERE began >= ? AND list IN (SELECT value FROM json_each(?))
        ORDER BY id DESC""",
        (since, msgspec.json.encode([*lists]).decode()),
    )

    def is_in_time(package: int, began: int) -> bool:
        return any(
            criteria[it].start <= began < criteria[it].end for it in answer.found[package][1]
        )

    matches, has_room = dict[object, tuple[InstallMatch, set[frozenset[int]]]](), True
    for name, place, token, is_refusal, machine, folder, address, job, began, whole in rows:
        found = lists[name]
        if each and found and not (found := frozenset(it for it in found if is_in_time(it, began))):
            continue
        if known := matches.get(key := (place, token, is_refusal, not found, each and began)):
            match = known[0]
            known[1].add(found)
            match.wholes.add(whole)
            if began < match.first:
                match.first = began
            elif began > match.last:
                match.address, match.job, match.last = address, job, began
        elif has_room := len(matches) < MAX_MATCHES:
            about = place, token, bool(is_refusal), machine, folder, address, job
            matches[key] = InstallMatch(*about, began, began, [], {whole}), {found}
        else:
            break
    for match, parts in matches.values():
        match.found += set().union(*parts)
        answer.matches.append(match)
    return has_room


def installed(path: Path, criteria: list[Criterion], since: int) -> tuple[set[int], list[Gap]]:
    """The positions of the criteria that any install since then has met, and the records' gaps."""
    with closing(opened(path)) as db:
        db.execute("BEGIN")
        gaps = [Gap(*it) for it in db.execute("SELECT * FROM gaps")]
        matcher = _Matcher(criteria, UNRESTRICTED)
        used = "SELECT list FROM installs WHERE began >= ? AND NOT is_refusal"
        names = {it for (it,) in db.execute(used, [since])}
        for name, packed in db.execute("SELECT * FROM lists"):
            if name in names:
                with suppress(BadAnswer):  # its sender's own garbage, which names nothing
                    matcher.among(packed)
    return {it for _, met in matcher.found for it in met}, gaps


def latest_whole(path: Path, places: list[int], upto: int) -> bytes:
    """As JSON, from one statement, so that a thread can wait for it without the GIL."""
    with closing(opened(path)) as db:
        (found,) = db.execute(
            """SELECT json_group_array(json_array(place, whole, began)) FROM (
                SELECT place, whole, max(began) AS began FROM installs
                WHERE id <= ? AND whole != '' AND place IN (SELECT value FROM json_each(?))
                GROUP BY place, whole)""",
            (upto, msgspec.json.encode(places).decode()),
        ).fetchone()
    return str(found).encode()


def opened(path: Path) -> sqlite3.Connection:
    return sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)


if __name__ == "__main__":
    gc.disable()
    asked = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Question)
    sys.stdout.buffer.write(msgspec.msgpack.encode(search(Path(sys.argv[1]), asked)))
