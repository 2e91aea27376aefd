"""Holds if an artifact installs from an upstream that answers 403 for files that it lacks and that
no build asks for.

A bucket that may not be listed does so, and Artifactory can. One POM has Gradle's mark but no
.module beside it, which Maven never asks for. Another artifact has no .sha1, of which Maven only
warns. Today intake looks for both of its own accord, takes the 403 for an outage, and admits
neither the POM nor the jar, though upstream serves them.
Controls: plain Maven builds with each, and keel with an artifact of the same upstream that lacks
nothing.
"""

import http.server
import os

from lib.ecosystems_kit import artifact, central, jvm_machine, maven_project, needs
from lib.product import Cluster, Lab, get, require, run_check


def check(lab: Lab) -> str:
    files = central(lab)

    class Bucket(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status, body = get(files.url + self.path)
            if "/org/example/" in self.path and (status == 404 or ("/bare/" in self.path and self.path.endswith(".sha1"))):
                status, body = 403, b""
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body * (self.command == "GET"))

        do_HEAD = do_GET

        def log_message(self, *_: object) -> None:
            pass

    url, codes = lab.serve(Bucket), {}
    cases = {"whole": "", "marked": "<!-- do_not_remove: published-with-gradle-metadata -->", "bare": ""}
    for name, more in cases.items():
        artifact(files.folder, f"{name}:1.0", more)
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={url}"]) as cluster:
        machine, build = jvm_machine(cluster, url), ("mvn", "-B", "-q", "compile")
        everything = maven_project(lab, needs(*(f"{it}:1.0" for it in cases)), cases)
        machine.plain(*build, cwd=everything).ok("cannot judge: plain Maven")
        for name in cases:
            result = machine.run(*build, cwd=maven_project(lab, needs(f"{name}:1.0"), [name]))
            print(*[it[:400] for it in result.text.splitlines() if name in it][-2:], sep="\n")
            codes[name] = result.code
            require(codes["whole"] == 0, "cannot judge: an artifact that lacks nothing")
    figure = f"the build exits {codes['marked']} for want of a .module, and {codes['bare']} for want of a .sha1"
    require(not any(codes.values()), figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
