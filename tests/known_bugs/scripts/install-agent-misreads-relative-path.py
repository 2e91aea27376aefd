"""An install should give the same tree inside the agent as without it (INS-2, INS-10).

The PATH has a relative folder, bin, with the project's Yarn in it. The project has yarn.lock and uv.lock. A machine's first `keel install`
installs both. Each later one runs inside the agent, says that yarn is not on the PATH, leaves node_modules out and exits 0.
Cause: command_for (install/delegation.py), NodePlatform.program and UvProject search the request's PATH from the agent's own folder.
Control: the first install, before there is an agent.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, npm_package, pyproject, site, write
from product import require, run_check


def check(lab):
    with site(
        lab, package := npm_package(lab.folder(), "plain"), any_wheel(lab.folder(), "lib")
    ) as here:
        machine, files = (
            here.machine("uv"),
            {
                "package.json": {"name": "app", "dependencies": {"plain": "1"}},
                "pyproject.toml": pyproject("lib"),
            },
        )
        project, system = machine.lock(write(lab.folder("project"), files)), lab.folder("system")
        (project / "bin").mkdir()
        (project / "bin/yarn").symlink_to(lab.checkout / ".venv/js/node_modules/yarn/bin/yarn.js")
        for program in Path("/usr/bin").iterdir():
            if not program.name.startswith("yarn"):
                (system / program.name).symlink_to(program)
        env = {"PATH": f"bin:{machine.tools}:{system}"}
        machine.plain("sh", "-c", "yarn install", cwd=project, env=env).ok("cannot judge: locking")

        def install():
            shutil.rmtree(project / "node_modules")
            return machine.install(project, env=env)

        require(
            install().code == 0 and package.installed_in(project), "cannot judge: the first install"
        )
        print((result := install()).text)
        require(
            package.installed_in(project),
            f"the second keel install exited {result.code} without node_modules",
        )
    return "both installs ran Yarn"


run_check(check)
