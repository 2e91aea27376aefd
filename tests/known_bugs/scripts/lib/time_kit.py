"""For checks of clocks, names and links: a machine's clocks and resolver as a process sees them, and
a loopback link that can fall silent. The first two are a preloaded library, which needs `cc`.
"""

import contextlib
import json
import os
import signal
import socket
import struct
import threading
import time
import tomllib
from pathlib import Path

from product import Client, Cluster, Lab, Node, free_port, require

SILENT_ZONE = ".silent.invalid"  # its names are never sent to a resolver

LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <semaphore.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/timex.h>
#include <time.h>
#include <unistd.h>
#define G 1000000000LL
static volatile struct { long long wall, timer, synchronised, resolver; } none, *set = &none;
__attribute__((constructor)) static void begin(void) {
    const char *path = getenv("MACHINE_SETTINGS");
    int fd = path ? open(path, O_RDONLY) : -1;
    if (fd >= 0) { set = mmap(0, sizeof none, PROT_READ, MAP_SHARED, fd, 0); close(fd); }
}
static long long offset(clockid_t c) {
    if (c == CLOCK_REALTIME || c == CLOCK_REALTIME_COARSE) return set->wall;
    return c == CLOCK_MONOTONIC || c == CLOCK_MONOTONIC_COARSE || c == CLOCK_MONOTONIC_RAW
        || c == CLOCK_BOOTTIME ? set->timer : 0;
}
static struct timespec moved(struct timespec t, long long by) {
    long long n = t.tv_nsec + by % G, s = t.tv_sec + by / G + (n >= G) - (n < 0);
    return (struct timespec){s, (n + G) % G};
}
int clock_gettime(clockid_t c, struct timespec *t) {
    if (syscall(SYS_clock_gettime, c, t)) return -1;
    *t = moved(*t, offset(c));
    return 0;
}
int clock_nanosleep(clockid_t c, int flags, const struct timespec *t, struct timespec *left) {
    struct timespec real = flags & TIMER_ABSTIME ? moved(*t, -offset(c)) : *t;
    return syscall(SYS_clock_nanosleep, c, flags, &real, left) ? errno : 0;
}
int sem_clockwait(sem_t *s, clockid_t c, const struct timespec *t) {
    static int (*next)(sem_t *, clockid_t, const struct timespec *);
    struct timespec real = moved(*t, -offset(c));
    if (!next) next = dlsym(RTLD_NEXT, "sem_clockwait");
    return next(s, c, &real);
}
int adjtimex(struct timex *x) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    x->time.tv_sec = now.tv_sec, x->time.tv_usec = now.tv_nsec / 1000;
    x->status = set->synchronised ? STA_PLL : STA_UNSYNC;
    x->maxerror = set->synchronised ? 20000 : 16000000;
    return set->synchronised ? TIME_OK : TIME_ERROR;
}
int getaddrinfo(const char *name, const char *port, const struct addrinfo *how, struct addrinfo **to) {
    if (name && strstr(name, ".silent.invalid")) {
        struct timespec wait = {set->resolver / G, set->resolver % G};
        while (syscall(SYS_nanosleep, &wait, &wait)) {}
        return EAI_AGAIN;
    }
    int (*next)(const char *, const char *, const struct addrinfo *, struct addrinfo **);
    next = dlsym(RTLD_NEXT, "getaddrinfo");
    return next(name, port, how, to);
}
"""


class Machine:
    """Processes started with `env` see its clocks, and see changes to them at once."""

    def __init__(self, lab: Lab) -> None:
        library = lab.tmp / "machine.so"
        if not library.exists():
            (source := lab.tmp / "machine.c").write_text(LIBRARY)
            lab.sh("cc", "-shared", "-fPIC", "-o", library, source, "-ldl").ok("cannot judge: cc")
        self._file = lab.folder("machine") / "settings"
        self._file.write_bytes(bytes(32))
        self.env = {"LD_PRELOAD": str(library), "MACHINE_SETTINGS": str(self._file)}

    def set(
        self, *, wall: float = 0, timer: float = 0, synchronised: bool = False, resolver: float = 0
    ) -> None:
        """Seconds: how far ahead its wall clock and its time since boot are, and how long it waits
        in vain for a name in SILENT_ZONE.
        """
        values = int(wall * 1e9), int(timer * 1e9), synchronised, int(resolver * 1e9)
        with self._file.open("r+b") as file:
            file.write(struct.pack("4q", *values))


class Bandwidth:
    """So many bytes a second, which the connections that use it share evenly."""

    def __init__(self, rate: float) -> None:
        self.rate, self.carried = rate, 0
        self._lock, self._free = threading.Lock(), 0.0

    def take(self, size: int) -> None:
        with self._lock:
            self._free = due = max(self._free, time.monotonic() - 0.05) + size / self.rate
            self.carried += size
        time.sleep(max(0.0, due - time.monotonic()))


class Wire:
    """Passes TCP on to a loopback URL. What is `cut` swallows traffic and closes nothing."""

    def __init__(self, url: str, answers: Bandwidth | None = None) -> None:
        self._answers = answers
        self._target = "127.0.0.1", int(url.rpartition(":")[2])
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        self._age, self._whole = 0, True
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self) -> None:
        self._age, self._whole = self._age + 1, False

    def mend(self) -> None:
        """For new connections. An old one stays silent, and is reset if its caller sends anything."""
        self._whole = True

    def _accept(self) -> None:
        while True:
            near = self._listener.accept()[0]
            threading.Thread(target=self._serve, args=(near,), daemon=True).start()

    def _serve(self, near: socket.socket) -> None:
        age = self._age
        with near, contextlib.suppress(OSError):
            if not self._whole:
                while near.recv(1 << 16) and not self._whole:
                    pass
                return
            with socket.create_connection(self._target) as far:
                for each in (near, far):
                    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._back, args=(far, near, age), daemon=True).start()
                try:
                    while (data := near.recv(1 << 16)) and (age == self._age or not self._whole):
                        if age == self._age:
                            far.sendall(data)
                finally:
                    far.shutdown(socket.SHUT_RDWR)

    def _back(self, far: socket.socket, near: socket.socket, age: int) -> None:
        with contextlib.suppress(OSError):
            while data := far.recv(4096 if self._answers else 1 << 16):
                if self._answers:
                    self._answers.take(len(data))
                if age == self._age:
                    near.sendall(data)
            if age == self._age:
                near.shutdown(socket.SHUT_RDWR)


def described(cluster: Cluster, node: Node) -> dict[str, str]:
    """A node's line in cluster.json."""
    nodes = json.loads((cluster.dir / "cluster.json").read_text())["nodes"]
    return next(each for each in nodes if each["name"] == node.name)


