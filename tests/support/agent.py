"""A real agent of a test cluster, and plain HTTP requests to it."""

import http.client
import json
from contextlib import closing
from typing import NamedTuple


class Answer(NamedTuple):
    status: int
    reason: str
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)


class RunningAgent:
    """Started by `keel run`, and stopped with the cluster."""

    def __init__(self, cluster, home=None, env=None):
        self.cluster, self.home, self.env = cluster, home, env
        self.port = cluster.agent_port(home)
        self.url = f"http://127.0.0.1:{self.port}"
        self.catch_up()

    def catch_up(self):
        """Return once the agent knows of every saved write."""
        self.cluster.keel("run", "--", "true", home=self.home, env=self.env)

    def publish(self, *arguments):
        self.cluster.publish(*arguments)
        self.catch_up()

    def revoke(self, *targets, **options):
        self.cluster.revoke(*targets, **options)
        self.catch_up()

    def connect(self):
        return closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=120))

    def request(self, method, path, body=None, **headers):
        """Headers are keywords, with `_` for `-`."""
        with self.connect() as connection:
            headers = {name.replace("_", "-"): value for name, value in headers.items()}
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return Answer(response.status, response.reason, response.headers, response.read())

    def get(self, path, **headers):
        return self.request("GET", path, **headers)
