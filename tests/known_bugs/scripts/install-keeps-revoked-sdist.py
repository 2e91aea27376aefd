"""Holds if `keel install` judges the packages of a uv.lock that have only an sdist, as it does
wheels.

1. Such a package is installed and then revoked. `keel install --ignore-scripts` must refuse, or
remove it. Today it exits 0, says that it was "left out" and that all is "Verified", and the
revoked code still imports.
2. A branch adds a revoked sdist and changes a wheel. The refusal must leave the tree as it was.
Today the wheels are changed first, and only uv refuses afterwards.
Control: both hold when the revoked package is a wheel.
"""

from lib.install_kit import any_wheel, pyproject, sdist, site, verdict, write
from lib.product import REVOKED, Lab, require, run_check


def check(lab: Lab) -> str:
    folder = lab.folder()
    old, new = any_wheel(folder, "other", "1.0"), any_wheel(folder, "other", "2.0")
    binary, source = any_wheel(folder, "binary"), sdist(folder, "source")
    with site(lab, old, new, binary, source) as here:
        machine = here.machine("uv")

        def faults_with(bad) -> list[str]:
            def locked(*needs):
                return machine.lock(write(lab.folder("project"), {"pyproject.toml": pyproject(*needs)}))

            having, lacking, faults = locked("other==2.0", bad.name), locked("other==1.0"), []
            for project in (having, lacking):
                machine.install(project).ok("cannot judge: the first install")
            require(bad.installed_in(having / ".venv"), "cannot judge: it was not installed")
            here.cluster.revoke(bad)
            print((again := machine.install(having, "--ignore-scripts")).text.strip())
            if again.code == 0 and bad.installed_in(having / ".venv"):
                faults.append("--ignore-scripts exits 0 with the revoked package in place")
            write(lacking, {name: (having / name).read_text() for name in ("pyproject.toml", "uv.lock")})
            print(machine.install(lacking).expect(REVOKED, "cannot judge: the branch").text.strip())
            if not old.installed_in(lacking / ".venv"):
                faults.append("a refused install changed the environment")
            return faults

        require(not faults_with(binary), "cannot judge: it fails for a wheel too")
        return verdict(faults_with(source), 2, "promises are broken for a revoked sdist")


run_check(check)
