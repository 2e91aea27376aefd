"""Holds if a crate that the catalog allows builds from a git index, whatever form that index gives
its download addresses (P5).

An index's `dl` may use `{crate}`, `{version}` and `{sha256-checksum}` in any order, as
registries on object stores do. The crate is published here, and Cargo.lock has its digest. Today
the agent knows a git index's download only by two forms of address, and refuses the others.
spec/installers.md admits it.
Controls: it builds without keel, and under keel when the address ends in
`NAME/VERSION/download`.
"""

import hashlib
import json

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, show, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    files = Index(lab)
    crate = files.add("billing")
    write(files.folder / f"store/billing/1.0.0/{hashlib.sha256(crate.read_bytes()).hexdigest()}", crate.read_bytes())
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(crate)

        def builds(form: str, keel: bool) -> bool:
            write((index := lab.folder("index")) / "bi/ll/billing", (files.folder / "bi/ll/billing").read_text())
            write(index / "config.json", json.dumps({"dl": f"{files.url}/{form}"}))
            commit = "git init -q && git add . && git -c user.name=ci -c user.email=ci@example.test commit -qm index"
            lab.sh("sh", "-c", commit, cwd=index).ok("cannot judge: git")
            machine = cargo_machine(cluster, files.url, f'[registries.team]\nindex = "{index.as_uri()}"\n')
            project = cargo_project(lab, 'billing = { version = "1", registry = "team" }', "billing")
            return "<billing 1.0.0>" in show((machine.run if keel else machine.plain)("cargo", "run", cwd=project), 4).out

        odd = "store/{crate}/{version}/{sha256-checksum}"
        require(builds(odd, keel=False), "cannot judge: it fails without keel")
        require(builds("files/{crate}/{version}/download", keel=True), "cannot judge: the usual form fails too")
        built = builds(odd, keel=True)
    figure = f"the allowed crate builds from an address that ends in its checksum: {built}"
    require(built, figure)
    return figure


run_check(check, setup=False)
