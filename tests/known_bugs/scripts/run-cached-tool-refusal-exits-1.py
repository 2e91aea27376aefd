"""RUN-14, GATE-2: After a cached tool's dependency is revoked, `keel run -- npx TOOL`, `bunx TOOL` and `pnpm dlx TOOL` print the
refusal but exit 1, where they exited 3 (so does `uv run SCRIPT`).

The cause: the stop now evicts the tool, so the installer resolves again and fails for a version that the listing leaves out. That
refusal is printed, but sets no exit code, as it never did for a cold cache.
Control: before the revocation each exits 0.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, loud_tarball, show, verdict
from install_kit import npm_package
from product import run_check


def check(lab):
    victim, faults, code = (
        loud_tarball(lab),
        [],
        {"cli.js": "#!/usr/bin/env node\nrequire('victim')\n"},
    )
    tool = npm_package(
        lab.folder(),
        "tool",
        "1.0.0",
        code,
        bin={"tool": "cli.js"},
        dependencies={"victim": "1.0.0"},
    )
    lines, folder = ("npx -y tool", "bunx tool", "pnpm dlx tool"), lab.folder()
    with bench(lab, victim, tool) as here:
        machine = here.machine(bunx="bun")
        for line in lines:
            machine.run(*line.split(), cwd=folder).ok(f"cannot judge: {line}")
        here.revoke(victim)
        for line in lines:
            if (result := show(line, machine.run(*line.split(), cwd=folder))).code != 3:
                faults.append(f"`{line}` exited {result.code}")
    return verdict(faults, "each exited 3")


run_check(check, setup=False, limit=175)
