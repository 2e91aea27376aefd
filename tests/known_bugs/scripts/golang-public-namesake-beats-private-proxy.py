"""Holds if Go, with the team's own proxy as its GOPROXY, is not given a public namesake of the
team's module.

The team's proxy has billing v1.0.0, and is no upstream. The public upstream has a stranger's
billing v1.0.0. The machines are set up in the two ways that Go's reference gives for a private
proxy: with GONOSUMDB, and with GOPRIVATE and GONOPROXY=none. Without keel Go gets the team's.
docs/intake.md says that the agent compares another index with the catalog and refuses if they
differ, and docs/go.md that no upstream hears of what GOPRIVATE names. Today GOPROXY is replaced
and its proxy is never asked. The public upstream is told the name, and `go get` writes the
stranger's hash to go.sum and builds it: exit 0.
Control: plain Go gets the team's module.
"""

from lib.ecosystems_kit import Served, go_machine, go_project, module, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, team, wrong = Served(lab), Served(lab), []
    cases = {
        "billing": {"GONOSUMDB": "acme.test"},
        "payroll": {"GOPRIVATE": "acme.test", "GONOPROXY": "none"},
    }
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={public.url}"]) as cluster:
        for name, settings in cases.items():
            module(team.folder, release := f"acme.test/{name}@v1.0.0", mark="the team's")
            module(public.folder, release, mark="a stranger's")
            machine, script = go_machine(cluster, team.url, **settings), f"go get {release} && go run ."
            control = machine.plain("sh", "-c", script, cwd=go_project(lab, release), timeout=170)
            require("<the team's>" in control.text, f"cannot judge: plain Go says {control.text[-200:]}")
            result = show(machine.run("sh", "-c", script, cwd=go_project(lab, release)))
            wrong += list(settings)[:1] * ("<a stranger's>" in result.text)
    told = any("payroll" in it for it in public.asked)
    figure = f"{len(wrong)} of 2 machines ran a stranger's module {wrong}; upstream heard a GOPRIVATE name: {told}"
    require(not (wrong or told), figure)
    return figure


run_check(check)
