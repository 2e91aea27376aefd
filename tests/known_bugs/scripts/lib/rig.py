"""A cluster from `keel deploy`, run by hand, with a relay on every link between two nodes."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from product import Client, _descendants, free_port, require, wait_for

HERE = Path(__file__).resolve().parent


def ask(port, path, token, timeout=2.0):
    """Status 0: no answer. A body that was cut comes back as far as it got."""
    link, status, body = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout), 0, b""
    try:
        link.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        answer = link.getresponse()
        status = answer.status
        body = answer.read()
    except http.client.IncompleteRead as error:
        status, body = -status, error.partial
    except (OSError, http.client.HTTPException):
        status = -status
    finally:
        link.close()
    return status, body


class Rig:
    def __init__(self, lab, max_age, mirrors=4, regions=2, replicas=5, note=lambda **_: None):
        self.lab, self.max_age, self.note = lab, max_age, note
        self.dir = lab.folder("rig")
        self.prod = self.dir / "prod"
        self.replicas = [f"a{n}" for n in range(replicas)]
        self.mirrors = [f"m{n}" for n in range(mirrors)]
        self.names = self.replicas + self.mirrors
        self.port = {name: free_port() for name in self.names}
        self.process, self.life = {}, dict.fromkeys(self.names, 0)
        self.state = dict.fromkeys(self.names, "down")
        self.lock = threading.Lock()
        text = f"max-age = {max_age}\n"
        for name in self.names:
            role = "authority" if name[0] == "a" else "mirror"
            text += f'[[node]]\nrole = "{role}"\nname = "{name}"\nurl = "{self.url(name)}"\n'
            text += f'region = "r{int(name[1:]) % regions}"\ndir = "{self.data(name)}"\n'
            text += "workers = 1\n" * (role == "mirror")
        (self.dir / "topology.toml").write_text(text)
        self.admin = Client(lab, self.prod / "admin.toml")
        self.admin.keel(
            "deploy",
            self.dir / "topology.toml",
            "--dir",
            self.prod,
            "--offline",
            self.dir / "vault",
        ).ok("keel deploy")
        self.token = re.search(r'token = "(.*)"', (self.prod / "client.toml").read_text())[1]
        self.first_root = json.loads((self.prod / "root.json").read_text())
        self.hand_out()
        self.relay = subprocess.Popen(
            [sys.executable, HERE / "relay.py"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        links = {f"{a}>{b}": self.port[b] for a in self.names for b in self.names if a != b}
        self.via = {
            tuple(link.split(">")): port for link, port in self.order(open=links)["ports"].items()
        }
        for name in self.names:
            self.install(name)
            self.start(name)
        self.wait_serving()

    def hand_out(self):
        """client.toml as written, and a copy for machines whose clocks are kept right."""
        text = (self.prod / "client.toml").read_text()
        for name, content in (("asked", text), ("trusted", "trust-clock = true\n" + text)):
            (self.dir / "new").write_text(content)
            (self.dir / "new").rename(self.dir / f"{name}.toml")
            if not (first := self.dir / f"{name}-first.toml").exists():
                first.write_text(content)

    def url(self, name):
        return f"http://127.0.0.1:{self.port[name]}"

    def data(self, name):
        return self.dir / "data" / name

    def order(self, **order):
        with self.lock:
            print(json.dumps(order), file=self.relay.stdin, flush=True)
            return json.loads(self.relay.stdout.readline())

    def install(self, name):
        """Copy a node's folder to its "machine", with its peers' addresses leading to the relays."""
        place = self.dir / "etc" / name
        shutil.rmtree(place, ignore_errors=True)
        shutil.copytree(self.prod / "nodes" / name, place)
        self.configure(name)

    def configure(self, name):
        """Copy only its newest node.toml, which it reads at its next start."""
        place, text = (
            self.dir / "etc" / name,
            (self.prod / "nodes" / name / "node.toml").read_text(),
        )
        for other in self.names:
            if other != name:
                text = text.replace(
                    f'"{self.url(other)}"', f'"http://127.0.0.1:{self.via[name, other]}"'
                )
        (place / "node.toml").write_text(text)

    def copy_keys(self, name):
        shutil.copytree(
            self.prod / "nodes" / name / "keys",
            self.dir / "etc" / name / "keys",
            dirs_exist_ok=True,
        )

    def _set(self, name, state):
        self.state[name] = state
        self.note(t="state", node=name, state=state, at=time.time())

    def _signal(self, names, number):
        pids = [p for n in names for p in (self.process[n].pid, *_descendants(self.process[n].pid))]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def start(self, *names):
        for name in names:
            self.data(name).mkdir(parents=True, exist_ok=True)
            role = "authority" if name[0] == "a" else "mirror"
            self.life[name] += 1
            self._set(name, "up")
            with open(self.dir / f"{name}.log", "ab") as log:
                self.process[name] = subprocess.Popen(
                    [self.lab.keel, role, "--config", self.dir / "etc" / name / "node.toml"],
                    env=self.admin.env,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def kill(self, *names):
        for name in names:
            self._set(name, "killed")
        self._signal(names, signal.SIGKILL)
        for name in names:
            self.process[name].wait()
        time.sleep(0.1)

    def pause(self, *names):
        for name in names:
            self._set(name, "paused")
        self._signal(names, signal.SIGSTOP)

    def resume(self, *names):
        self._signal(names, signal.SIGCONT)
        for name in names:
            self._set(name, "up")

    def snapshot(self, name):
        self.pause(name)
        time.sleep(0.05)
        shutil.rmtree(self.dir / "old" / name, ignore_errors=True)
        shutil.copytree(self.data(name), self.dir / "old" / name, symlinks=True)
        self.resume(name)

    def swap_disk(self, name, old):
        shutil.rmtree(self.data(name))
        if old:
            shutil.copytree(self.dir / "old" / name, self.data(name), symlinks=True)
        self.note(t="disk", node=name, old=old, at=time.time())

    def cut(self, one, other, both_ways=True, keep=()):
        links = {f"{a}>{b}" for a in one for b in other if a != b} | set(keep)
        if both_ways:
            links |= {f"{b}>{a}" for a in one for b in other if a != b}
        self.order(cut=sorted(links))
        self.note(t="cut", links=sorted(links), at=time.time())
        return links

    def isolate(self, *names):
        return self.cut(names, self.names)

    def heal(self):
        self.cut([], [])

    def status(self, name):
        code, body = ask(self.port[name], "/v1/status", self.token, 1)
        return json.loads(body) if code == 200 else {}

    def leader(self):
        def find():
            return next(
                (
                    n
                    for n in self.replicas
                    if self.state[n] == "up" and self.status(n).get("state") == "leader"
                ),
                None,
            )

        return wait_for(find, 60, "no leader")

    def wait_serving(self, seconds=90):
        """Until each running node serves, and each running replica has all its files again."""

        def well():
            for name in self.names:
                if self.state[name] == "up":
                    if self.process[name].poll() is not None:
                        print((self.dir / f"{name}.log").read_text(errors="replace")[-2000:])
                        require(False, f"{name} ended by itself")
                    status = self.status(name)
                    if not status.get("serving") or any(
                        "disk" in w for w in status.get("warnings", [])
                    ):
                        return False
            return True

        wait_for(well, seconds, "the nodes were not all serving")

    def client(self, mirrors=(), clock="asked"):
        env = (
            {"KEEL_MIRRORS": ",".join(m if "/" in m else self.url(m) for m in mirrors)}
            if mirrors
            else {}
        )
        return Client(self.lab, self.dir / f"{clock}.toml", env)

    def operate(self, *words):
        return self.admin.keel("admin", *words, "--dir", self.prod, "--offline", self.dir / "vault")

    def close(self):
        self._signal([n for n in self.names if self.process[n].poll() is None], signal.SIGKILL)
        self.relay.stdin.close()
