"""Taking packages out of a store of pnpm's. Without its entry in the index, a package's files are
of use only to a download that brings the same files again.
"""

import glob
import re
import sqlite3
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from keelmirror.toolchains.installers.eviction import Eviction, all_but
from keelmirror.toolchains.npm.scan.pnpm_lock import release_in
from keelmirror.toolchains.npm.scan.pnpm_store import pins_of_key

# Programs that an earlier keel has let it install run from `links`.
_KNOWN = "files", "links", "projects", "tmp", "python-envs", "index", "index.db*"


def evict_from_store(store: Path, stopped: Eviction) -> Iterator[Path]:
    yield from all_but(store, *_KNOWN)
    yield from store.glob("files/*/*.json") if store.name == "v3" else ()  # the index of pnpm 9
    yield from all_but(store / "index", "[0-9a-f][0-9a-f]")
    for entry in store.glob("index/*/*"):
        key = re.sub(r"^(@[^+]+)\+", r"\1/", entry.stem.partition("-")[2])
        if stopped.may_be_in([release_in(key) if entry.suffix == ".json" else None]):
            yield entry
    try:
        if (database := store / "index.db").exists():
            _delete_rows(database, stopped)
    except sqlite3.Error:
        yield from store.glob("index.db*")


def evict_listings(cache: Path, stopped: Eviction) -> Iterator[Path]:
    """Those of other projects stay, since pnpm checks a lockfile against them, offline too."""
    yield from all_but(cache, "dlx", "metadata*", "v[0-9]*")
    for versioned in cache.glob("v[0-9]*"):
        yield from all_but(versioned, "metadata*")
    for registry in (*cache.glob("metadata*/*"), *cache.glob("v[0-9]*/metadata*/*")):
        for project in {it.project for it in stopped.files}:
            hashed = "" if project == project.lower() else "_*"
            yield from registry.glob(f"{glob.escape(project)}{hashed}.json*")


def _delete_rows(path: Path, stopped: Eviction) -> None:
    with closing(sqlite3.connect(path)) as database, database:
        rows = database.execute("SELECT key FROM package_index").fetchall()
        gone = (it for it in rows if stopped.may_be_in(pin.release for pin in pins_of_key(it[0])))
        database.executemany("DELETE FROM package_index WHERE key = ?", gone)
