"""Holds if a dependency on crates.io's `config` is never built from another registry's crate of
that name.

In Cargo each registry has its own names, and a dependency says which registry it means. The
team's index, a named upstream, has a crate `config`, and so has the public one. A public library
needs the public `config`. It may build as without keel, or be refused with the reason. Today the
catalog has one `config`, the team's, and serves it in the public index's name: other code is
built with exit 0, and Cargo.lock records the team's checksum as crates.io's, so that the
lockfile fails wherever keel is not used.
Control: plain Cargo builds the public one.
"""

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, team = Index(lab), Index(lab)
    public.add("config", mark="the public config")
    public.add("server", needs=["config"], files={"src/lib.rs": "pub use config::MARK;"})
    team.add("config", "1.2.0", mark="the team's config")
    options = ["--upstream", f"cargo={public.url}", "--upstream", f"cargo:team={team.url}"]
    with Cluster(lab, mirrors=1, arguments=options) as cluster:
        machine = cargo_machine(cluster, public.url, f'[registries.team]\nindex = "sparse+{team.url}/"\n')
        control = machine.plain("cargo", "run", cwd=cargo_project(lab, 'server = "1"', "server"))
        require("<the public config>" in control.text, "cannot judge: plain Cargo")
        project = cargo_project(lab, 'server = "1"', "server")
        result = show(machine.run("cargo", "run", cwd=project), 10)
        elsewhere = show(machine.plain("cargo", "run", "--locked", cwd=project)).code
    wrong = "<the team's config>" in result.text
    figure = f"exit {result.code}; built from the other registry: {wrong}; its lockfile without keel: exit {elsewhere}"
    require(not wrong, figure)
    return figure


run_check(check)
