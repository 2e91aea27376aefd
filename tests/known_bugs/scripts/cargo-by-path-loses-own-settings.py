"""Holds if a Cargo that a script starts by its path builds with the user's settings, in whichever
folder it runs (RUN-2).

~/.cargo/config.toml has a list, `rustflags`, as most have. `keel run` is started inside the home
folder, and its script builds in a folder outside, with Cargo's own folder first on PATH. Today
that Cargo gets none of the user's settings. It builds another program than without keel, says
nothing, and exits 0. spec/installers.md admits it. A refusal passes too.
Controls: the script's program has the flag without keel, and so it has with Cargo started by its
name under keel.
"""

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, write
from lib.product import Cluster, Lab, require, run_check

MAIN = 'fn main() { println!("hardened: {}", cfg!(hardened)); }\n'


def check(lab: Lab) -> str:
    index = Index(lab)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"cargo={index.url}"]) as cluster:
        machine = cargo_machine(cluster, index.url, '[build]\nrustflags = ["--cfg", "hardened"]\n')

        def build(run, first: str):
            write((project := cargo_project(lab, "")) / "src/main.rs", MAIN)
            script = write(machine.home / "ci.sh", f"#!/bin/sh\n{first}\ncd {project} && cargo run -q\n")
            return run(script, cwd=machine.home, env={"PWD": str(machine.home)})

        by_path = f'export PATH="{machine.tools}:$PATH"'
        require("hardened: true" in build(machine.plain, by_path).out, "cannot judge: no flag without keel")
        require("hardened: true" in build(machine.run, "").out, "cannot judge: no flag when it is started by its name")
        result = build(machine.run, by_path)
    figure = f"started by its path, Cargo exits {result.code} and its program says {result.out.strip()!r}"
    require("hardened: false" not in result.out, figure)
    return figure


run_check(check, setup=False)
