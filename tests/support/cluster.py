"""Real `keel up` clusters for tests: running the command, and failing the nodes."""

import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import tomli_w

from keelmirror.authority.replication.member import lasting_marker_path, marker_path
from keelmirror.cluster.deployment import Deployment
from keelmirror.cluster.local import LocalCluster, local_url
from keelmirror.cluster.ports import free_ports
from keelmirror.errors import KeelError
from keelmirror.mirror.marker import BeatMarker

KEEL = (sys.executable, "-m", "keelmirror")
_INSTALLERS = re.compile("(PIP|UV|POETRY|NPM|PNPM|YARN|COREPACK)_", re.IGNORECASE)


def eventually(condition, seconds=60, what=None):
    """Poll until the condition gives something true, and return that."""
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"never happened: {what or condition}"
        time.sleep(0.05)
    return result


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def clean_environment():
    """This process's variables, without those that steer keel."""
    return {name: value for name, value in os.environ.items() if not name.startswith("KEEL_")}


class Result(subprocess.CompletedProcess):
    @property
    def json(self):
        return json.loads(self.stdout)

    @property
    def output(self):
        return self.stdout + self.stderr


def run(command, *, code=0, timeout=300, input="", **options):
    """Run a program, and check its exit code unless `code` is None."""
    command = [str(word) for word in command]
    done = subprocess.run(
        command, capture_output=True, text=True, timeout=timeout, input=input, **options
    )
    result = Result(command, done.returncode, done.stdout, done.stderr)
    assert code in (None, done.returncode), f"{command} gave {done.returncode}:\n{result.output}"
    return result


