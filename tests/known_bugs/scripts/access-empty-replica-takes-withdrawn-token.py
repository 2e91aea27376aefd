"""A withdrawn token should get nothing from a replica that has lost its disk.

Promises: ACC-1, ACC-3. Trigger: `keel token withdraw client`, after which the manual has only client.toml given out, so
each replica keeps its node.toml. One later starts on an empty disk while another is down. Until there is a leader, it gives the
withdrawn token its status, its metrics, and a tunnel to the third replica (which itself still refuses that token).
Cause: `grant_of` in node/server.py falls back on the grants in node.toml, and routes with `always=True` do not wait
for the catalog. Control: the same restart with its disk gives 401.
"""

import shutil
import socket
import sys
import time
import urllib.parse
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import ask, node_file
from operator2_kit import operate
from product import Cluster, require, run_check, wait_for


def tunnel(node, to, token):
    with socket.create_connection(("127.0.0.1", urllib.parse.urlsplit(node.url).port), 15) as sock:
        head = f"POST /v1/tunnel/0?to={to.url} HTTP/1.1\r\nHost: keel\r\nAuthorization: Bearer {token}\r\n"
        sock.sendall(f"{head}Transfer-Encoding: chunked\r\n\r\n".encode())
        return int(sock.makefile("rb").readline().split()[1])


def check(lab):
    with Cluster(lab, authorities=3, mirrors=1) as cluster:
        (replica, down, third), token = cluster.authorities, cluster.token
        deployed = node_file(cluster, replica).read_text()
        operate(cluster, "token", "withdraw", "client", "--yes").ok(
            "cannot judge: keel token withdraw"
        )
        node_file(cluster, replica).write_text(deployed)  # its own machine's copy
        wait_for(
            lambda: ask(replica.url + "/v1/status", token)[0] == 401,
            20,
            "cannot judge: it is not withdrawn",
        )
        time.sleep(3)
        down.kill()

        def given(empty):
            replica.kill()
            if empty:
                shutil.rmtree(replica.dir)
            replica.start()
            wait_for(
                lambda: ask(replica.url + "/healthz")[0],
                30,
                "cannot judge: the replica did not start",
            )
            time.sleep(1.5 * cluster.max_age)
            answers = {
                it: ask(replica.url + it, token)[0]
                for it in ("/v1/status", "/metrics", "/ui/nodes")
            }
            print(answers := answers | {"/v1/tunnel": tunnel(replica, third, token)})
            return [path for path, status in answers.items() if status == 200]

        require(not given(empty=False), "cannot judge: it takes the token with its disk too")
        paths = given(empty=True)
    require(not paths, f"a replica with an empty disk gave a withdrawn token {', '.join(paths)}")
    return "the withdrawn token got nothing"


run_check(check, setup=not Path(".venv/bin/keel").exists())
