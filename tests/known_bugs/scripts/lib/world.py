"""A Rig with markers, wall clocks that can be set and, as a plan wants, signers, stores, intake and
its mock sites.
"""

import contextlib
import datetime
import json
import os
import random
import re
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from lib import rig
from lib.product import Client, StaticRegistry, require

HOURS = 16 * 3600
_ports = set()


def node_port():
    """Below the range of the relays and of `keel up`, so that none of those takes it while its node is down."""
    while True:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port := random.SystemRandom().randrange(10000, 20000)))
            if port not in _ports:
                _ports.add(port)
                return port


class Clocks:
    """Each name has a wall clock of its own, for the processes that are started with `env(name)`."""

    def __init__(self, lab, note):
        self.dir, self.note = lab.folder("clocks"), note
        self.library = self.dir / "clock.so"
        lab.sh("cc", "-shared", "-fPIC", "-O1", "-w", "-o", self.library, Path(__file__).with_name("clock.c"), "-ldl").ok("cc")
        env = self.env("control")
        self.set("control", HOURS)
        shown = float(lab.sh(sys.executable, "-c", "import time; print(time.time())", env=env).out)
        require(abs(shown - HOURS - time.time()) < 10, "cannot judge: a clock could not be set")

    def env(self, name):
        if not (self.dir / name).exists():
            (self.dir / name).write_bytes(bytes(8))
        return {"LD_PRELOAD": str(self.library), "CLOCK_FILE": str(self.dir / name)}

    def set(self, name, seconds):
        with open(self.env(name)["CLOCK_FILE"], "r+b", buffering=0) as file:
            file.write(struct.pack("q", int(seconds * 1000)))
        self.note(t="clock", node=name, seconds=seconds, at=time.time())


class Site(StaticRegistry):
    """A registry or a feed behind a relay. While it is `down`, it hangs up on every request."""

    class Pages(dict):
        down = False

        def get(self, *arguments):
            if self.down:
                raise ConnectionResetError
            return super().get(*arguments)

    def __init__(self, lab, name, order):
        super().__init__(lab)
        self.pages, self.lock, link = self.Pages(), threading.Lock(), f"i0>{name}"
        port = order(open={link: int(self.url.rpartition(":")[2])})["ports"][link]
        self.url = f"http://127.0.0.1:{port}"

    def offer(self, package):
        with self.lock:
            self.add(package)
            if package.ecosystem == "npm":  # the bytes may be another package's
                kind, body = self.pages[f"/npm/{package.name}"]
                listing = json.loads(body)
                for manifest in listing["versions"].values():
                    manifest["name"] = package.name
                self.pages[f"/npm/{package.name}"] = kind, json.dumps(listing).encode()


class Feeds(Site):
    """Records of versions are in one JSON file, and those of ranges under an index."""

    def __init__(self, lab, order):
        super().__init__(lab, "feed", order)
        self.records, self.urls = {}, [f"{self.url}/all.json", f"{self.url}/osv/modified_id.csv"]
        self.advise("MAL-0-version", "npm", "never-asked-for", versions=["1.0.0"])
        self.advise("MAL-0-range", "npm", "never-asked-for", span=("2.0.0", "3.0.0"))

    def advise(self, name, ecosystem, project, versions=(), span=None, withdrawn=False):
        now = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        affected = {"package": {"ecosystem": {"pypi": "PyPI"}.get(ecosystem, ecosystem), "name": project}}
        if span:
            affected["ranges"] = [{"type": "ECOSYSTEM", "events": [{"introduced": span[0]}, {"fixed": span[1]}]}]
        record = {"id": name, "modified": now, "affected": [{**affected, "versions": list(versions)}]}
        with self.lock:
            self.records[name] = record = {**record, "withdrawn": now} if withdrawn else record
            self.pages[f"/osv/{name}.json"] = "application/json", json.dumps(record).encode()
            indexed = [r for r in self.records.values() if r["id"].endswith("range")]
            self.pages["/all.json"] = (
                "application/json",
                json.dumps([r for r in self.records.values() if r not in indexed]).encode(),
            )
            self.pages["/osv/modified_id.csv"] = "text/csv", "".join(f"{r['modified']},{r['id']}\n" for r in indexed).encode()


