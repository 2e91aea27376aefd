"""`keel check` should never exit 0 for a requirement that `keel install` refuses as revoked (CHK-1).

A wheel is revoked by its SHA-256. The check of `name==1.0` says "Nothing is revoked", with nothing skipped, and the install exits 3, if
the release also has an sdist; or, for a project that nobody has asked for yet, if this list or docs/requirements.txt has an extra index.
Cause: _needed (agent/locked_files.py) lets an sdist stand in for a stopped wheel, which the install does not do. _public_part drops
every list above or below one that names another index, and notes nothing for it.
Control: the same pin without an sdist or an extra index exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, sdist, site, verdict, write
from product import REASON, StaticRegistry, require, run_check


def check(lab):
    wheels = [any_wheel(lab.folder(), it) for it in ("control", "both", "above", "extra")]
    with site(lab, *wheels, sdist(lab.folder(), "both"), any_wheel(lab.folder(), "theme")) as here:
        extra, machine = f"--extra-index-url {StaticRegistry(lab).pypi}\n", here.machine("uv")
        here.cluster.revoke(*(f"sha256:{it.sha256}" for it in wheels))

        def is_wrong(text, more={}):
            project = write(lab.folder("project"), {"requirements.txt": text, **more})
            checked, installed = machine.client.keel("check", project), machine.install(project)
            print(checked.text, installed.text)
            require(
                installed.code == 0 or REASON in installed.text,
                "cannot judge: the install failed for another reason",
            )
            return checked.code == 0 and installed.code == 3

        require(not is_wrong("control==1.0\n"), "cannot judge: the control is cleared")
        cases = {
            "a wheel with an sdist": ["both==1.0\n"],
            "the same, once the wheel is listed": ["both==1.0\n"],
            "an extra index in docs/": [
                "above==1.0\n",
                {"docs/requirements.txt": f"{extra}theme==1.0\n"},
            ],
            "an extra index": [f"{extra}extra==1.0\n"],
        }
        return verdict(
            [it for it in cases if is_wrong(*cases[it])],
            len(cases),
            "pins are cleared by the check and refused by the install",
        )


run_check(check)
