"""After `keel install` has exited 0, the environment's Python should not import a revoked package (P3, INS-3).

The environment has a package that the requirements do not name. It stays and imports, with exit 0, if pip installed it without keel and its
wheel is revoked by SHA-256 before the catalog has listed it; if it lies in a site folder that a .pth file adds; or if it is an .egg.
The first two are called "Verified". `keel check` exits 3 for the first and the last.
Cause: what stays is judged with from_upstream=False, unlike in the check. sites_of (toolchains/pypi/scan/holdings.py) goes by patterns and not by
what Python names, and environment() reads only names that end in "-info".
Control: a wheel in site-packages that is revoked by name is refused.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, verdict, write
from product import require, run_check


def check(lab):
    lib, unlisted, other = (any_wheel(lab.folder(), it) for it in ("lib", "unlisted", "other"))
    with site(lab, lib, unlisted, other) as here:
        machine = here.machine("uv")
        machine.client.fetch(lib).delivered("cannot judge: a first fetch")
        here.cluster.revoke(lib, f"sha256:{unlisted.sha256}")
        base = lab.folder("base") / "site-packages"
        machine.plain("pip", "install", "--target", base, "lib").ok("cannot judge: pip")

        def stays(name, files={}):
            project = write(
                lab.folder("project"),
                {"requirements.txt": f"other==1.0 --hash=sha256:{other.sha256}\n"},
            )
            machine.install(project).ok("cannot judge: the first install")
            write(next(project.glob(".venv/lib/*/site-packages")), files)
            if not files:
                machine.plain(
                    "pip", "--python", ".venv/bin/python", "install", name, cwd=project
                ).ok("cannot judge: pip")
            print((result := machine.install(project)).text)
            return (
                result.code == 0
                and machine.python(project, f"import {name}; print({name}.VERSION)") == "1.0"
            )

        require(not stays("lib"), "cannot judge: the control stays too")
        egg = {
            "lib-1.0-py3.11.egg/lib/__init__.py": "VERSION = '1.0'\n",
            "lib-1.0-py3.11.egg/EGG-INFO/PKG-INFO": "Metadata-Version: 1.1\nName: lib\nVersion: 1.0\n",
            "easy-install.pth": "./lib-1.0-py3.11.egg\n",
        }
        cases = {
            "revoked by digest": ["unlisted"],
            "added by a .pth file": ["lib", {"base.pth": f"{base}\n"}],
            "an egg": ["lib", egg],
        }
        return verdict(
            [it for it in cases if stays(*cases[it])],
            len(cases),
            "installs exit 0 with a revoked package that imports",
        )


run_check(check)
