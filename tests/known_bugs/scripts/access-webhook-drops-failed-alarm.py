"""Holds if an alarm whose post has failed is sent again, also when its trouble has ended meanwhile
(INC-5).

docs/incidents.md: the replicas post alarms, "its end is posted too", and "what fails is sent
again". A receiver answers 503 for half a minute. Meanwhile a mirror is down for long enough to
raise an alarm, whose post fails, and then returns. Today each attempt has only the alarms that
still stand, so the receiver never hears of the alarm, nor of its end.
Control: a revocation whose post failed in the same outage arrives afterwards.
"""

import http.server
import json
import time
from pathlib import Path

from lib.product import Cluster, Lab, require, run_check, wait_for, wheel
from lib.store_kit import within


def check(lab: Lab) -> str:
    posts: dict[int, list[dict]] = {200: [], 503: []}
    answer = [200]

    class Receiver(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            posts[status := answer[0]].extend(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"])
            self.send_response(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    package = wheel(lab.folder(), "bad", "1.0")
    with Cluster(lab, mirrors=2, max_age=18, arguments=["--signers", 0]) as cluster:
        mirror = cluster.mirrors[1]

        def alarms(status: int) -> list[dict]:
            return [it for it in posts[status] if it["type"] in ("alarm", "resolved") and mirror.name in it["text"]]

        cluster.publish(package)
        cluster.admin.keel("webhook", "add", "team", lab.serve(Receiver), "--dir", cluster.dir).ok("cannot judge: webhook add")
        wait_for(lambda: posts[200], 20, "cannot judge: no first message")
        answer[0] = 503
        mirror.kill()
        wait_for(lambda: alarms(503), 40, "cannot judge: no alarm was raised")
        cluster.revoke(package)
        mirror.start()
        mirror.wait_healthy(30)
        time.sleep(12)
        answer[0] = 200
        wait_for(lambda: any(it["type"] == "revoke" for it in posts[200]), 70, "cannot judge: the revocation was not sent again")
        within(20, lambda: alarms(200))
    figure = f"an alarm's post failed {len(alarms(503))} times, and {len(alarms(200))} events about it arrived afterwards"
    require(alarms(200), figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
