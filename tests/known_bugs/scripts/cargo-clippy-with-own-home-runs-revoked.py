"""Holds if `cargo clippy`, started by its path in a script that sets CARGO_HOME and RUSTC_WRAPPER,
runs no revoked build script.

Controls: `cargo check` with both variables is refused, and so is `cargo clippy` without
RUSTC_WRAPPER.
"""

import shutil

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, show, standing_in, stop, write
from lib.product import REASON, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    ran, tools = lab.tmp / "ran", lab.checkout / ".venv/cargo/env/bin"
    (index := Index(lab)).add("victim", files={"build.rs": f'fn main() {{ std::fs::write("{ran}", "").unwrap(); }}'})
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"cargo={index.url}"]) as cluster:
        machine, project = cargo_machine(cluster, index.url), cargo_project(lab, 'victim = "1"', "victim")
        write(project / ".cargo/config.toml", standing_in(index.url))

        def run(command: str, wrapper: str = "RUSTC_WRAPPER=env", start: str = f"{machine.tools}/cargo"):
            ran.unlink(missing_ok=True)
            shutil.rmtree(project / "target", ignore_errors=True)
            script = f"export PATH=$PATH:{tools} CARGO_HOME=$PWD/home {wrapper}; {start} {command}"
            return show(machine.run("sh", "-c", script, cwd=project))

        run("clippy").ok("cannot judge: before the revocation")
        require(ran.exists(), "cannot judge: the build script leaves no mark")
        stop(cluster, "pkg:cargo/victim@1.0.0")
        for control in (("check",), ("clippy", "")):
            require(REASON in run(*control).text and not ran.exists(), f"cannot judge: {control} was not refused")
        result = run("clippy")
        require(not ran.exists(), f"the revoked crate's build script ran: exit {result.code}")
        run("clippy", start="cargo")
        require(not ran.exists(), "the revoked crate's build script ran, with cargo from PATH")
    return "it is refused"


run_check(check, setup=False)
