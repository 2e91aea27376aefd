"""Times a feed's first reading, and its reading after a restart: how long admissions wait.

python -m bench.feed [--records 220000] [--runs 3]
"""

import json
import os
import tempfile
import time
from pathlib import Path
from typing import Any

import click

from tests.support.cluster import running_cluster
from tests.support.packages import zip_bytes
from tests.support.upstream import advisory, running_upstream

INDEX = "/osv/modified_id.csv"


def _serve(upstream: Any, count: int) -> None:
    """Like OSV's npm feed: each record has a range of all versions, and some name one too."""
    records, rows = {}, []
    for number in range(count):
        versions, events = ["1.0.0"] * (number % 4 == 0), [{"introduced": "0"}]
        record = advisory(f"MAL-{number}", "npm", f"junk-{number}", versions, events)
        records[f"MAL-{number}.json"] = json.dumps(record | {"details": "x" * 600})
        rows.append(f"{record['modified']},MAL-{number}")
    upstream.files["/osv/all.zip"] = zip_bytes(records)
    upstream.files[INDEX] = "\n".join(rows).encode()


def _first_admission(cluster: Any, upstream: Any, name: str, last: int) -> float:
    started = time.monotonic()
    upstream.add_npm(name)
    cluster.keel("fetch", f"pkg:npm/{name}@1.0.0", "--to", cluster.base / name, timeout=600)
    seconds = time.monotonic() - started
    cluster.keel("fetch", f"pkg:npm/junk-{last}@1.0.0", "--to", cluster.base / name, code=3)
    return round(seconds, 1)


@click.command(help=__doc__)
@click.option("--records", "count", default=220_000)
@click.option("--runs", default=3)
def main(count: int, runs: int) -> None:
    first, again = [], []
    with tempfile.TemporaryDirectory() as name, running_upstream(Path(name)) as upstream:
        _serve(upstream, count)
        options = upstream.options | {"feed": upstream.url + INDEX, "max_age": 90}
        for run in range(runs):
            with running_cluster(Path(name, f"run-{run}"), **options) as cluster:
                first.append(_first_admission(cluster, upstream, "first", count - 1))
                cluster.restart("intake-0")
                again.append(_first_admission(cluster, upstream, "again", count - 1))
    print(f"first reading {first} s, after a restart {again} s, load {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
