"""Holds if a rustc that a script starts with RUSTC_LOG shows its log under `keel run`.

Controls: it does without keel, and with RUSTC_LOG set before `keel run`.
"""

from lib.ecosystems_kit import Index, cargo_machine, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    index, folder = Index(lab), lab.folder("work")
    write(folder / "a.rs", "fn main() {}")
    rustc = next((lab.checkout / ".venv/cargo").glob("env/bin/rustc"), "rustc")
    words = "sh", "-c", f"RUSTC_LOG=info {rustc} --emit=metadata a.rs"
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"cargo={index.url}/"]) as cluster:
        machine = cargo_machine(cluster, index.url)

        def lines(result) -> int:
            return result.ok("cannot judge: rustc").text.count("INFO")

        require(plain := lines(machine.plain(*words, cwd=folder)), "cannot judge: no log without keel")
        below = lines(machine.run(*words, cwd=folder))
        machine.env["RUSTC_LOG"] = "info"
        require(lines(machine.run(*words, cwd=folder)), "cannot judge: no log with the variable set outside")
    require(below, figure := f"{below} lines of the log are shown, and {plain} without keel")
    return figure


run_check(check)
