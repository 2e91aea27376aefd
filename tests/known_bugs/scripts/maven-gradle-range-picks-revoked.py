"""Holds if a Gradle build that asks for `2.+` gets the valid 2.0 once 2.1 is revoked.

The machine has built with `lib:1.+`, so Gradle keeps lib's list of versions for a day. Then 2.1,
which this machine never had, is revoked. Today that list is erased only when a file that was
served is stopped, so Gradle still picks 2.1, meets a 403 and fails until the day is over. Right
is exit 0 with lib 2.0.
Control: a fresh machine gets 2.0.
"""

from lib.ecosystems_kit import GROUP, Served, artifact, gradle_project, jvm_machine, marks, remote, show, stop
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = Served(lab)
    for version in ("1.0", "2.0", "2.1"):
        artifact(public.folder, f"lib:{version}")
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url)

        def gathered(on, versions):
            project = gradle_project(lab, remote(public.url), f"{GROUP}:lib:{versions}")
            show(on.run("gradle", "-q", "gather", cwd=project), 9)
            return marks(project / "out")

        require(gathered(machine, "1.+") == ["lib:1.0"], "cannot judge: a build before the revocation")
        stop(cluster, f"pkg:maven/{GROUP}/lib@2.1")
        require(gathered(jvm_machine(cluster, public.url), "2.+") == ["lib:2.0"], "cannot judge: a fresh machine")
        got = gathered(machine, "2.+")
    figure = f"`2.+` gets {got} on the machine that has the list of versions, and lib 2.0 on a fresh one"
    require(got == ["lib:2.0"], figure)
    return figure


run_check(check, setup=False)
