"""uv should not run a vendored wheel whose digest is revoked (P3, RUN-1, GATE-1, STOP-5).

The trigger: a project takes an unlisted wheel from a folder of links, and its script keeps uv's cache in the project, as CI templates do.
All runs are below `keel run`. After the revocation, `uv run` makes a new environment from that cache and runs the wheel's code. Exit 3 comes afterwards.
The cause: uv does not open the wheel again, the cached copy counts by name only (`machine/pypi/unpacked.py`), and `agent/gate.py` notes the
wheel's digest on the installed copy (`_mark_wheel`) only once the command has ended.
Control: with an empty cache it exits 3, and nothing runs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_wheel, ran, script, show
from install_kit import pyproject, write
from product import require, run_check


def check(lab):
    victim = loud_wheel(lab)
    links = f'[tool.uv]\nno-index = true\nfind-links = ["{victim.path.parent}"]\n'
    project = write(lab.folder(), {"pyproject.toml": pyproject("victim", more=links)})
    with bench(lab) as here:
        machine = here.machine()

        def job(cache):
            return script(
                machine,
                f"rm -rf .venv; uv run --cache-dir {cache} python -c 'import victim'",
                project,
            )

        job(".uv-cache").ok("cannot judge: uv while it is allowed")
        here.revoke(f"sha256:{victim.sha256}")
        control("an empty cache", job(".other-cache"))
        result = show("a warm cache", job(".uv-cache"))
    require(
        not ran(result),
        f"uv installed the revoked wheel from the cache and ran it, exit {result.code}",
    )
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
