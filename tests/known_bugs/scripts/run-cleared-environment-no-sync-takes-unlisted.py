"""Below `env -i`, an installer should not download past the catalog (P1; docs/installers.md says that it is refused).

The trigger: a script below `keel run` clears its environment, and starts `uv run --no-sync --with PACKAGE`, `uv run --no-sync SCRIPT`
(with inline metadata) or `bun -e`. Each installs and runs a package that the catalog lacks, exit 0.
The cause: `Uv.may_download` takes every call with --no-sync for idle, and Bun's counts only a file as a program that may install.
Control: `uv run --with PACKAGE` and `bun FILE` are refused there.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import Bench, control, loud_tarball, loud_wheel, ran, script, show, verdict
from install_kit import pyproject, write
from product import Cluster, StaticRegistry, run_check

FILES = {
    "pyproject.toml": pyproject(),
    "job.py": '# /// script\n# dependencies = ["victim"]\n# ///\nimport victim\n',
    "job.js": "require('victim')\n",
}


def check(lab):
    registry, faults = (
        StaticRegistry(lab, [loud_wheel(lab), loud_tarball(lab)]),
        [],
    )  # which is no upstream
    with Cluster(lab, mirrors=1) as cluster:

        def run(command):
            machine = Bench(lab, cluster, registry).machine()
            return script(
                machine, f'env -i HOME="$HOME" PATH="$TOOLS" {command}', write(lab.folder(), FILES)
            )

        for command in ("uv run --with victim python -c 'import victim'", "bun job.js"):
            control(command, run(command))
        for command in (
            "uv run --no-sync --with victim python -c 'import victim'",
            "uv run --no-sync job.py",
            "bun -e \"require('victim')\"",
        ):
            if ran(result := show(command, run(command))):
                faults.append(f"`{command}` ran the unlisted package, exit {result.code}")
    return verdict(faults, "none ran it")


run_check(check, setup=False, limit=175)
