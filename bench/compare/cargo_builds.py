"""Cargo's downloads for a cold build. Its nginx has HTTP/2 and compresses, as crates.io does."""

import json
import os
import shutil
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from random import Random

import click

from bench.compare.builds import DistantSite, compare_builds, distant_site
from bench.compare.link import distant
from bench.compare.measure import rounds_option
from bench.compare.servers import NGINX_TLS
from keelmirror.agent.base import ca
from keelmirror.cluster.local import local_url
from keelmirror.cluster.ports import free_ports
from tests.support import cargo as rust
from tests.support import proxies

CASES = "locked", "unlocked"
LEVELS = 30, 55, 60, 55, 40, 30, 15, 10, 5  # crates at each depth, as in a large web service
_FILES = "index/files"


def _graph(index: rust.Index, seed: int) -> dict[str, str]:
    """Gives the direct dependencies. A crate's older versions have only their lines."""
    chance = Random(seed)
    levels = [[f"l{depth}n{at}" for at in range(count)] for depth, count in enumerate(LEVELS)]
    for depth, level in enumerate(levels):
        below, deeper = [*levels, []][depth + 1], [it for to in levels[depth + 1 :] for it in to]
        for at, name in enumerate(level):
            more = chance.sample(deeper, min(len(deeper), chance.randrange(6)))
            size = min(int(chance.lognormvariate(10.3, 1.4)), 4 << 20)
            count = 6 + size // 4000  # of files, whose text deflates to about half
            files = {
                f"d{it // 12}/{it}.rs": chance.randbytes(size // count).hex() for it in range(count)
            }
            index.add(
                name, "1.0.0", dict.fromkeys([*below[at :: len(level)], *more], "1"), files=files
            )
            text = index.page(name).read_text()
            older = (
                json.loads(text) | {"vers": f"0.{it}.0", "cksum": chance.randbytes(32).hex()}
                for it in range(min(int(chance.lognormvariate(3.1, 0.9)), 300))
            )
            index.page(name).write_text("".join(f"{json.dumps(it)}\n" for it in older) + text)
    return dict.fromkeys(levels[0], "1")


@contextmanager
def _multiplexing(folder: Path, files: Path, round_trip: float) -> Iterator[tuple[str, Path]]:
    """A second nginx, and its CA."""
    port, own = free_ports(1)[0], folder / "nginx.pem"
    own.write_bytes(ca.certificate(pem := ca.create(), "127.0.0.1"))
    with distant(port, round_trip) as far:
        config = json.dumps({"dl": f"{local_url(far, True)}/files"})
        extra = f"""{NGINX_TLS.format(own)} location = /config.json {{ return 200 '{config}'; }}
            location ~ ^/l {{ root "{files}"; gzip on; gzip_types *; }}"""
        with proxies.nginx(folder / "h2", root=files, port=port, listen="ssl http2", extra=extra):
            yield local_url(far, True), ca.publish(folder, pem)


class _Builds:
    """Each is `cargo fetch` on a fresh machine, with no agent running."""

    def __init__(self, site: DistantSite, secure: tuple[str, Path], wanted: dict[str, str]) -> None:
        self._site, (self._url, self._ca), self._wanted = site, secure, wanted
        self._kept = site.folder / "kept"

    def prepare(self, case: str) -> None:
        """Fills the catalog, and keeps a lockfile and a warm cache."""
        if not self._kept.exists():
            self.run("unlocked", "nginx")
        self.run(case, "keel")

    def run(self, case: str, side: str) -> float:
        lock = "project/Cargo.lock"
        with (trial := self._site.machine(side)).stack:
            rust.equip(trial, f"{self._site.url if side == 'keel' else self._url}/")
            del trial.env["https_proxy"]
            trial.env["CARGO_HTTP_CAINFO"] = str(self._ca)
            rust.project(trial.project, self._wanted)
            if case == "locked" or side == "warm":
                shutil.copy(self._kept / lock, trial.project)
            if side == "warm":
                trial.env["CARGO_HOME"] = str(self._kept / "user/.cargo")
            os.sync()
            began = time.monotonic()
            trial.run("cargo", "fetch")
            seconds = time.monotonic() - began
        if not self._kept.exists():
            shutil.copytree(trial.folder, self._kept, symlinks=True)
        assert (trial.folder / lock).read_bytes() == (self._kept / lock).read_bytes()
        unpacked = list(trial.folder.rglob(".cargo-ok"))
        assert len(unpacked) == (0 if side == "warm" else sum(LEVELS))
        shutil.rmtree(trial.folder)
        return seconds


@click.command()
@click.option("--case", "cases", type=click.Choice(CASES), multiple=True, default=CASES)
@click.option("--round-trip", type=float, default=30, help="In milliseconds.")
@click.option("--seed", type=int, default=1)
@rounds_option
def cargo(cases: Sequence[str], round_trip: float, seed: int, rounds: int) -> None:
    """Seconds of a cold `cargo fetch` of 300 crates, 9 deep. Its download is what it takes longer
    than without keel from a warm cache. The catalog has the files already.
    """
    with tempfile.TemporaryDirectory(prefix="keel-bench-") as name:
        index = rust.Index((folder := Path(name)) / "registry", _FILES)
        wanted, files = _graph(index, seed), index.folder / "index"
        with (
            distant_site(folder, "cargo", files, round_trip) as site,
            _multiplexing(folder, files, round_trip) as secure,
        ):
            (files / "config.json").write_text(json.dumps({"dl": f"{site.url}/files"}))
            compare_builds(_Builds(site, secure, wanted), cases, rounds)
