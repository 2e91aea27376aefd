"""Holds if, under `--min-age`, a range of versions gets the newest one that is old enough, or is
refused.

Upstream has library 1.0 and 1.1, and dates the files of both years back. The minimum age is a
day, and some build has used 1.0. spec/intake.md says that a range then "finds none". Today the
agent lists only the versions that happen to have been admitted, so `1.+` gets 1.0 with exit 0,
and never sees a fix until someone names it by its number.
Control: 1.1 installs by its number, so it is old enough.
"""

from lib.ecosystems_kit import GROUP, Served, artifact, gradle_project, jvm_machine, marks, remote, show
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = Served(lab)
    for version in ("1.0", "1.1"):
        artifact(public.folder, f"library:{version}")

    def got(version):
        project = gradle_project(lab, remote(public.url), f"{GROUP}:library:{version}")
        show(machine.run("gradle", "-q", "gather", cwd=project))
        return marks(project / "out")

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}", "--min-age", "86400"]) as cluster:
        machine = jvm_machine(cluster, public.url)
        require(got("1.0") == ["library:1.0"], "cannot judge: 1.0 does not install")
        chosen = got("1.+")
        require(got("1.1") == ["library:1.1"], "cannot judge: 1.1 does not install")
    figure = f"`1.+` gets {chosen}, and the newest that is old enough is 1.1"
    require(chosen != ["library:1.0"], figure)
    return figure


run_check(check)
