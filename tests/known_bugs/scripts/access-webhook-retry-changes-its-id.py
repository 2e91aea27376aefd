"""Holds if a message that is sent again keeps its `webhook-id`.

spec/protocol.md: "The headers are those of Standard Webhooks", where that id stays the same on
every retry, and is what receivers drop repeats by. Today it is a hash of the body, which has the
time of sending. So a receiver that has acted on a revocation, and whose answer was lost, acts on
it again. The event's own `id` does stay the same.
Control: the revocation comes three times, with the same events.
"""

import http.server
import json

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel


def check(lab: Lab) -> str:
    greeted, tries = [], []

    class Receiver(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            events = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"]
            is_stop = any(it["type"] == "revoke" for it in events)
            (tries if is_stop else greeted).append((self.headers["webhook-id"], events))
            self.send_response(504 if is_stop and len(tries) < 3 else 200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        cluster.publish(package := wheel(lab.folder(), "bad", "1.0"))
        add = "webhook", "add", "team", lab.serve(Receiver) + "/hook", "--dir", cluster.dir
        cluster.admin.keel(*add).ok("cannot judge: keel webhook add")
        wait_for(lambda: greeted, 20, "cannot judge: no first message")
        cluster.revoke(package)
        wait_for(lambda: len(tries) >= 3, 60, "cannot judge: it was not sent three times")
    require(all(events == tries[0][1] for _, events in tries), "cannot judge: the tries have different events")
    figure = f"{len(tries)} tries of one message have {len(ids := {it for it, _ in tries})} different ids"
    require(len(ids) == 1, figure)
    return figure


run_check(check)
