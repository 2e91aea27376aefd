"""Holds unless Gradle exits 0 without the jar of a library with packaging `pom` while upstream is
down.

Only its POM has been fetched before. Control: the jar of a twin is taken while upstream is up.
What Gradle does without keel, when only that jar gets 503, is printed for comparison.
"""

import http.server

from lib.ecosystems_kit import (
    GROUP,
    artifact,
    central,
    gradle_project,
    jvm_machine,
    marks,
    maven_project,
    remote,
    show,
    tag,
    zipped,
)
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = central(lab)
    for name in ("twin", "odd"):
        zipped(artifact(public.folder, f"{name}:1.0", "<packaging>pom</packaging>"), {"mark": name})

    class OnlyPoms(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_pom = self.path.endswith(".pom")
            body = (public.folder / self.path[1:]).read_bytes() if is_pom else b""
            self.send_response(200 if is_pom else 503)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

        do_HEAD = do_GET

        def log_message(self, *_: object) -> None:
            pass

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine = jvm_machine(cluster, public.url)

        def build(name: str, run=machine.run, url: str = public.url) -> tuple[int, list[str]]:
            project = gradle_project(lab, remote(url), f"{GROUP}:{name}:1.0")
            return show(run("gradle", "--no-daemon", "gather", cwd=project)).code, marks(project / "out")

        require(build("twin") == (0, ["twin"]), "cannot judge: Gradle takes no such jar")
        as_pom = f"<dependencies>{tag('dependency', 'odd:1.0', '<type>pom</type>')}</dependencies>"
        machine.run("mvn", "-B", "-q", "compile", cwd=maven_project(lab, as_pom)).ok("cannot judge: Maven")
        public.status = 503
        during = build("odd")
        plain = build("odd", machine.plain, lab.serve(OnlyPoms))
    require(during != (0, []), figure := f"exit and jars during the outage: {during}; without keel: {plain}")
    return figure


run_check(check)
