"""An installer right behind `keel run --` should not be told to put `keel run --` in front of it (P5, MORE-9).

The trigger: `npm install --noproxy REGISTRYS-HOST`, or `pnpm add --https-proxy URL`. Each exits 3 with nothing stopped.
The cause: the gate reads these options, and the launcher drops only npm's --proxy and --https-proxy.
Controls: both work without keel, and under keel without the option.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, show, verdict
from install_kit import npm_package
from product import run_check
from run_kit import js_project


def check(lab):
    faults = []
    with bench(lab, npm_package(lab.folder(), "good")) as here:
        machine = here.machine(pnpm="pnpm10")
        # The registry also answers as a proxy for itself.
        for name, *option in (
            ("npm", "--noproxy", "127.0.0.1"),
            ("pnpm", "--https-proxy", here.registry.url),
        ):
            machine.plain(name, "add", "good", *option, cwd=js_project(lab)).ok(
                "cannot judge: without keel"
            )
            machine.run(name, "add", "good", cwd=js_project(lab)).ok(
                "cannot judge: without the option"
            )
            if code := show(
                name, machine.run(name, "add", "good", *option, cwd=js_project(lab))
            ).code:
                faults.append(f"{name} with {option[0]} exits {code}")
    return verdict(faults, "both install")


run_check(check, setup=False, limit=175)
