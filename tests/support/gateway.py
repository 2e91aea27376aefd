"""A reverse proxy in front of a test's object store, which can answer in its place."""

import http.client
import threading
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit


class Gateway:
    """`instead(method, path)` may return (status, headers, body). A header of None is left out."""

    def __init__(self, bucket):
        self.bucket, self.url, self.requests = bucket, "", []
        self.instead = lambda method, path: None
        self.stall_after = None  # bytes of an answer, after which it sends no more

    @property
    def table(self):
        return self.bucket.table | {"url": self.url}

    def forward(self, method, path, headers, body):
        address = urlsplit(self.bucket.server.url).netloc
        with closing(http.client.HTTPConnection(address, timeout=120)) as store:
            store.request(method, path, body, headers)
            answer = store.getresponse()
            kept = {k: v for k, v in answer.getheaders() if k != "Transfer-Encoding"}
            return answer.status, kept, answer.read()


@contextmanager
def gateway_to(bucket):
    gateway = Gateway(bucket)

    class Handler(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def handle(self):
            with suppress(OSError):  # a replica hangs up on what it no longer needs
                super().handle()

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            gateway.requests.append(asked := (self.command, self.path))
            answer = gateway.instead(*asked) or gateway.forward(*asked, dict(self.headers), body)
            status, headers, content = answer
            self.send_response_only(status)
            for name, value in ({"Content-Length": len(content)} | headers).items():
                if value is not None:
                    self.send_header(name, value)
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(content[: gateway.stall_after])

        do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        gateway.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield gateway
        finally:
            server.shutdown()
