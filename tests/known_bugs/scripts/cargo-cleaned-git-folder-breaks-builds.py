"""Holds if a project with a git dependency builds under keel after the user has emptied Cargo's
cache of git checkouts.

`rm -rf ~/.cargo/git` is the usual way to free that space, and Cargo makes the folder again.
Today keel's CARGO_HOME keeps its link to it, which now leads nowhere, so Cargo fails with "File
exists (os error 17)", also with a new agent. Right is exit 0.
Controls: it builds under keel before the removal, and without keel after it.
"""

import shutil

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, manifest, show, write
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    index, library = Index(lab), lab.folder("library")
    write(library / "Cargo.toml", manifest("library", "1.0.0"))
    write(library / "src/lib.rs", 'pub const MARK: &str = "library";')
    for words in (["init", "-q"], ["add", "."], ["commit", "-qm", "first"]):
        lab.sh("git", "-c", "user.name=a", "-c", "user.email=a@example.test", *words, cwd=library).ok("git")
    project = cargo_project(lab, f'library = {{ git = "file://{library}" }}', "library")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"cargo={index.url}"]) as cluster:
        machine = cargo_machine(cluster, index.url)
        machine.plain("cargo", "build", cwd=project).ok("cannot judge: a build without keel")
        machine.run("cargo", "build", cwd=project).ok("cannot judge: a build before the removal")
        shutil.rmtree(machine.home / ".cargo/git")
        machine.stop_agent()
        result = show(machine.run("cargo", "build", cwd=project))
        machine.plain("cargo", "build", cwd=project).ok("cannot judge: a build without keel after the removal")
    figure = f"after `rm -rf ~/.cargo/git` the build exits {result.code} under keel, and 0 without it"
    require(result.code == 0, figure)
    return figure


run_check(check, setup=False)
