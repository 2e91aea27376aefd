"""What the checks of backups, restores and `keel admin` share."""

from __future__ import annotations

import hashlib
import json
import shutil
import time
import tomllib
from pathlib import Path

from product import Cluster, Lab, Node, Package, Result, get, require, wait_for


class Site(Cluster):
    """A cluster from `keel up`, with an operator's commands. It leaves no marker in /dev/shm."""

    def __exit__(self, *details: object) -> None:
        super().__exit__(*details)
        self.erase_markers()

    def erase_markers(self) -> None:
        """What a reboot does to this cluster's markers. Call it while the replicas are down."""
        cluster = json.loads((self.dir / "root.json").read_text())["signed"]["x-keel"]
        for node in self.authorities:
            whose = hashlib.sha256(f"{cluster} {node.dir}".encode()).hexdigest()[:16]
            Path("/dev/shm", f"keel-{node.name}-{whose}").unlink(missing_ok=True)

    def config(self, node: Node) -> Path:
        return self.dir / "nodes" / node.name / "node.toml"

    def operate(self, *words: object, **options: object) -> Result:
        """`keel admin` or `keel token`, in this cluster's folder."""
        return self.admin.keel(*words, "--dir", self.dir, **options)

    def backup(self, folder: Path, **options: object) -> Result:
        return self.admin.keel(
            "backup", folder, "--config", self.config(self.authorities[0]), **options
        )

    def restore(self, folder: Path, *without: Node, **options: object) -> Result:
        """Onto the first replica."""
        left_out = [f"--without={node.name}" for node in without]
        config = self.config(self.authorities[0])
        return self.admin.keel("restore", folder, "--config", config, *left_out, **options)

    def try_up(self, seconds: int = 30) -> bool:
        """Starts whatever is down. False if the cluster does not come to serve."""
        if self.operate("up", "--timeout", seconds).code:
            return False
        described = json.loads((self.dir / "cluster.json").read_text())["nodes"]
        self.counts = {role: sum(it["role"] == role for it in described) for role in self.counts}
        self.up()  # reads the new process ids
        return True

    def status_of(self, node: Node) -> dict:
        code, body = node.get("/v1/status", timeout=2)
        return json.loads(body) if code == 200 else {}

    def await_version(self, version: int, nodes: list[Node], seconds: float = 30) -> None:
        for node in nodes:
            wait_for(lambda: self.status_of(node).get("version", 0) >= version, seconds,
                     f"cannot judge: {node.name} did not get version {version}")  # fmt: skip

    def leader(self) -> Node:
        def find() -> Node | None:
            return next(
                (it for it in self.authorities if self.status_of(it).get("state") == "leader"), None
            )

        return wait_for(find, 30, "cannot judge: no replica leads")

    def settled_fetch(self, package: Package, *mirrors: Node) -> int:
        """The exit code of a fresh machine's fetch, once every earlier beat has expired."""
        time.sleep(self.max_age)
        return self.client(*mirrors).fetch(package, patience=10).code


def empty(node: Node) -> None:
    """A stopped node gets a new disk."""
    shutil.rmtree(node.dir)
    node.dir.mkdir()


def token_in(config: Path) -> str:
    return tomllib.loads(config.read_text())["token"]


def accepted(node: Node, token: str) -> bool:
    code = get(node.url + "/v1/status", token)[0]
    require(code in (200, 401), f"cannot judge: {node.name} answered {code}")
    return code == 200


def released(lab: Lab) -> Path:
    """The `keel` of commit dd05e14, as the project's tests make it from the checkout's history."""
    code = (
        "import json, pathlib, sys; from tests.support.released import FORMAT_2, released_keel;"
        "print(json.dumps(released_keel(pathlib.Path(sys.argv[1]), FORMAT_2)))"
    )
    folder = lab.folder("released")
    made = lab.sh(lab.keel.with_name("python"), "-Bc", code, folder, cwd=lab.checkout)
    words = json.loads(made.ok("cannot judge: the old code").out)
    (program := folder / "keel").write_text(f'#!/bin/sh\nexec {" ".join(words)} "$@"\n')
    program.chmod(0o755)
    return program
