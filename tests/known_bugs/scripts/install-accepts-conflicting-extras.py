"""Holds if `keel install` refuses extras or groups that the project declares as conflicting, as `uv
sync --frozen` does.

One of the two is empty, as `cpu = []` often is beside `gpu`. uv.lock lists such a one only among
the metadata. Today it then does not count as chosen, so the run exits 0 and installs the other
one's packages.
Controls: uv refuses each case, and `keel install` refuses the same conflict when neither is
empty.
"""

from lib.install_kit import any_wheel, pyproject, site, verdict, write
from lib.product import Lab, require, run_check

TABLES = {"extra": "project.optional-dependencies", "group": "dependency-groups"}


def check(lab: Lab) -> str:
    with site(lab, *(any_wheel(lab.folder(), name) for name in ("plain", "cuda"))) as here:
        machine = here.machine("uv")

        def accepts(kind, cpu):
            more = f'[{TABLES[kind]}]\ncpu = {cpu}\ngpu = ["cuda"]\n'
            more += f'[tool.uv]\nconflicts = [[{{ {kind} = "cpu" }}, {{ {kind} = "gpu" }}]]\n'
            project = machine.lock(write(lab.folder("project"), {"pyproject.toml": pyproject(more=more)}))
            options = f"--{kind}", "cpu", f"--{kind}", "gpu"
            said = machine.own_install(project, *options)
            require(said.code and "conflicts" in said.text, "cannot judge: uv does not refuse it")
            return machine.install(project, *options).code == 0

        require(not accepts("extra", '["plain"]'), "cannot judge: no conflict at all is refused")
        faults = [f"an empty {kind}" for kind in TABLES if accepts(kind, "[]")]
    return verdict(faults, len(TABLES), "conflicts that uv refuses are installed with exit 0")


run_check(check)
