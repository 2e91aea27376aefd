"""Holds if a script below `keel run` builds no revoked crate when it keeps its own CARGO_HOME.

The usual way to cache crates in CI is `export CARGO_HOME=$PWD/.cargo-home`, and the script finds
Cargo by putting its folder first on PATH, as `. ~/.cargo/env` does. It may be refused. Today it
is not vetted: the crate stays in that cache after its revocation, and is compiled and run with
exit 0. spec/installers.md admits it.
Controls: the script works before the revocation, and without the first line it is refused after
it.
"""

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, show, standing_in, stop, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    index = Index(lab)
    index.add("victim")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"cargo={index.url}"]) as cluster:
        machine, project = cargo_machine(cluster, index.url), cargo_project(lab, 'victim = "1"', "victim")
        write(project / ".cargo/config.toml", standing_in(index.url))
        build = f'export PATH="{machine.tools}:$PATH"\nrm -rf target\ncargo run\n'
        write(project / "ci.sh", f'#!/bin/sh\nexport CARGO_HOME="$PWD/.cargo-home"\n{build}')
        write(project / "control.sh", f"#!/bin/sh\n{build}")
        machine.run("./control.sh", cwd=project).ok("cannot judge: a build before the revocation")
        if machine.run("./ci.sh", cwd=project).code:
            machine.plain("./ci.sh", cwd=project).ok("cannot judge: filling that cache")
        stop(cluster, "pkg:cargo/victim@1.0.0")
        require(machine.run("./control.sh", cwd=project).code, "cannot judge: the control was not refused")
        result = show(machine.run("./ci.sh", cwd=project))
    ran = "<victim 1.0.0>" in result.text
    figure = f"the script with its own CARGO_HOME exits {result.code}; it built and ran the revoked crate: {ran}"
    require(result.code and not ran, figure)
    return figure


run_check(check)
