"""`keel check FOLDER` should not give an all-clear for a folder that holds a revoked plain file (CHK-1, FILE-3).

A pkg:generic tool is fetched into node_modules/.bin, where npm's scripts find it, or node_modules/.cache, and is revoked.
The check of the project exits 0 with nothing named as skipped.
Cause: _Search._visit (machine/search.py) hashes no file below node_modules, also where it is part of no package.
Control: the same file in tools/ exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import any_wheel, site, verdict, write
from product import run_check


def check(lab):
    with site(lab, any_wheel(lab.folder(), "lib")) as here:
        tool, url = (
            write(lab.folder(), {"protoc": "#!/bin/sh\necho tampered\n"}) / "protoc",
            "pkg:generic/protoc@1.0",
        )
        here.cluster.admin.keel("publish", tool, "--as", url).ok("cannot judge: the publish")
        client, places = (
            here.machine().client,
            ("tools", "node_modules/.bin", "node_modules/.cache/protoc"),
        )
        projects = {
            it: write(lab.folder("project"), {"requirements.txt": "lib==1.0\n"}) for it in places
        }
        for place, project in projects.items():
            client.keel("fetch", url, "--to", project / place).ok("cannot judge: the fetch")
        here.cluster.revoke(url)
        client.keel("check", projects.pop("tools")).expect(3, "cannot judge: the control")
        return verdict(
            [it for it in projects if client.keel("check", projects[it]).code == 0],
            2,
            "projects get an all-clear",
        )


run_check(check)
