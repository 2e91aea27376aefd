"""Holds if `uv pip install` works with these settings while a dependency is allowed, and is refused
once that is revoked.

Control: the same with no settings.
"""

from lib.install_kit import any_wheel, pyproject, write
from lib.product import REVOKED, run_check
from lib.reportkit import Plain, site
from lib.run_kit import revoke

SETTINGS = "", 'target = "t"', 'prefix = "p"'


def check(lab):
    plain, folder, jobs = Plain(lab), lab.folder(), []
    for each in (lib := any_wheel(folder, "lib"), any_wheel(folder, "tool", requires=["lib"])):
        plain.add_pypi(each.name, each.path.name, each.data)
    with site(lab, plain=plain, max_age=10) as here:
        command = "uv", "pip", "install", "-r", "pyproject.toml"
        for setting in SETTINGS:
            text = pyproject("tool", more=f"optional-dependencies.a = []\n[tool.uv.pip]\n{setting}\n")
            jobs.append((setting, how := {"cwd": write(lab.folder(), {"pyproject.toml": text}), "venv": lab.venv(pip=False)}))
            here.run(*command, **how).ok(f"while it is allowed, with {setting!r}")
        revoke(here.cluster, lib)
        for setting, how in jobs:
            here.run(*command, **how).expect(REVOKED, f"once it is revoked, with {setting!r}")
    return "each works, and is then refused"


run_check(check)