class Cluster:
    """A cluster in `base`/cluster. Its nodes are authority-0, ..., mirror-0, ...

    The options are those of `keel up`: authorities, mirrors, regions, max_age, workers, tls and so
    on. A list repeats its option. To save processes it has no time signers, unless `signers` gives
    their number, or is False for the command's own default.
    """

    def __init__(self, base, *, program=KEEL, **options):
        self.base, self.program = Path(base), program
        self.folder = self.base / "cluster"
        self.home = self.base / "home"  # the KEEL_HOME where a call names none
        self.admin_file = self.folder / "admin.toml"
        self.client_file = self.folder / "client.toml"
        self._no_signers = "signers" not in options
        self._flags = [
            f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
            for name, values in options.items()
            for value in (values if isinstance(values, list) else [values])
            if value is not False
        ]
        self._agent_ports = {}
        self._agent_homes = set()
        self._local = None
        self.prefixes = {}  # by node or home: words to put before its commands, from now on
        self.base.mkdir(parents=True, exist_ok=True)

    # The command

    def environment(self, home=None, config=None):
        """The variables of a machine that uses this cluster. Each home has its own agent port."""
        home = self.base / home if home else self.home
        ours = {k: v for k, v in clean_environment().items() if not _INSTALLERS.match(k)}
        return ours | {
            "PIP_CONFIG_FILE": os.devnull,  # this machine may have folders of packages
            "KEEL_CONFIG": str(config or self.admin_file),
            "KEEL_HOME": str(home),
            "KEEL_AGENT_PORT": str(self.agent_port(home)),
        }

    def agent_port(self, home=None):
        home = self.base / home if home else self.home
        if home not in self._agent_ports:
            self._agent_ports[home] = free_ports(1)[0]
        return self._agent_ports[home]

    def keel(self, *arguments, home=None, config=None, env=None, cwd=None, **options):
        """Run `keel`, which must exit with `code` (0; None for any). `home` is a name or a path."""
        if arguments[:1] in (("run",), ("agent",), ("install",)):
            self._agent_homes.add(home)
        variables = self.environment(home, config) | (env or {})
        command = [*self.prefixes.get(home, ()), *self.program, *arguments]
        return run(command, env=variables, cwd=cwd or self.base, **options)

    def up(self, **options):
        lean = ["--signers=0"] if self._no_signers and self.program == KEEL else []
        return self.keel("up", "--dir", self.folder, *lean, *self._flags, **options)

    def down(self):
        return self.keel("down", "--dir", self.folder)

    def publish(self, *paths, **options):
        return self.keel("publish", "--json", *paths, **options).json

    def revoke(self, *targets, reason="for a test", **options):
        return self.keel("revoke", "--json", "--yes", "--reason", reason, *targets, **options).json

    def status(self, **options):
        return self.keel("status", "--json", **{"code": None} | options).json

    def leader(self):
        return eventually(lambda: self.status().get("leader"), what="a leader")

    # What it is made of

    @property
    def deployment(self):
        return Deployment(self.folder)

    @property
    def local(self):
        def wrap(node, command):
            return [*self.prefixes.get(node.name, ()), *command]

        self._local = self._local or LocalCluster(self.deployment, wrap)
        self._local.deployment = self.deployment
        return self._local

    def names(self, role=None):
        return [node.name for node in self.deployment.topology.nodes if role in (None, node.role)]

    def url(self, name):
        return self.deployment.topology.node(name).url

    def spare_url(self):
        """One at which nobody listens."""
        return local_url(free_ports(1)[0], self.deployment.topology.tls)

    def data(self, name):
        return Path(self.node_config(name).dir)

    def log(self, name):
        return self.local.log_file(name).read_text(errors="replace")

    def pid(self, name):
        return self.local.running([name])[name][0].pid

    def node_config(self, name):
        return self.deployment.node_config(name)

    def configure(self, name, **fields):
        """Change a node's configuration, for its next start."""
        config = msgspec.structs.replace(self.node_config(name), **fields)
        self.deployment.node_file(name).write_text(tomli_w.dumps(msgspec.to_builtins(config)))

    @property
    def client_config(self):
        return self.deployment.client_config()

    @property
    def admin_config(self):
        return self.deployment.client_config(admin=True)

    @property
    def token(self):
        return self.deployment.read_token

    def get(self, name, path, token=None, headers=None):
        """The status and body of a plain HTTP GET. The default token reads; "" sends none."""
        token = self.token if token is None else token
        headers = ({"Authorization": f"Bearer {token}"} if token else {}) | (headers or {})
        request = urllib.request.Request(self.url(name) + path, headers=headers)
        handlers = [urllib.request.ProxyHandler({})]
        if ca := self.deployment.record.ca:
            tls = ssl.create_default_context(cadata=ca)
            handlers.append(urllib.request.HTTPSHandler(context=tls))
        opener = urllib.request.build_opener(*handlers)
        try:
            with opener.open(request, timeout=60) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            with error:
                return error.code, error.read()

    # Faults

    def kill(self, *names):
        """SIGKILL nodes with their workers, and wait until they are gone."""
        self.local.down(names, gently=False)

    def stop(self, *names):
        self.local.down(names)

    def start(self, *names, wait=True):
        local = self.local
        for name in names:
            local.start(name)
        if wait:
            local.wait(names)

    def wait(self, *names):
        self.local.wait(names or None)

    def restart(self, *names, wait=True):
        self.kill(*names)
        self.start(*names, wait=wait)

    def detour(self, name, urls):
        """Restart a node so that it looks for others, given by name, at other addresses."""
        config, replace = self.node_config(name), msgspec.structs.replace
        moved = {
            role: tuple(replace(p, url=urls.get(p.name, p.url)) for p in getattr(config, role))
            for role in ("authorities", "mirrors")
        }
        self.stop(name)
        self.configure(name, **moved)
        self.start(name)

    def cut_power(self, *names, keeps_lasting=False):
        """It is killed, and its marker goes with the boot. By default no other is left either."""
        self.kill(*names)
        for name in names:
            marker_path(self.node_config(name)).unlink()
            if not keeps_lasting:
                lasting_marker_path(self.node_config(name)).unlink(missing_ok=True)

    def wipe(self, *names):
        """Kill nodes and erase their data. They stay down until `start`."""
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.data(name))

    def pause(self, *names):
        self._signal(names, signal.SIGSTOP)

    def resume(self, *names):
        self._signal(names, signal.SIGCONT)

    def _signal(self, names, number):
        running = self.local.running(names)
        for name in names:
            for process in running[name]:
                process.send(number)

    def close(self):
        """Stop the nodes, and the agents that `keel` may have started."""
        try:
            for home in list(self._agent_homes):
                self.keel("agent", "--stop", home=home, code=None)
        finally:
            if Deployment.exists(self.folder):
                self.local.down(gently=False)
                for name in self.names("authority"):
                    with suppress(KeelError):
                        marker_path(self.node_config(name)).unlink(missing_ok=True)
                        lasting_marker_path(self.node_config(name)).unlink(missing_ok=True)
                for name in self.names("mirror"):
                    with suppress(KeelError):
                        BeatMarker(self.node_config(name)).path.unlink(missing_ok=True)
                for log in sorted(self.folder.glob("logs/*.log")):  # shown if the test has failed
                    print(f"--- {log.name}\n{log.read_text(errors='replace')[-3000:]}")


@contextmanager
def running_cluster(base, *, start=True, **options):
    """A cluster that is stopped whatever happens. For fixtures of any scope."""
    cluster = Cluster(base, **options)
    try:
        if start:
            cluster.up()
        yield cluster
    finally:
        cluster.close()
