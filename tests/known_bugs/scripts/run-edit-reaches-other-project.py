"""Holds if an edit in one project's node_modules reaches no other under `keel run`, whatever the
project's settings.

docs/installers.md: "An edit in one environment never reaches another". keel makes the installers
copy, but today it leaves them the settings by which they link into the vetted cache all the
same: pnpm's `enableGlobalVirtualStore`, Bun's `globalStore`, Yarn 4's linker `pnpm`, and its
`hardlinks-global` from a variable. So a file that one project edits, as a postinstall that
patches does, is changed in another project too. Control: with each installer's defaults it is
not.
"""

from lib.install_kit import verdict, write
from lib.product import Lab, require, run_check
from lib.reportkit import Plain, site

SHARED = {"pnpm-workspace.yaml": "enableGlobalVirtualStore: true\n"}
CASES = {  # the installer, the project's files, and variables
    "pnpm 12": ("pnpm", SHARED, {}),
    "pnpm 10": ("pnpm10", SHARED, {}),
    "Bun": ("bun", {"bunfig.toml": '[install]\nlinker = "isolated"\nglobalStore = true\n'}, {}),
    "Yarn's linker": ("yarn4", {}, {"YARN_NODE_LINKER": "pnpm"}),
    "Yarn's mode": ("yarn4", {}, {"YARN_NM_MODE": "hardlinks-global"}),
}


def check(lab: Lab) -> str:
    plain = Plain(lab)
    plain.add_npm("lib", "1.0.0")
    with site(lab, plain=plain) as here:
        (here.paths["npm"] / "bun").symlink_to(next((lab.checkout / ".venv/js/node_modules/@oven").glob("*/bin/bun")))

        def reaches(tool: str, files: dict, env: dict) -> bool:
            machine = here.new_machine(env={"DO_NOT_TRACK": "1", "pnpm_config_registry": plain.npm})
            for folder in (machine.home, machine.home / ".config"):
                (folder / ".bunfig.toml").write_text(f'[install]\nregistry = "{plain.npm}"\n')
            first, second = (write(here.project(tool, {"lib": "1.0.0"}), files) for _ in range(2))
            for project in (first, second):
                here.run(tool, "install", cwd=project, env=env, on=machine).ok(f"cannot judge: {tool}")
            with open(first / "node_modules/lib/index.js", "a") as file:
                file.write("// patched\n")
            machine.stop_agent()
            return "patched" in (second / "node_modules/lib/index.js").read_text()

        for tool in {it[0] for it in CASES.values()}:
            require(not reaches(tool, {}, {}), f"cannot judge: it gets there with the defaults of {tool} too")
        faults = [name for name, case in CASES.items() if reaches(*case)]
    return verdict(faults, len(CASES), "edits reach the other project")


run_check(check)
