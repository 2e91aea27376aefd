"""Holds if `pip --default-timeout 100 install ...`, as many Dockerfiles have it, installs no
revoked package.

keel has its own list of pip's options that take a value. That lacks --default-timeout and
--log-file, and the short forms that pip accepts, such as --cache. So today it takes the value
for pip's command, decides that nothing is installed, and vets nothing. pip then installs the
revoked package, with exit 0, from a local file, from a folder of links and from a cache in the
project. Control: with `--timeout 100`, which is the same option, none of them installs it.
"""

import shutil
import time

from lib.install_kit import any_wheel
from lib.product import Lab, require, run_check
from lib.reportkit import Plain, has_python, said, site


def check(lab: Lab) -> str:
    plain, bad = Plain(lab), any_wheel(lab.folder(), "bad")
    plain.add_pypi(bad.name, bad.path.name, bad.data)
    project = lab.folder("project")
    shutil.copytree(bad.path.parent, project / "wheels")
    address = f"{plain.url}/files/{bad.path.name}"
    cases = {
        "a local file": [f"wheels/{bad.path.name}"],
        "a folder of links": ["--no-index", "--find-links", "wheels", "bad"],
        "its own cache": ["--cache-dir", ".cache", "--trusted-host", "127.0.0.1", address],
    }
    with site(lab, plain=plain, max_age=10) as here:

        def install(option: str, case: str):
            result = here.run("pip", option, "100", "install", *cases[case], cwd=project, venv=(venv := lab.venv()))
            return result, result.code == 0 and has_python(venv, "bad")

        for option in ("--timeout", "--default-timeout"):
            for case in cases:
                require(install(option, case)[1], f"cannot judge: {case} does not work with {option} while it is allowed")
        here.cluster.revoke(bad)
        time.sleep(here.cluster.max_age)
        passed = []
        for case in cases:
            require(not install("--timeout", case)[1], f"cannot judge: {case} installs it with --timeout too")
            result, has_it = install("--default-timeout", case)
            print(f"{case}: {said(result, 160)}")
            passed += [case] * bool(has_it)
    figure = f"{len(passed)} of {len(cases)} ways install the revoked package: {passed}"
    require(not passed, figure)
    return figure


run_check(check)
