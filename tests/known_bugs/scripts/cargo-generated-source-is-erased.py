"""Holds if a crate whose build script writes a file beside its own sources keeps building.

Cargo advises against that, and yet it works, and published crates do it. `cargo build` runs the
script. Before the next command keel takes the new file for an edit of the cache and erases it,
while Cargo remembers that the script has run. So `cargo check` (or clippy, or doc) fails with
"file not found for module", with no word from keel, until `target` is deleted. Nothing is
revoked. docs/cargo.md says only that an edit "is undone before the next build".
Control: the same two commands work without keel.
"""

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    index = Index(lab)
    script = 'fn main() { std::fs::write("src/made.rs", "pub const MARK: u8 = 1;").unwrap(); }'
    index.add("tables", files={"build.rs": script, "src/lib.rs": "mod made;\npub use made::MARK;\n"})
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"cargo={index.url}"]) as cluster:
        machine, codes = cargo_machine(cluster, index.url), []
        for run in (machine.plain, machine.run):
            project = cargo_project(lab, 'tables = "1"', "tables")
            run("cargo", "build", cwd=project).ok("cannot judge: the first build")
            codes.append(show(run("cargo", "check", cwd=project), 12).code)
    require(codes[0] == 0, "cannot judge: it fails without keel")
    figure = f"`cargo check` after `cargo build` exits {codes[1]} under keel, and 0 without it"
    require(codes[1] == 0, figure)
    return figure


run_check(check)
