"""Holds if a mirror cannot have a publisher's token sent to the address of a replica that was
replaced.

docs/threat-model.md trusts mirrors for nothing. An agent finds the replicas by a list that any
one replica has signed, and that list has no date. A stand-in for the mirror repeats the list
from before `keel admin replace-replica --url`. Its signer is still in the root, so today the
agent sends the caller's token to the old address. journal/a-publishers-token.md admits it.
Control: through the real mirror, the same upload shows that address no token that can write.
"""

import base64
import http.client
import http.server
import json
import threading
import time
import urllib.parse

from lib.access_kit import in_product, may_write, token_in
from lib.product import Answer, Cluster, Lab, Proxy, free_port, require, run_check, wheel

POINTER = """import sys
from keelmirror.wire.messages import encode
from keelmirror.wire.replicas import ReplicaList
print(encode(ReplicaList([(sys.argv[1], "any")])).hex())"""


def listen_at(url: str, tokens: set, old_list: bytes) -> None:
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            tokens.add(self.headers.get("Authorization", "").removeprefix("Bearer "))
            body = old_list if self.path == "/v1/replicas" else b""
            self.send_response(200 if body else 503)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_PUT = do_GET

        def log_message(self, *_: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", urllib.parse.urlsplit(url).port), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def upload(machine, token: str, package) -> int:
    machine.run("true").ok("cannot judge: starting the agent")
    fields = {":action": "file_upload", "protocol_version": "1", "name": package.name, "version": package.version}
    body = "".join(f'--B\r\nContent-Disposition: form-data; name="{k}"\r\n\r\n{v}\r\n' for k, v in fields.items())
    body += f'--B\r\nContent-Disposition: form-data; name="content"; filename="{package.path.name}"\r\n\r\n'
    headers = {"Content-Type": "multipart/form-data; boundary=B"}
    headers["Authorization"] = "Basic " + base64.b64encode(f"__token__:{token}".encode()).decode()
    connection = http.client.HTTPConnection("127.0.0.1", machine.port, timeout=60)
    connection.request("POST", "/pypi/legacy/", body.encode() + package.data + b"\r\n--B--\r\n", headers)
    return connection.getresponse().status


def check(lab: Lab) -> str:
    with Cluster(lab, authorities=3, mirrors=1, arguments=["--signers", 0]) as cluster:
        old = next(it for it in reversed(cluster.authorities) if json.loads(it.get("/v1/status")[1])["state"] != "leader")
        old_list = next(it for it in cluster.authorities if it is not old).get("/v1/replicas")[1]
        replace = "admin", "replace-replica", old.name, "--url", f"http://127.0.0.1:{free_port()}"
        cluster.admin.keel(*replace, "--dir", cluster.dir).ok("cannot judge: keel admin replace-replica")
        cluster.up()
        time.sleep(cluster.max_age)
        listen_at(old.url, tokens := set(), old_list)
        pointer = bytes.fromhex(in_product(lab, POINTER, old.url).ok("cannot judge: the list").out.strip())

        class Replaying(Proxy):
            def answer(self, request):
                if request.target == "/v1/replicas":
                    return Answer(200, [("Content-Length", str(len(pointer)))], [pointer])
                return super().answer(request)

        token = token_in(cluster.dir / "admin.toml")
        require(upload(cluster.client(), token, wheel(lab.folder(), "first", "1.0")) == 200, "cannot judge: no upload works")
        require(token not in tokens, "the token went to the old address through the real mirror")
        status = upload(cluster.client(Replaying(lab, cluster.mirrors[0]).url), token, wheel(lab.folder(), "second", "1.0"))
        time.sleep(1)
        shown = [it for it in set(tokens) if it and may_write(cluster, it)]
    figure = f"the upload gave {status}, and {len(shown)} tokens that can write went to the replaced replica's address"
    require(not shown, figure)
    return figure


run_check(check, setup=False)
