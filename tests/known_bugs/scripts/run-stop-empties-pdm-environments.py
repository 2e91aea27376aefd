"""A stop of one package leaves the projects that do not have it as they are (P5, RUN-17, INS-9).

The trigger: PDM with `install.cache = on`, which links an environment's files to its cache. After
`keel install`, a package that only another project has is revoked. The first project's imports then
give empty modules, until it is installed again.
The cause: `keel run` moves XDG_CACHE_HOME into KEEL_HOME, so the links lead there, and a stop erases
the caches of programs that keel does not know.
Right: the project still runs. Control: the same with PDM's default, which copies.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, show, verdict
from install_kit import any_wheel, pyproject, write
from product import run_check


def check(lab):
    tools = lab.venv() / "bin"
    lab.sh(tools / "pip", "install", "pdm==2.30.1").ok("cannot judge: installing PDM")
    good, victim = (any_wheel(lab.folder(), it) for it in ("good", "victim"))
    with bench(lab, good, victim) as here:
        machine = here.machine(pdm=tools / "pdm")
        machine.env |= {"PDM_CHECK_UPDATE": "false", "PDM_PYPI_URL": here.registry.pypi}
        machine.env["VIRTUALENV_NO_PERIODIC_UPDATE"] = "1"

        def installed(name):
            text = pyproject(name, more="[tool.pdm]\ndistribution = false\n")
            project = write(lab.folder(), {"pyproject.toml": text})
            machine.plain("pdm", "lock", cwd=project).ok("cannot judge: locking")
            machine.keel("install", cwd=project).ok("cannot judge: the install")
            return project

        def use(project):
            return machine.plain(project / ".venv/bin/python", "-c", "from good import VERSION")

        copied = installed("good")
        machine.plain("pdm", "config", "install.cache", "on").ok("cannot judge: the setting")
        linked = installed("good")
        installed("victim")
        use(linked).ok("cannot judge: before the stop")
        here.revoke(victim)
        machine.fetch(victim).refused("cannot judge: the stop", 3)
        machine.run("true").ok("cannot judge: a command after the stop")
        use(copied).ok("cannot judge: the control")
        is_broken = show("import", use(linked)).code != 0
    faults = ["the stop broke a project without that package"] * is_broken
    return verdict(faults, "the project still runs")


run_check(check, setup=False, limit=280)
