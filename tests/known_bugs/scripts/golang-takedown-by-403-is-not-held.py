"""Holds if a module stops installing once its upstream blocks it as malware, which proxy.golang.org
does with 403.

That proxy answers 403 for all of such a module's addresses, and goes on serving the others.
spec/intake.md says that what upstream removes or quarantines is held. Today intake takes the 403
for an outage. Every machine goes on building the module with exit 0, `keel review` has nothing,
and `keel status` warns only that "nothing is lost".
Controls: plain Go no longer gets it, and a module that is taken down with 410 at the same time
is refused.
"""

import http.server
import os
import time

from lib.ecosystems_kit import Served, go_machine, go_project, module, show
from lib.product import Cluster, Lab, get, require, run_check, wait_for


def check(lab: Lab) -> str:
    files, gone = Served(lab), dict[str, int]()

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            status = gone.get(self.path.partition("/@")[0].rpartition("/")[2])
            status, body = (status, b"SECURITY ERROR\nmalicious module\n") if status else get(files.url + self.path)
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body * (self.command == "GET"))

        do_HEAD = do_GET

        def log_message(self, *_: object) -> None:
            pass

    url = lab.serve(Proxy)
    sums = {it: module(files.folder, f"example.test/{it}@v1.0.0") for it in ("stays", "deleted", "blocked")}
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"golang={url}", "--refresh", 2]) as cluster:
        first, second = go_machine(cluster, url), go_machine(cluster, url)

        def build(name: str, how=first.run):
            return how("go", "run", ".", cwd=go_project(lab, f"example.test/{name}@v1.0.0", sums=sums[name]), timeout=300)

        for name in sums:
            build(name).ok("cannot judge: a build before the takedown")
        gone |= {"deleted": 410, "blocked": 403}
        require(build("blocked", second.plain).code, "cannot judge: plain Go builds it")
        wait_for(lambda: build("deleted").code, 60, "cannot judge: the 410 held nothing", every=2)
        time.sleep(2 * cluster.max_age)
        code, named = show(build("blocked", second.run)).code, "blocked" in cluster.admin.keel("review").text
        show(cluster.admin.keel("status"), 2)
    figure = (
        f"{2 * cluster.max_age} s after the 410 took hold, a new machine's build of the blocked module exits "
        f"{code}; `keel review` names it: {named}"
    )
    require(code, figure)
    return figure


run_check(check, setup=not os.path.exists(".venv/bin/keel"))
