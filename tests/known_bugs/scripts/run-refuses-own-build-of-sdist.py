"""Holds if `keel run -- pip install` may build an allowed sdist while a wheel of its release is
revoked.

Only the wheel is revoked, by its digest, and it is never downloaded. pip builds the sdist, whose
wheel has other tags than the revoked one. Today keel takes the build for a renamed copy of the
revoked wheel, even of one for Windows, and refuses.
Control: the same install of a release whose wheel is allowed works.
"""

import os

from lib.install_kit import any_wheel, sdist
from lib.product import Lab, require, run_check
from lib.reportkit import Plain, said, site


def check(lab: Lab) -> str:
    plain = Plain(lab)
    tags = {
        "control": "py3-none-win_amd64",
        "windows": "py3-none-win_amd64",
        "linux": f"py3-none-manylinux2014_{os.uname().machine}",
    }
    wheels = {name: any_wheel(lab.folder(), name, tag=tag) for name, tag in tags.items()}
    for each in (*wheels.values(), *(sdist(lab.folder(), name) for name in tags)):
        plain.add_pypi(each.name, each.path.name, each.data)
    with site(lab, plain=plain) as here:
        here.cluster.revoke(*(f"sha256:{wheels[it].sha256}" for it in ("windows", "linux")))
        here.python("pip", "control")[0].ok("cannot judge: the control")
        refused = []
        for name in ("windows", "linux"):
            result, _ = here.python("pip", name)
            print(f"{name}: {said(result, 600)}")
            refused += [name] * bool(result.code)
    figure = f"{len(refused)} of 2 builds of an allowed sdist are refused for a revoked wheel: {refused}"
    require(not refused, figure)
    return figure


run_check(check)
