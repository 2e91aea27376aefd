"""For the checks of gateways, joined mirrors and upgrades. Everything listens on loopback."""

from __future__ import annotations

import contextlib
import hashlib
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Iterator
from pathlib import Path

from access_kit import Provider
from product import Client, Cluster, Lab, Node, Package, Result, free_port, get, wait_for

PREVIOUS = "16a8d415"  # release 0.4.0


def operate(cluster: Cluster, *words: object, **options: object) -> Result:
    return cluster.admin.keel(*words, "--dir", cluster.dir, **options)


def issue(cluster: Cluster, name: str, *options: object) -> Path:
    file = cluster.lab.folder("token") / f"{name}.toml"
    operate(cluster, "token", "issue", name, *options, "--out", file).ok(
        "cannot judge: keel token issue"
    )
    return file


class Daemon:
    """A command of keel that runs until the check ends."""

    def __init__(self, machine: Client, *words: object) -> None:
        self.log = machine.lab.folder("daemon") / "log"
        with open(self.log, "wb") as log:
            self.process = subprocess.Popen(
                [str(it) for it in (machine.program, *words)], cwd=machine.home, env=machine.env,
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
            )  # fmt: skip

    def signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        self.process.wait()

    def stop(self) -> int:
        self.process.terminate()
        return self.process.wait(60)


class Gateway(Daemon):
    def __init__(self, cluster: Cluster, name: str = "gateway", env: dict[str, str] = {}) -> None:
        self.lab, self.port = cluster.lab, free_port()
        self.url = f"http://127.0.0.1:{self.port}"
        machine = Client(cluster.lab, issue(cluster, name), env)
        super().__init__(machine, "gateway", "--listen", f"127.0.0.1:{self.port}", "--workers", 1)
        wait_for(
            lambda: get(self.url + "/healthz")[0] == 200,
            30,
            "cannot judge: the gateway did not start",
        )

    def link(self, package: Package, token: str) -> str:
        """A wheel's address, from its project's page."""
        page = f"{self.url}/pypi/simple/{package.name}/"
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        headers = {
            "Authorization": f"Bearer {token}",
            "Accept": "application/vnd.pypi.simple.v1+json",
        }
        connection.request("GET", urllib.parse.urlsplit(page).path, headers=headers)
        files = json.load(connection.getresponse())["files"]
        return next(
            urllib.parse.urljoin(page, it["url"])
            for it in files
            if it["filename"] == package.path.name
        )


class Joined(Daemon):
    def __init__(self, lab: Lab, file: Path, port: int = 0, data: Path | None = None) -> None:
        self.port, self.data = port or free_port(), data or lab.folder("joined")
        self.url = f"http://127.0.0.1:{self.port}"
        where = "--data", self.data, "--listen", f"127.0.0.1:{self.port}", "--workers", 1
        super().__init__(Client(lab, file), "mirror", "--join", file, *where)


def join_file(cluster: Cluster, *options: object, region: str = "region-0") -> Path:
    file = cluster.lab.folder("join") / "region.join"
    made = operate(cluster, "admin", "join-token", "--region", region, "--out", file, *options)
    made.ok("cannot judge: keel admin join-token")
    return file


def status(cluster: Cluster) -> dict:
    return cluster.admin.keel("status", "--json", "--timeout", 5).json


class Wire:
    """Passes TCP on to one address until it is cut."""

    def __init__(self, url: str) -> None:
        self._target, self.is_cut, self._open = urllib.parse.urlsplit(url).port, False, []
        self._listener = socket.create_server(("127.0.0.1", port := free_port()))
        self.url = f"{urllib.parse.urlsplit(url).scheme}://127.0.0.1:{port}"
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self) -> None:
        self.is_cut = True
        for each in self._open:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        while True:
            near = self._listener.accept()[0]
            try:
                if self.is_cut:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", self._target))
            except OSError:
                near.close()
                continue
            self._open += [near, far]
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self._pump, args=ends, daemon=True).start()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        for each in (source, sink):
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


