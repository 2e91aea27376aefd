"""P1: Below `keel run` and `env -i`, `uv remove`, `uv version --bump`, `pip install --no-index` with a page of links in its
requirements, and `bun FILE` install a package that the catalog lacks, exit 0; `uv build` runs one.

The cause: `Installer.may_download` is a list of verbs that download, so every other verb passes: uv's lacks remove, version,
build, lock, export and venv, and Bun's its automatic install. `has_no_index` reads only the command line.
Control: `uv sync` in the same place is refused with exit 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, control, loud_tarball, loud_wheel, ran, script, show, verdict
from install_kit import add, write
from product import StaticRegistry, run_check


def check(lab):
    wheel, tarball, other, faults = (
        loud_wheel(lab, "unlisted"),
        loud_tarball(lab, "unlisted"),
        StaticRegistry(lab),
        [],
    )
    for package in (wheel, tarball):
        add(other, package)
    head = '[project]\nname = "app"\nversion = "1"\nrequires-python = ">=3.11"\n'
    needing = {"pyproject.toml": head + 'dependencies = ["unlisted"]\n'}
    cases = {
        "uv remove spare": {"pyproject.toml": head + 'dependencies = ["unlisted", "spare"]\n'},
        "uv version --bump major": needing,
        "uv build": {
            "pyproject.toml": head
            + '[build-system]\nrequires = ["unlisted"]\nbuild-backend = "unlisted"\n'
        },
        "pip install --no-index -r r.txt --target t": {
            "r.txt": f"-f {other.pypi.rstrip('/')}/unlisted/\nunlisted\n"
        },
        "bun main.js": {"main.js": 'require("unlisted")'},
    }
    cleared = f"env -i PATH=$PATH HOME=$HOME UV_DEFAULT_INDEX={other.pypi} BUN_CONFIG_REGISTRY={other.npm} $TOOLS/"
    with bench(lab) as here:
        control(
            "uv sync", script(here.machine(), cleared + "uv sync", write(lab.folder(), needing))
        )
        for line, files in cases.items():
            result = show(
                line, script(here.machine(), cleared + line, project := write(lab.folder(), files))
            )
            if ran(result) or any(project.glob("**/unlisted/__init__.py")):
                faults.append(f"`{line}` took it, exit {result.code}")
    return verdict(faults, "nothing unlisted was taken")


run_check(check, setup=False, limit=175)
