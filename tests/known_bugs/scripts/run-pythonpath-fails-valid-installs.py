"""Holds if a script that sets PYTHONPATH, as many Makefiles do, can still install valid packages.

Today three ordinary commands fail below `PYTHONPATH=...`:
- `python -m build`, which runs `pip --python`, meets the tripwire that is meant for a pip older
  than 22.3;
- Poetry fails with "invalid literal for int()" once its folder is first on PATH, as its own
  set-up has it;
- `python -m pip` starts again with keel's PYTHONPATH in place of the user's, so that a build
  without isolation no longer finds its modules.
Control: each works without keel.
"""

from lib.product import Cluster, Lab, StaticRegistry, require, run_check, wheel
from lib.run_kit import machine, programs

PROJECT = """[project]
name = "app"
version = "1.0"
requires-python = ">=3.9"
dependencies = ["good"]
[[tool.poetry.source]]
name = "corp"
url = "{}"
[build-system]
requires = ["good"]
build-backend = "backend"
backend-path = ["."]
"""
BACKEND = """import os, shutil
if os.environ.get("NEEDS_HELPER"):
    import helper

def build_wheel(folder, config_settings=None, metadata_directory=None):
    return shutil.copy({!r}, folder).rpartition("/")[2]
"""


def check(lab: Lab) -> str:
    good, built = wheel(lab.folder(), "good", "1.0"), wheel(lab.folder(), "app", "1.0")
    registry, poetry, failed = StaticRegistry(lab, [good]), programs(lab, poetry="poetry"), []
    cases = {
        "python -m build": f"{lab.keel.with_name('python')} -m build --wheel",
        "poetry": f"PATH={poetry}:$PATH; poetry install --no-root",
        "python -m pip": "NEEDS_HELPER=1 python -m pip install --no-build-isolation .",
    }
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(good)
        client = machine(cluster, registry, poetry)

        def attempt(how, script: str):
            (project := lab.folder("project")).joinpath("src").mkdir()
            (project / "src/helper.py").touch()
            (project / "pyproject.toml").write_text(PROJECT.format(registry.pypi))
            (project / "backend.py").write_text(BACKEND.format(str(built.path)))
            return how("sh", "-c", f"export PYTHONPATH=$PWD/src; {script}", cwd=project, venv=lab.venv())

        for name, script in cases.items():
            attempt(client.plain, script).ok(f"cannot judge: {name} without keel")
            failed += [name] if attempt(client.run, script).code else []
    figure = f"{len(failed)} of 3 valid installs fail below a script that sets PYTHONPATH {failed}"
    require(not failed, figure)
    return figure


run_check(check)
