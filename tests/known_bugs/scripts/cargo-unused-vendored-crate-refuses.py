"""Holds if a build that has moved off a revoked crate works, although its vendored folder still has
that crate (P5).

Two projects share a vendored folder, which has victim 1.0.0 and 1.1.0. This one has 1.1.0 in a
lockfile that is up to date, so Cargo chooses nothing. Then 1.0.0 is revoked. Today a plain
`cargo build` is refused for it. docs/cargo.md admits that; the brief says that only freshness
failures may cause refusals.
Controls: it builds before the revocation, and with `--locked` after it. The project that has
1.0.0 is refused.
"""

import hashlib
import json
import tarfile

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, show, stop, write
from lib.product import REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    index, vendor = Index(lab), lab.folder("vendor")
    for crate in (index.add("victim", it) for it in ("1.0.0", "1.1.0")):
        with tarfile.open(crate) as archive:
            archive.extractall(vendor, filter="data")
        sums = {"files": {}, "package": hashlib.sha256(crate.read_bytes()).hexdigest()}
        write(vendor / crate.stem / ".cargo-checksum.json", json.dumps(sums))
    old, new = (cargo_project(lab, f'victim = "={it}"', "victim") for it in ("1.0.0", "1.1.0"))
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"cargo={index.url}"]) as cluster:
        machine = cargo_machine(cluster, index.url)
        for project in (old, new):
            settings = f'[source.crates-io]\nreplace-with = "shared"\n[source.shared]\ndirectory = "{vendor}"\n'
            write(project / ".cargo/config.toml", settings)
            machine.run("cargo", "build", cwd=project).ok("cannot judge: before the revocation")
        stop(cluster, "pkg:cargo/victim@1.0.0")
        machine.run("cargo", "build", cwd=old).expect(REVOKED, "cannot judge: the project that has it")
        machine.run("cargo", "build", "--locked", cwd=new).ok("cannot judge: with --locked")
        result = show(machine.run("cargo", "build", cwd=new))
    figure = f"a build that does not use the revoked crate exits {result.code}"
    require(result.code == 0, figure)
    return figure


run_check(check, setup=False)
