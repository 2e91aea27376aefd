"""Below `keel run`, an installer should install only what the catalog lists, also with a cleared environment (P1).

The trigger: a script starts uv below `env -i`, as hermetic build tools do. The user's own index is no upstream, and has a package
that the catalog lacks. uv installs it, and `keel run` exits 0 without a word.
The cause: only keel's variables lead to the proxy, and `agent/downloads.py`, `is_taking`, vets nothing for a process without them.
Control: without `env -i` it is not installed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, loud_wheel, script, show
from product import StaticRegistry, require, run_check


def check(lab):
    stranger = loud_wheel(lab, "stranger")
    with bench(lab) as here:
        (machine := here.machine()).default_registry(StaticRegistry(lab, [stranger]))

        def installs(start):
            venv = lab.venv(pip=False)
            result = script(
                machine,
                f"{start} $TOOLS/uv pip install --python {venv}/bin/python stranger",
                lab.folder(),
            )
            return show(start or "control", result).code, stranger.installed_in(venv)

        require(not installs("")[1], "cannot judge: it installs with keel's variables too")
        code, is_there = installs("env -i HOME=$HOME")
    require(
        not is_there, f"below env -i, uv installed a package that the catalog lacks, exit {code}"
    )
    return f"exit {code}"


run_check(check, setup=False, limit=175)
