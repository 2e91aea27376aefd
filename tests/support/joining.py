"""Mirrors that `keel mirror --join` starts."""

import re
import subprocess
from contextlib import contextmanager
from pathlib import Path

from keelmirror.cluster.ports import free_ports
from keelmirror.config import Peer
from keelmirror.wire.incidents import MEMBERS
from keelmirror.wire.messages import decode
from tests.support.cluster import KEEL, clean_environment, eventually


class Joined:
    def __init__(self, cluster, token, port, data, options, prefix):
        self.port, self.data, self.log = port, data, cluster.base / f"joined-{port}.log"
        self.url = f"{cluster.url('mirror-0').rpartition(':')[0]}:{port}"
        words = "mirror", "--join", token, "--data", data, "--listen", f"127.0.0.1:{port}"
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                [*prefix, *KEEL, *map(str, words), "--workers=1", *options],
                env=clean_environment(),
                stderr=log,
            )

    def kill(self):
        self.process.kill()
        self.process.wait()


class Region:
    def __init__(self, cluster):
        self.cluster, self.started = cluster, []
        self.name = cluster.node_config("mirror-0").region

    def token(self, path, *options):
        """Returns the name of a new join token."""
        where = "--region", self.name, "--out", path, "--dir", self.cluster.folder
        said = self.cluster.keel("admin", "join-token", *where, *options).stdout
        return said.partition("token withdraw ")[2].partition("`")[0]

    def start(self, token, *options, port=None, data=None, prefix=()):
        port = port or free_ports(1)[0]
        data = data or self.cluster.base / f"joined-{len(self.started)}"
        self.started.append(Joined(self.cluster, token, port, data, options, prefix))
        return self.started[-1]

    def listed(self):
        """The names of the joined mirrors by URL, as a fixed one has them."""
        peers = decode(self.cluster.get("mirror-0", MEMBERS)[1], list[Peer])
        return {it.url: it.name for it in peers if it.name.startswith("joined+")}

    def await_listed(self, *mirrors):
        urls = {it.url for it in mirrors}
        eventually(lambda: self.listed().keys() == urls, 300, f"just {urls} are listed")

    def stop_all(self):
        for it in self.started:
            it.process.terminate()
        for it in self.started:
            it.process.wait(120)


@contextmanager
def joining(cluster):
    region = Region(cluster)
    try:
        yield region
    finally:
        for it in region.started:
            it.kill()
            for name in re.findall(r"running as (\S+),", it.log.read_text()):
                for marker in Path("/dev/shm").glob(f"keel-{name}-*"):
                    marker.unlink(missing_ok=True)
            print(f"--- {it.log.name}\n{it.log.read_text()[-2000:]}")
