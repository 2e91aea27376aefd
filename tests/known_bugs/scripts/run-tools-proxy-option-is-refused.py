"""P5: `keel run -- npx --no TOOL --proxy URL` (as for http-server; also with `--prefer-offline`) and `keel run -- npm install
--proxy URL` exit 3, and advise putting `keel run --` in front, where it already is. `npx --no-install TOOL` below `env -i` is
refused too.

The cause: `JsInstaller.own_part` takes the word after any option but a few for that option's value, so the tool's `--proxy`
counts as npm's. `_require_proxy` also judges an npm that its launcher has prepared, and `may_download` ignores `--no-install`.
Control: `keel run -- npx TOOL --proxy URL` runs the tool.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, script, show, verdict
from install_kit import npm_package
from product import run_check
from run_kit import js_project


def check(lab):
    tool = npm_package(
        lab.folder(), "tool", "1.0.0", {"cli.js": "#!/usr/bin/env node\n"}, bin={"tool": "cli.js"}
    )
    project, faults = js_project(lab, tool), []
    with bench(lab, tool) as here:
        machine, proxy = here.machine(), f"--proxy {here.registry.npm}"
        for line in ("npm install", f"npx tool {proxy}"):
            machine.run(*line.split(), cwd=project).ok(f"cannot judge: {line}")
        lines = [f"npx {it} tool {proxy}" for it in ("--no-install", "--no", "--prefer-offline")]
        for line in (*lines, f"npm install {proxy}"):
            if code := show(line, machine.run(*line.split(), cwd=project)).code:
                faults.append(f"`{line}` exited {code}")
        if code := show(
            "env -i",
            script(machine, "env -i PATH=$PATH HOME=$HOME $TOOLS/npx --no-install tool", project),
        ).code:
            faults.append(f"`npx --no-install` below `env -i` exited {code}")
    return verdict(faults, "all ran")


run_check(check, setup=False, limit=175)
