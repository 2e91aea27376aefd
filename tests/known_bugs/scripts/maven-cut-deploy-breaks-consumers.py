"""Holds if a deploy that is cut short leaves the builds of those who use the artifact as they were.

Maven uploads a POM, then its jar, and last the maven-metadata.xml that makes the version known,
so in any other repository half a deploy is seen by nobody. Here a gateway fails a real `mvn
deploy` after the POM. Today the agent lists the version as soon as one file has come. Every
build that asks for `1.+`, or for the snapshot, then fails for want of the jar, until someone
deploys again. The same holds while any deploy is under way. docs/maven.md says only that "each
file is published as it arrives".
Control: both builds work before the cut deploys.
"""

import http.client
import http.server

from lib.ecosystems_kit import (
    GROUP,
    central,
    deploys_to,
    gradle_project,
    jvm_machine,
    marks,
    maven_project,
    remote,
    show,
    token_of,
    write,
)  # fmt: skip
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, cut = central(lab), []

    class Link(http.server.BaseHTTPRequestHandler):
        """Passes requests on to the agent. Once it is cut, no jar gets through."""

        protocol_version = "HTTP/1.1"

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if cut and self.path.endswith(".jar"):
                return self.send_error(502)
            onward = http.client.HTTPConnection("127.0.0.1", machine.port, timeout=60)
            onward.request(self.command, self.path, body or None, {"Authorization": f"Bearer {token}"})
            data = (answer := onward.getresponse()).read()
            self.send_response(answer.status)
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)
            return None

        do_PUT = do_GET

        def log_message(self, *_):
            pass

    def deploy(coordinates):
        project = maven_project(lab, deploys_to(f"{link}/maven/"), coordinates=coordinates)
        write(project / "src/main/resources/mark", "cut" if cut else "whole")
        return machine.run("mvn", "-B", "-q", "deploy", cwd=project)

    def broken():
        for wanted in ("billing:1.+", "nightly:2.0-SNAPSHOT"):
            user = gradle_project(lab, remote(f"{machine.agent_url}/maven/"), f"{GROUP}:{wanted}")
            result = machine.run("gradle", "gather", "--refresh-dependencies", cwd=user)
            if marks(user / "out") != ["whole"]:
                show(result, 14)
                yield wanted

    with Cluster(lab, mirrors=1, arguments=["--upstream", f"maven={public.url}"]) as cluster:
        machine, token, link = jvm_machine(cluster, public.url), token_of(cluster), lab.serve(Link)
        for coordinates in ("billing:1.0", "nightly:2.0-SNAPSHOT"):
            deploy(coordinates).ok("cannot judge: a whole deploy")
        require(not list(broken()), "cannot judge: a build fails before the cut")
        cut.append(True)
        for coordinates in ("billing:1.1", "nightly:2.0-SNAPSHOT"):
            require(deploy(coordinates).code, "cannot judge: the deploy was not cut")
        failed = list(broken())
    figure = f"{len(failed)} of 2 builds fail after somebody else's deploy was cut short {failed}"
    require(not failed, figure)
    return figure


run_check(check)
