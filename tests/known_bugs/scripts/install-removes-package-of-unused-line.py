"""A requirement whose marker does not hold should change nothing, as under pip (INS-2, INS-9).

requirements.txt has `gpu @ https://.../gpu-1.0-py3-none-win_amd64.whl ; sys_platform == "win32"`. On Linux, `keel install`
uninstalls the gpu that the environment has, which pip keeps, and exits 0. If another line pins gpu for Linux, --ignore-scripts
says that gpu is left out, and is refused after any change of that pin.
Cause: PipInputs._read_requirements (machine/pypi/layout/pip_inputs.py) adds each path or address to `others` whatever its marker,
and the layout then treats that name as pip's to install.
Control: pip with the same lines, and keel with a pin in place of the address.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, write
from product import require, run_check


def check(lab):
    wheels = [any_wheel(lab.folder(), "gpu", it, requires=["base"]) for it in ("1.0", "1.1")]
    with site(
        lab, *wheels, any_wheel(lab.folder(), "base"), any_wheel(lab.folder(), "plain")
    ) as here:
        machine, pins = here.machine("uv"), {"PIP_CONFIG_FILE": "/dev/null"}
        pins["PIP_INDEX_URL"] = f"{machine.client.agent_url}/pypi/simple/"
        address = f"gpu @ {here.registry.url}/files/gpu-1.0-py3-none-win_amd64.whl"

        def pip(project, *arguments):
            return machine.plain(
                "pip", "--python", project / ".venv/bin/python", "install", *arguments, cwd=project
            )

        def keeps(install, line):
            project = write(
                lab.folder("project"),
                {"requirements.txt": f'plain==1.0\n{line} ; sys_platform == "win32"\n'},
            )
            machine.plain("python3", "-m", "venv", "--without-pip", project / ".venv").ok(
                "cannot judge: venv"
            )
            pip(project, "gpu==1.0").ok("cannot judge: pip")
            print(install(project).ok("an install").text)
            return wheels[0].installed_in(project / ".venv")

        def updates(line):
            project = lab.folder("project")
            for wheel in wheels:
                lines = f'base==1.0\n{line} ; sys_platform == "win32"\ngpu=={wheel.version} ; sys_platform != "win32"\n'
                print(
                    machine.install(
                        write(project, {"requirements.txt": lines}), "--ignore-scripts", env=pins
                    ).text
                )
            return wheel.installed_in(project / ".venv")

        def keel(project):
            return machine.install(project, env=pins)

        controls = (
            keeps(lambda it: pip(it, "-r", "requirements.txt"), address),
            keeps(keel, "gpu==2.0"),
            updates("gpu==2.0"),
        )
        require(all(controls), f"cannot judge: the controls gave {controls}")
        faults = ["it uninstalled gpu, which pip keeps"] * (not keeps(keel, address))
        faults += ["--ignore-scripts did not install the new pin"] * (not updates(address))
    require(not faults, f"with a line for Windows, {', and '.join(faults)}")
    return "the line for another platform changes nothing"


run_check(check)
