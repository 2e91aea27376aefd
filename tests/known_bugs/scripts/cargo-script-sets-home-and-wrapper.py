"""Holds if a script that sets both CARGO_HOME and RUSTC_WRAPPER, and starts Cargo by its path,
builds no revoked crate.

That is how CI uses sccache. Control: without RUSTC_WRAPPER it is refused.
"""

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, show, standing_in, stop, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    (index := Index(lab)).add("victim")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"cargo={index.url}"]) as cluster:
        machine, project = cargo_machine(cluster, index.url), cargo_project(lab, 'victim = "1"', "victim")
        write(project / ".cargo/config.toml", standing_in(index.url))
        script = f"CARGO_HOME=$PWD/home {machine.tools}/cargo run"
        machine.run("sh", "-c", script, cwd=project).ok("cannot judge: a build before the revocation")
        stop(cluster, "pkg:cargo/victim@1.0.0")
        require(machine.run("sh", "-c", script, cwd=project).code, "cannot judge: the control was not refused")
        result = show(machine.run("sh", "-c", f"RUSTC_WRAPPER=env {script}", cwd=project))
    require("<victim 1.0.0>" not in result.text, f"the revoked crate ran: exit {result.code}")
    return "it is refused"


run_check(check, setup=False)
