"""`keel check` should not give an all-clear for an archive that holds an installed revoked package (CHK-1).

An application is unpacked from its sdist, its dependencies are installed into it, and it is packed as app-1.0.tar.gz or backup-2027.tar.gz.
Unless they lie in a .venv or venv right below the top folder, the check exits 0 and names nothing as skipped.
Cause: _Archive.finish (machine/pypi/finder.py) takes any NAME-NUMBER.tar.gz with a PKG-INFO for an sdist without minding
_has_packages, and _ENVIRONMENT matches only at the second level.
Control: the same archive without its PKG-INFO exits 3.
"""

import sys
import tarfile
import zipfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, verdict, write
from product import require, run_check


def check(lab):
    with site(lab, bad := any_wheel(lab.folder(), "lib")) as here:
        client = here.machine("uv").client
        client.fetch(bad).delivered("cannot judge: a first fetch")
        here.cluster.revoke(bad)

        def code(name, place, metadata):
            top = write(
                lab.folder(), {metadata: "Metadata-Version: 2.1\nName: app\nVersion: 1.0\n"}
            )
            zipfile.ZipFile(bad.path).extractall(top / place)
            if ".venv" in place:
                write(top, {"backend/.venv/pyvenv.cfg": "home = /usr/bin\n"})
            with tarfile.open(path := lab.folder() / name, "w:gz") as archive:
                archive.add(top, "app-1.0")
            print((result := client.keel("check", path)).text)
            return result.code

        packages = "lib/python3.11/site-packages"
        cases = [
            ("app-1.0.tar.gz", f"backend/.venv/{packages}"),
            ("app-1.0.tar.gz", "vendor"),
            ("backup-2027.tar.gz", packages),
        ]
        require(
            all(code(*it, "NOTES") == 3 for it in cases), "cannot judge: the control is not found"
        )
        return verdict(
            [" with ".join(it) for it in cases if code(*it, "PKG-INFO") == 0],
            len(cases),
            "archives get an all-clear",
        )


run_check(check)