def restart_behind(cluster: Cluster, nodes: list[Node], wires: dict[str, Wire]) -> None:
    """Restarts nodes so that they reach these URLs only by their wires."""
    for node in nodes:
        config = Path(described(cluster, node)["config"])
        text = config.read_text()
        for url, wire in wires.items():
            text = text.replace(f'"{url}"', f'"{wire.url}"')
        node.kill()
        config.write_text(text)
        node.start()
    for node in nodes:
        node.wait_healthy()


class Fleet:
    """Nodes from `keel deploy`, run by hand on loopback. `regions` counts each region's nodes by role."""

    def __init__(self, lab: Lab, max_age: int, regions: dict[str, dict[str, int]]) -> None:
        self.lab, self.dir = lab, lab.folder("fleet")
        self.admin = Client(lab, self.dir / "prod" / "admin.toml")
        self.nodes: list[Node] = []
        text = f"max-age = {max_age}\n"
        for region, counts in regions.items():
            for role, count in counts.items():
                for name in (f"{region}-{role}-{number}" for number in range(count)):
                    url, data = f"http://127.0.0.1:{free_port()}", lab.folder(name)
                    command = [str(lab.keel), role, "--config", str(self._config(name))]
                    self.nodes.append(Node(lab, "", role, name, url, 0, data, command))
                    text += f'[[node]]\nrole = "{role}"\nname = "{name}"\nurl = "{url}"\n'
                    text += f'region = "{region}"\ndir = "{data}"\n' + "workers = 1\n" * (
                        role == "mirror"
                    )
        (topology := self.dir / "topology.toml").write_text(text)
        places = "--dir", self.dir / "prod", "--offline", self.dir / "vault"
        self.admin.keel("deploy", topology, *places).ok("cannot judge: keel deploy")
        token = tomllib.loads((self.dir / "prod" / "client.toml").read_text())["token"]
        for node in self.nodes:
            node.token, config = token, self._config(node.name)
            if "marker-dir" not in (
                text := config.read_text()
            ):  # or its markers would stay in /dev/shm
                config.write_text(f'marker-dir = "{lab.folder("markers")}"\n{text}')

    def _config(self, name: str) -> Path:
        return self.dir / "prod" / "nodes" / name / "node.toml"

    def named(self, start: str) -> list[Node]:
        return [node for node in self.nodes if node.name.startswith(start)]

    def route(self, nodes: list[Node], wires: dict[str, Wire]) -> None:
        """Before their start: these nodes will reach these URLs only by their wires."""
        for config in (self._config(node.name) for node in nodes):
            for url, wire in wires.items():
                config.write_text(config.read_text().replace(f'"{url}"', f'"{wire.url}"'))

    def start(self, env: dict[str, dict[str, str]] = {}) -> None:
        """`env` has some nodes' own variables, by name."""
        for node in self.nodes:
            node.start(env.get(node.name, {}))
        for node in self.nodes:
            node.wait_healthy(120)

    def client(self, *mirrors: Node, env: dict[str, str] = {}) -> Client:
        chosen = {"KEEL_MIRRORS": ",".join(it.url for it in mirrors)} if mirrors else {}
        return Client(self.lab, self.dir / "prod" / "client.toml", {**chosen, **env})


def beat_age(mirror: Node) -> float:
    status, body = mirror.get("/v1/status", timeout=10)
    require(status == 200, f"cannot judge: {mirror.name} gives no status")
    return time.time() - json.loads(body)["dated"] / 1000


def agent_pid(client: Client) -> int:
    """Of the agent that this client has started."""
    pid = json.loads((client.keel_home / "agent" / "state.json").read_text())["pid"]
    words = Path(f"/proc/{pid}/cmdline").read_text()
    require(str(client.keel_home) in words, "cannot judge: the agent is not running under its pid")
    return pid


@contextlib.contextmanager
def stopped(pid: int):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
