"""Holds if a package that `keel install` reports as removed is gone, where .venv/lib is a link to a
larger disk.

The package has been revoked, and dropped from uv.lock. Today the removal does not enter links,
so only its .dist-info goes: keel prints "removed 1 package", the revoked code still imports, and
nothing lists it any more.
Control: `uv sync --frozen` removes it.
"""

from lib.install_kit import any_wheel, pyproject, site, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    needed, bad = any_wheel(lab.folder(), "needed"), any_wheel(lab.folder(), "dropped")
    with site(lab, needed, bad) as here:
        machine, projects = here.machine("uv"), [lab.folder("project") for _ in "ab"]
        for project in projects:
            machine.install(machine.lock(write(project, {"pyproject.toml": pyproject("needed", "dropped")}))).ok("keel install")
            (project / ".venv/lib").symlink_to((project / ".venv/lib").rename(lab.folder("disk") / "lib"))
            machine.lock(write(project, {"pyproject.toml": pyproject("needed")}))
        here.cluster.revoke(bad)
        control, project = projects
        machine.own_install(control).ok("cannot judge: uv")
        require(not bad.installed_in(control / ".venv"), "cannot judge: uv leaves it too")
        print((result := machine.install(project)).text.strip())
        require(
            result.code or not bad.installed_in(project / ".venv"),
            "keel exits 0, and the removed, revoked package is still there",
        )
    return "the package is gone, or keel says that it failed"


run_check(check)
