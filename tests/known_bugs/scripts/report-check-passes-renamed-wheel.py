"""Holds if `keel check` finds an installed wheel that is revoked, also when its WHEEL file has
other tags than its name.

Many real wheels were renamed after they were built, such as from linux_x86_64 to manylinux, and
installers go by the name. One such wheel is revoked by its digest, and the release's sdist stays
allowed. Today keel matches what is installed to the catalog's files by those tags alone. It
finds none, decides that the package was built from the sdist, and says "Nothing is revoked or
held", exit 0. `keel run -- pip install` then calls it satisfied too.
Control: the same steps with a wheel whose tags agree give exit 3.
"""

import os

from lib.install_kit import any_wheel, sdist
from lib.product import REVOKED, Lab, Package, require, run_check
from lib.reportkit import Plain, said, site


def check(lab: Lab) -> str:
    plain, machine = Plain(lab), os.uname().machine
    named = f"py3-none-manylinux2014_{machine}"
    honest = any_wheel(lab.folder(), "honest", tag=named)
    built = any_wheel(lab.folder(), "renamed", tag=f"py3-none-linux_{machine}")
    renamed = Package("pypi", "renamed", "1.0", built.path.rename(built.path.with_name(f"renamed-1.0-{named}.whl")))
    for each in (honest, renamed, sdist(lab.folder(), "honest"), sdist(lab.folder(), "renamed")):
        plain.add_pypi(each.name, each.path.name, each.data)
    with site(lab, plain=plain) as here:
        venvs = {}
        for tool in ("pip", "uv"):
            for package in (honest, renamed):
                result, venvs[tool, package.name] = here.python(tool, package.name)
                result.ok(f"cannot judge: {tool}'s install")
        require(not any(".tar.gz" in path for _, path in plain.asked), "cannot judge: an sdist was installed")
        here.cluster.revoke(f"sha256:{honest.sha256}", f"sha256:{renamed.sha256}")
        passed = []
        for tool in ("pip", "uv"):
            here.machine.keel("check", venvs[tool, "honest"]).expect(REVOKED, "cannot judge: the wheel whose tags agree")
            print(f"{tool}: {said(result := here.machine.keel('check', venvs[tool, 'renamed']))}")
            passed += [f"keel check after {tool}"] * (result.code == 0)
        again = here.run("pip", "install", "renamed", venv=venvs["pip", "renamed"])
        print(f"pip again: {said(again, 140)}")
        passed += ["pip install"] * (again.code == 0 and "already satisfied" in again.text)
    figure = f"{len(passed)} of 3 commands pass an environment that has the revoked wheel: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
