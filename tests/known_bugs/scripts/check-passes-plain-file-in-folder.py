"""`keel check FOLDER` should not give an all-clear for a folder that holds a revoked plain file (CHK-1, FILE-3).

A tool is published as pkg:generic, fetched into a project with `keel fetch`, and revoked. `keel check` of the project says "Nothing is
revoked or held" and exits 0, with nothing named as skipped.
Cause: _Search.add_file (machine/search.py) hashes a file of no known kind only if the command names it.
Control: the check of the file by its own path exits 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import write
from product import REVOKED, Cluster, require, run_check


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        tool, url = (
            write(lab.folder(), {"protoc": "#!/bin/sh\necho tampered\n"}) / "protoc",
            "pkg:generic/protoc@1.0",
        )
        client, project = (
            cluster.client(),
            write(lab.folder("project"), {"requirements.txt": "lib==1.0\n"}),
        )
        cluster.admin.keel("publish", tool, "--as", url).ok("cannot judge: the publish")
        client.keel("fetch", url, "--to", project / "tools").ok("cannot judge: the fetch")
        cluster.revoke(url)
        client.keel("check", project / "tools/protoc").expect(REVOKED, "cannot judge: the control")
        result = client.keel("check", project)
    print(result.text)
    require(result.code, "keel check exited 0 for a folder that holds a revoked plain file")
    return f"exit {result.code}"


run_check(check)
