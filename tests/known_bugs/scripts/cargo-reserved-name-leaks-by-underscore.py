"""Holds if `--reserve cargo/acme-`, the example in docs/cargo.md, keeps acme-billing away from the
public index.

For crates.io `acme-billing` and `acme_billing` are one name, and when Cargo does not find one
spelling it asks for the other. docs/intake.md says that a reservation covers names that have yet
to be published, and keeps them out of upstream's logs. Today the other spelling is not covered:
upstream is told the private name, and `cargo add acme-billing` adds a stranger's `acme_billing`,
which is then built with exit 0.
Controls: a public crate can be added, and upstream is never asked for the spelling that was
reserved.
"""

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    index = Index(lab)
    index.add("public")
    index.add("acme_billing", mark="a stranger's")
    options = ["--upstream", f"cargo={index.url}", "--reserve", "cargo/acme-"]
    with Cluster(lab, mirrors=1, arguments=options) as cluster:
        machine, project = cargo_machine(cluster, index.url), cargo_project(lab, "", "acme_billing")
        machine.run("cargo", "add", "public", cwd=project).ok("cannot judge: a public crate")
        result = show(machine.run("sh", "-c", "cargo add acme-billing && cargo run", cwd=project), 12)
        show(machine.run("cargo", "build", cwd=cargo_project(lab, 'acme-merger-plans = "1"')))
    require(not any("/acme-billing" in it for it in index.asked), "cannot judge: nothing was reserved")
    told = sorted({it.rpartition("/")[2] for it in index.asked if it.startswith("ac/me/")})
    ran = "<a stranger's>" in result.text
    figure = f"a stranger's crate was run for a reserved name: {ran}; upstream was asked for {told}"
    require(not (ran or told), figure)
    return figure


run_check(check)
