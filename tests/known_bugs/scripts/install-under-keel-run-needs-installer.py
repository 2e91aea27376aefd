"""Holds if `keel install` lays out a Python lockfile itself below `keel run`, as in a shell from
`keel setup` or a Dockerfile.

keel sets UV_NO_GITHUB_FAST_PATH and pip's tripwire variables for every such command. Today `keel
install` takes them for the user's settings, and so always hands the whole install to uv or pip.
Where the machine lacks that installer, the install fails. Elsewhere it is neither all or nothing
nor fast, and its JSON lists no package.
Control: outside `keel run`, the same install is laid out by keel, with no installer on the PATH.
"""

from lib.install_kit import any_wheel, pyproject, site, verdict, write
from lib.product import Lab, require, run_check


def check(lab: Lab) -> str:
    lib, faults = any_wheel(lab.folder(), "lib"), []
    with site(lab, lib) as here:
        machine, bare = here.machine("uv"), lab.folder("bin")
        (bare / "python3").symlink_to((machine.tools / "python3").resolve())
        kinds = {
            "uv.lock": lambda it: machine.lock(write(it, {"pyproject.toml": pyproject("lib")})),
            "requirements.txt": lambda it: write(it, {"requirements.txt": f"lib==1.0 --hash=sha256:{lib.sha256}\n"}),
        }
        for name, make in kinds.items():
            result = machine.install(project := make(lab.folder("project")), env={"PATH": str(bare)})
            require(not result.code and lib.installed_in(project / ".venv"), f"cannot judge: {name} fails by itself")
            project = make(lab.folder("project"))
            result = machine.client.run(lab.keel, "install", cwd=project, env={"PATH": str(bare)})
            if result.code or not lib.installed_in(project / ".venv"):
                print(result.text.strip())
                faults.append(f"{name} (exit {result.code}: {result.text.strip().splitlines()[0].partition(', so')[0]})")
    return verdict(faults, len(kinds), "installs fail below `keel run`")


run_check(check)