def behind_wires(cluster: Cluster, node: Node) -> list[Wire]:
    """Restarts a node so that it reaches the others only through wires. They reach it as before."""
    file = cluster.dir / "nodes" / node.name / "node.toml"
    text, wires = file.read_text(), []
    for other in cluster.nodes:
        if other is not node:
            wires.append(wire := Wire(other.url))
            text = text.replace(other.url, wire.url)
    node.kill()
    file.write_text(text)
    node.start()
    node.wait_healthy()
    return wires


def read_rule(
    provider: Provider, claims: str, issuer: str = "", audience: str = "keel-read"
) -> str:
    """With `issuer`, the rule has the provider's keys in it."""
    keys = f"keys = '{json.dumps(provider.answer('/keys', {}))}'\n" if issuer else ""
    return (f'[[job]]\nissuer = "{issuer or provider.issuer}"\naudience = "{audience}"\n'
            f'scopes = ["read"]\nclaims = {{ {claims} }}\n{keys}')  # fmt: skip


def previous_release(lab: Lab) -> dict[str, str]:
    """The environment in which `keel` is release 0.4.0."""
    source, target = lab.folder("source"), lab.folder("previous")
    lab.sh("git", "archive", "-o", source / "all.tar", PREVIOUS, cwd=lab.checkout).ok(
        "cannot judge: git archive"
    )
    lab.sh("tar", "xf", "all.tar", cwd=source).ok("cannot judge: tar")
    options = ["--no-index", "--no-deps", "--no-build-isolation", "--target", target]
    lab.sh(lab.keel.with_name("pip"), "install", *options, source).ok(
        "cannot judge: building 0.4.0"
    )
    return {"PYTHONPATH": str(target)}


class Runner:
    """A CI machine with public.toml. Its jobs share one KEEL_HOME, and each has an identity of its own."""

    def __init__(self, cluster: Cluster, provider: Provider) -> None:
        self.lab, self._provider = cluster.lab, provider
        self.machine = cluster.client(env={"KEEL_CONFIG": str(cluster.dir / "public.toml")})

    def identity(self, name: str, seconds: int = 3600) -> dict[str, str]:
        claims = {
            "aud": "keel-read",
            "sub": name,
            "repository_owner": "acme",
            "exp": int(time.time()) + seconds,
        }
        return {"KEEL_IDENTITY_TOKEN": self._provider.sign(**claims)}


@contextlib.contextmanager
def between(machine: Client, first: str, second: str, **options: object) -> Iterator[list[Result]]:
    """One `keel run` of two shell commands, with the block's work between them. The list then has its result."""
    folder, results = machine.lab.folder("pause"), list[Result]()
    os.mkfifo(folder / "go")
    script = f"{first} && : > {folder}/ready && read _ < {folder}/go && {second}"
    thread = threading.Thread(
        target=lambda: results.append(machine.run("sh", "-c", script, **options)), daemon=True
    )
    thread.start()
    wait_for(
        (folder / "ready").exists, 30, "cannot judge: the job's first step did not end", every=0.05
    )
    yield results
    (folder / "go").write_text("\n")
    thread.join()
    print(results[0].text[-500:])


def publish_client(cluster: Cluster, version: str) -> str:
    """A stand-in for the archive of `make client`. Returns its SHA-256."""
    folder = cluster.lab.folder("client")
    (folder / "keel").mkdir()
    (folder / "keel" / "keel").write_text(f"#!/bin/sh\necho {version}\n")
    cluster.lab.sh(
        "tar", "czf", archive := folder / "keel-linux-x86_64.tar.gz", "keel", cwd=folder
    ).ok("cannot judge: tar")
    cluster.admin.keel("publish", "--as", f"pkg:generic/keel@{version}", archive).ok(
        "cannot judge: keel publish"
    )
    return hashlib.sha256(archive.read_bytes()).hexdigest()


def get_keel(machine: Client, digest: str) -> bool:
    """Whether ops/get-keel.sh unpacks a client. It has the tests' curl, if the machine has none."""
    lab, tools = machine.lab, machine.lab.folder("tools")
    (tools / "curl").symlink_to(shutil.which("curl") or lab.checkout / ".venv" / "curl")
    script, path = lab.checkout / "ops" / "get-keel.sh", f"{tools}{os.pathsep}{machine.env['PATH']}"
    print(machine.plain("sh", script, digest, tools / "out", env={"PATH": path}).text, end="")
    return (tools / "out" / "keel" / "keel").exists()
