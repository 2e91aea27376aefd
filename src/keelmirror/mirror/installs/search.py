"""Searching a mirror's install records. It runs in its own process, at low priority."""

import gc
import os
import sqlite3
import sys
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from keelmirror.ecosystems import ECOSYSTEMS
from keelmirror.errors import KeelError
from keelmirror.trust.restrictions import UNLIMITED, ReadAccess
from keelmirror.wire.installs import MAX_MATCHES, InstallMatch

FEW = 8  # up to this many, looking for each one's bytes rules a list out sooner than reading it


class Wanted(msgspec.Struct):
    """Projects are `ecosystem/project`, versions are release ids, and digests are shortened."""

    since: int
    access: ReadAccess = UNLIMITED
    projects: set[str] = set()
    releases: set[tuple[str, str]] = set()
    digests: set[str] = set()
    # Those with a file among the digests. They match where the installed file is not known.
    releases_of_digests: set[tuple[str, str]] = set()


class Found(msgspec.Struct):
    began: int  # this and the next two are the database's `state`
    version: int
    trimmed: int
    matches: list[InstallMatch]
    found: list[tuple[str, str]]  # projects and versions
    overflowed: bool


def release_of(project: str, version: str) -> tuple[str, str]:
    """What a machine reports may be no version at all."""
    with suppress(KeyError, KeelError, ValueError):
        version = ECOSYSTEMS[project.partition("/")[0]].release_id(version)
    return project, version


def _packages(db: sqlite3.Connection, wanted: Wanted) -> dict[int, tuple[str, str]]:
    projects = wanted.projects | {it for it, _ in wanted.releases | wanted.releases_of_digests}
    rows = db.execute(
        """SELECT * FROM packages WHERE project IN (SELECT value FROM json_each(?))
        OR digest IN (SELECT value FROM json_each(?))""",
        [msgspec.json.encode(it).decode() for it in (projects, wanted.digests)],
    )
    return {
        number: (project, version)
        for number, project, version, digest in rows
        if wanted.access.may_read(project)
        if project in wanted.projects
        or digest in wanted.digests
        or (release := release_of(project, version)) in wanted.releases
        or (not digest and release in wanted.releases_of_digests)
    }


def _lists(db: sqlite3.Connection, positions: dict[int, int]) -> dict[int, frozenset[int]]:
    """Those that have some of these packages, with their positions, and those that never came."""
    numbers, lists = set(positions), {}
    needles = [it.to_bytes(4, sys.byteorder) for it in numbers]
    for number, joined in db.execute("SELECT id, packages FROM lists"):
        if joined is None:
            lists[number] = frozenset[int]()
        elif (len(needles) > FEW or any(it in joined for it in needles)) and (
            common := numbers.intersection(memoryview(joined).cast("I"))
        ):
            lists[number] = frozenset(positions[it] for it in common)
    return lists


def search(path: Path, wanted: Wanted) -> Found:
    with closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=ro", uri=True)) as db:
        db.execute("BEGIN")
        began, version, trimmed = db.execute("SELECT began, version, trimmed FROM state").fetchone()
        packages = _packages(db, wanted)
        releases = {it: at for at, it in enumerate(set(packages.values()))}
        lists = _lists(db, {number: releases[it] for number, it in packages.items()})
        places: dict[tuple[str, str, str, bool], tuple[InstallMatch, set[int]]] = {}
        rows = db.execute(
            """SELECT machine, folder, token, list, address, job, first, last FROM installs
            WHERE list IN (SELECT value FROM json_each(?)) AND last >= ? ORDER BY list DESC""",
            (msgspec.json.encode([*lists]).decode(), wanted.since),
        )
        overflowed = False
        for machine, folder, token, number, address, job, first, last in rows:
            if place := places.get(key := (machine, folder, token, not lists[number])):
                match, found = place
                found |= lists[number]
                if first < match.first:
                    match.first = first
                if last > match.last:
                    match.address, match.job, match.last = address, job, last
            elif overflowed := len(places) == MAX_MATCHES:
                break
            else:
                match = InstallMatch(machine, folder, token, [], address, job, first, last)
                places[key] = match, set(lists[number])
    for match, found in places.values():
        match.found += found
    matches = [match for match, _ in places.values()]
    return Found(began, version, trimmed, matches, [*releases], overflowed)


if __name__ == "__main__":
    os.nice(19)
    gc.disable()
    question = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Wanted)
    sys.stdout.buffer.write(msgspec.msgpack.encode(search(Path(sys.argv[1]), question)))
