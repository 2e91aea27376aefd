"""Holds if running `keel import` again leaves alone what was decided here since the first run.

An npm registry is imported. Then billing 2.0.0 is published here and becomes `latest`. The same
import is run again, as a nightly job of a migration does. Today that sets `latest` to the old
registry's: `npm install billing` goes from 2.0.0 back to 1.0.0, and the import exits 0 with
"Imported 0 files". Likewise a crate whose imported yank was undone here is yanked again by a run
that reports 0 files imported. Right is that `latest` stays 2.0.0, and the crate unyanked.
Controls: before the second run `latest` is 2.0.0, and the crate is unyanked.
"""

import json

from lib.ecosystems_kit import Index, cargo_machine, show, token_of, write
from lib.product import Cluster, Lab, StaticRegistry, get, require, run_check, tarball


def check(lab: Lab) -> str:
    folder, index = lab.folder(), Index(lab)
    old = StaticRegistry(lab, [tarball(folder, "billing", "1.0.0")])
    index.add("billing")
    page = index.folder / "bi/ll/billing"
    write(page, page.read_text().replace('"yanked": false', '"yanked": true'))
    names = write(folder / "names.txt", "billing\n")
    with Cluster(lab, mirrors=1) as cluster:
        machine = cargo_machine(cluster, index.url)
        machine.env["CARGO_REGISTRIES_KEEL_INDEX"] = f"sparse+{machine.agent_url}/cargo/"
        machine.env["CARGO_REGISTRIES_KEEL_TOKEN"] = token_of(cluster)

        def run_import(source):
            show(cluster.admin.keel("import", source, "--names", names)).ok("cannot judge: an import")

        def latest():
            return show(machine.run("npm", "view", "billing", "version", "--prefer-online")).ok("npm view").out.strip()

        def yanked():
            machine.run("true")
            return json.loads(get(f"{machine.agent_url}/cargo/bi/ll/billing")[1])["yanked"]

        run_import(f"npm={old.npm}")
        cluster.publish(tarball(folder, "billing", "2.0.0"))
        require(latest() == "2.0.0", "cannot judge: the control")
        run_import(f"npm={old.npm}")
        run_import(f"cargo={index.url}")
        machine.run("cargo", "yank", "--undo", "--registry", "keel", "billing@1.0.0").ok("cannot judge: the unyank")
        require(not yanked(), "cannot judge: the unyank did nothing")
        run_import(f"cargo={index.url}")
        tag_now, again = latest(), yanked()
    figure = f"after the second import `latest` is {tag_now}, and was 2.0.0; the unyanked crate is yanked again: {again}"
    require(tag_now == "2.0.0" and not again, figure)
    return figure


run_check(check, setup=False)
