"""Holds if a dependency that names the team's registry never gets a public crate while that
registry fails.

Cargo.toml says `billing = { version = "1", registry = "team" }`. That index is no upstream, and
answers 503 for a moment. A stranger has a `billing` on the public upstream. spec/intake.md says
of an index that cannot be reached: "a refusal for a pinned one", and a Cargo dependency is
always pinned to its registry. Today no index of Cargo's counts as pinned, so the stranger's
crate is served in the team's name, built and run: exit 0.
Controls: plain Cargo gets the team's crate, and while the index works another machine does not
get the stranger's.
"""

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, team = Index(lab), Index(lab)
    public.add("billing", "1.9.0", mark="a stranger's")
    team.add("billing", mark="the team's")

    def built(under_keel):
        machine = cargo_machine(cluster, public.url, f'[registries.team]\nindex = "sparse+{team.url}/"\n')
        project = cargo_project(lab, 'billing = { version = "1", registry = "team" }', "billing")
        return show((machine.run if under_keel else machine.plain)("cargo", "run", cwd=project), 10)

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"cargo={public.url}"]) as cluster:
        require("<the team's>" in built(False).text, "cannot judge: plain Cargo")
        require("<a stranger's>" not in built(True).text, "cannot judge: it is wrong with the index up")
        team.status = 503
        result = built(True)
    wrong = "<a stranger's>" in result.text
    figure = f"with the team's index at 503, Cargo exits {result.code}; it ran a stranger's crate: {wrong}"
    require(not wrong, figure)
    return figure


run_check(check)