class World(rig.Rig):
    """Replicas are a0..., mirrors m0..., signers t0... and intake i0. A node's number gives its region."""

    ROLES = {"a": "authority", "m": "mirror", "t": "signer", "i": "intake"}

    def __init__(self, lab, max_age, note, mirrors=4, replicas=5, signers=False, intake=False, workers=1, stores=()):
        self.lab, self.max_age, self.note, self.lock = lab, max_age, note, threading.Lock()
        self.dir = lab.folder("rig")
        self.prod = self.dir / "prod"
        self.replicas, self.mirrors = [f"a{n}" for n in range(replicas)], [f"m{n}" for n in range(mirrors)]
        self.signers = [f"t{n}" for n in range(2 * (replicas // 2 + 2) * signers)]
        self.names = [*self.replicas, *self.mirrors, *self.signers, *["i0"] * intake]
        self.region = {n: f"r{int(n[1:]) % (3 if stores and n[0] == 'a' else 2)}" for n in self.names}
        self.process, self.life, self.state = {}, dict.fromkeys(self.names, 0), dict.fromkeys(self.names, "down")
        self.clocks, self.machines, self.clients = Clocks(lab, note), [], []
        self.relay = subprocess.Popen(
            [sys.executable, rig.HERE / "relay.py"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        self.port, self.sites, text = {name: node_port() for name in self.names}, {}, f"max-age = {max_age}\n"
        if intake:
            self.sites = {"upstream": Site(lab, "upstream", self.order), "feed": Feeds(lab, self.order)}
            self.upstream, self.feeds = self.sites.values()
            text += f"[intake]\nfeeds = {json.dumps(self.feeds.urls)}\n"
            text += f'upstreams = {{pypi = "{self.upstream.url}/simple", npm = "{self.upstream.url}/npm"}}\n'
        for name in self.names:
            text += f'[[node]]\nrole = "{self.ROLES[name[0]]}"\nname = "{name}"\nurl = "{self.url(name)}"\n'
            text += f'region = "{self.region[name]}"\ndir = "{self.data(name)}"\n' + f"workers = {workers}\n" * (name[0] == "m")
        (self.dir / "topology.toml").write_text(text + "".join(store.table for store in stores))
        self.admin = Client(lab, self.prod / "admin.toml")
        self.admin.keel("deploy", self.dir / "topology.toml", "--dir", self.prod, "--offline", self.dir / "vault").ok(
            "keel deploy"
        )
        self.token = re.search(r'token = "(.*)"', (self.prod / "client.toml").read_text())[1]
        self.first_root = json.loads((self.prod / "root.json").read_text())
        self.hand_out()
        links = {f"{a}>{b}": self.port[b] for a in self.names for b in self.names if a != b}
        self.via = {tuple(link.split(">")): port for link, port in self.order(open=links)["ports"].items()}
        for name in self.names:
            self.install(name)
            self.start(name)
        for name in self.sites:
            self.switch(name, "up")
        self.wait_serving()

    def config(self, name):
        return self.dir / "etc" / name / "node.toml"

    def configure(self, name):
        super().configure(name)
        (markers := self.dir / "markers" / name).mkdir(parents=True, exist_ok=True)
        self.config(name).write_text(f'marker-dir = "{markers}"\n' + self.config(name).read_text())

    def reboot(self, *names):
        """What a reboot does to nodes that are down."""
        for name in names:
            for marker in (self.dir / "markers" / name).iterdir():
                marker.unlink()
            self.note(t="reboot", node=name, at=time.time())

    def start(self, *names):
        for name in names:
            self.data(name).mkdir(parents=True, exist_ok=True)
            self.life[name] += 1
            self._set(name, "up")
            with open(self.dir / f"{name}.log", "ab") as log:
                self.process[name] = subprocess.Popen(
                    [self.lab.keel, self.ROLES[name[0]], "--config", self.config(name)],
                    env=self.admin.env | self.clocks.env(name),
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def _signal(self, names, number):
        """Each node leads a process group, with its workers."""
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process[name].pid, number)

    def _fell(self, names, number, state):
        """While it is `failing`, the judge takes a node as up or as down, whichever favours the product."""
        for name in names:
            self._set(name, "failing")
        self._signal(names, number)
        for name in names:
            self._set(name, state)

    def kill(self, *names):
        self._fell(names, signal.SIGKILL, "killed")
        for name in names:
            self.process[name].wait()
        time.sleep(0.1)

    def pause(self, *names):
        self._fell(names, signal.SIGSTOP, "paused")

    def resume(self, *names):
        for name in names:
            self._set(name, "waking")
        super().resume(*names)

    def switch(self, site, state):
        self.note(t="state", node=site, state=state, at=time.time())
        self.sites[site].pages.down = state != "up"

    def client(self, mirrors=(), clock="asked"):
        """A machine that does not trust its clock gets one that can be set."""
        self.clients.append(client := super().client(mirrors, clock))
        if clock == "asked":
            self.machines.append(client.home.name)
            client.env |= self.clocks.env(client.home.name)
        return client
