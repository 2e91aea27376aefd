"""A NO_PROXY that covers no source of packages should refuse nothing (P5, RUN-18).

The trigger: the user's shell has NO_PROXY=db.internal. `keel run -- npx TOOL`, `uvx TOOL` and `uv run TOOL` exit 3, with nothing stopped:
"its NO_PROXY has keel.invalid, which covers a source of packages ... put `keel run --` right in front of it".
The cause: `run/exemptions.py`, `harmless`, adds keel's own keel.invalid to the list. `agent/gate_starts.py`, `_require_proxy`, leaves
it out only where it is the whole list, and it covers keel's own GOPROXY, golang.keel.invalid, which counts as a source.
Control: the same commands work without NO_PROXY.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, show, verdict
from install_kit import any_wheel, npm_package, pyproject, write
from product import run_check
from run_kit import js_project


def check(lab):
    js = npm_package(
        lab.folder(), "tool", files={"index.js": "#!/usr/bin/env node\n"}, bin={"tool": "index.js"}
    )
    py = any_wheel(
        lab.folder(),
        "tool",
        files={"tool/cli.py": "def main(): pass\n"},
        scripts="tool=tool.cli:main",
    )
    faults = []
    with bench(lab, js, py) as here:
        machine, project = (
            here.machine(),
            write(js_project(lab, js), {"pyproject.toml": pyproject("tool")}),
        )
        machine.run("npm", "install", cwd=project).ok("cannot judge: npm install")
        for command in ("npx tool", "uvx tool", "uv run tool"):
            machine.run(*command.split(), cwd=project).ok(
                f"cannot judge: {command} without NO_PROXY"
            )
            if code := show(
                command, machine.run(*command.split(), cwd=project, env={"NO_PROXY": "db.internal"})
            ).code:
                faults.append(f"with NO_PROXY=db.internal, `{command}` exits {code}")
    return verdict(faults, "all three work")


run_check(check, setup=False, limit=175)
