"""Drives keelmirror from outside, by the names in its manual and nothing else.

A check is one function that returns its figure, or raises `Short` with it:

    def check(lab: Lab) -> str:
        with Cluster(lab, mirrors=2, max_age=10) as cluster:
            package = wheel(lab.folder(), "bar-a", "1.0")
            cluster.publish(package)
            cluster.client().fetch(package).delivered("a first fetch")
        return "1 file fetched"

    run_check(check)

Linux only. `lab.sh` sees this machine's registries; a `Client` has its own home folder, in which
every installer's default registry is an empty one on loopback.
"""

from __future__ import annotations

import base64
import contextlib
import ctypes
import functools
import gzip
import hashlib
import http.client
import http.server
import io
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import traceback
import urllib.parse
import zipfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NoReturn, TypeVar

T = TypeVar("T")
Env = Mapping[str, str]

REVOKED, STALE, UNLISTED, UNAVAILABLE = 3, 4, 5, 6  # exit codes
HUNG = -1000  # `Result.code` of a command that had to be stopped
REASON = "steals-tokens-4711"  # one word, so that no line wrapping can split it
PR_SET_CHILD_SUBREAPER = 36


class Short(Exception):
    """The check falls short. The message is its last line."""


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Short(otherwise)


def wait_for(probe: Callable[[], T], seconds: float, otherwise: str, every: float = 0.2) -> T:
    """Returns the first true answer of `probe`."""
    deadline = time.monotonic() + seconds
    while not (answer := probe()):
        require(time.monotonic() < deadline, f"{otherwise} within {seconds:g} s")
        time.sleep(every)
    return answer


def sleep_until(moment: float) -> None:
    """Sleeps until `time.monotonic()` reaches `moment`."""
    time.sleep(max(0.0, moment - time.monotonic()))


_claims: list[socket.socket] = []


def free_port() -> int:
    """A loopback port that no outgoing connection, no `keel up` and no other running check takes."""
    while True:
        port, claim = random.SystemRandom().randrange(7000, 10000), socket.socket(socket.AF_UNIX)
        with socket.socket() as probe, contextlib.suppress(OSError):
            claim.bind(f"\0keelmirror-check-port-{port}")
            probe.bind(("127.0.0.1", port))
            _claims.append(claim)
            return port
        claim.close()


def get(url: str, token: str | None = None, timeout: float = 5) -> tuple[int, bytes]:
    """The status and body of a plain HTTP GET. Status 0 means that no whole answer came."""
    parts = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout)
    try:
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        connection.request("GET", parts._replace(scheme="", netloc="").geturl(), headers=headers)
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


# Commands


@dataclass
class Result:
    command: list[str]
    code: int
    out: str
    err: str
    seconds: float

    @property
    def text(self) -> str:
        return self.out + self.err

    @property
    def json(self) -> dict[str, Any]:
        with contextlib.suppress(ValueError):
            if isinstance(value := json.loads(self.out), dict):
                return value
        self.fail("--json did not print one object")
        return None

    def fail(self, what: str) -> NoReturn:
        """Shows the command's output and falls short."""
        lines = [line.strip() for line in self.text.splitlines() if line.strip()]
        print("$", *self.command[:12], "\n" + "\n".join(line[:300] for line in lines[-20:]))
        how = "it hung" if self.code == HUNG else f"exit {self.code}"
        raise Short(f"{what} ({how}): {lines[-1][:120] if lines else 'no output'}")

    def expect(self, code: int, what: str) -> Result:
        if self.code != code:
            self.fail(f"{what}: wanted exit {code}")
        return self

    def ok(self, what: str) -> Result:
        return self.expect(0, what)


def execute(command: Iterable[object], cwd: Path, env: Env, timeout: float) -> Result:
    """Runs a command to its end. Output goes to files, which a detached child may keep open."""
    words, start = [str(word) for word in command], time.monotonic()
    with tempfile.TemporaryFile() as out, tempfile.TemporaryFile() as err:
        process = subprocess.Popen(
            words, cwd=cwd, env=env, stdin=subprocess.DEVNULL, stdout=out, stderr=err,
            start_new_session=True,
        )  # fmt: skip
        try:
            code = process.wait(timeout)
        except subprocess.TimeoutExpired:
            code = HUNG
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        out.seek(0)
        err.seek(0)
        texts = [stream.read().decode(errors="replace") for stream in (out, err)]
    return Result(words, code, *texts, time.monotonic() - start)


# Packages


@dataclass(frozen=True)
class Package:
    ecosystem: str  # "pypi" or "npm"
    name: str
    version: str
    path: Path

    @property
    def purl(self) -> str:
        return f"pkg:{self.ecosystem}/{self.name.replace('@', '%40')}@{self.version}"

    @property
    def module(self) -> str:
        """What to import or require."""
        return re.sub(r"[-_.]+", "_", self.name).lower() if self.ecosystem == "pypi" else self.name

    def installed_in(self, place: Path) -> bool:
        """Whether this version's code is in a virtual environment or a project's node_modules."""
        if self.ecosystem == "pypi":
            files = place.glob(f"lib/*/site-packages/{self.module}/__init__.py")
        else:
            files = [place / "node_modules" / self.name / "index.js"]
        pattern = f"VERSION = ['\"]{re.escape(self.version)}['\"]"
        return any(file.exists() and re.search(pattern, file.read_text()) for file in files)

    @functools.cached_property
    def data(self) -> bytes:
        return self.path.read_bytes()

    @functools.cached_property
    def sha256(self) -> str:
        return hashlib.sha256(self.data).hexdigest()


def wheel(
    folder: Path, name: str, version: str, requires: Iterable[str] = (), padding: int = 0
) -> Package:
    """Builds a wheel whose module has `VERSION`, with `padding` random bytes in it."""
    module = re.sub(r"[-_.]+", "_", name).lower()
    info = f"{module}-{version}.dist-info"
    metadata = f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n"
    metadata += "".join(f"Requires-Dist: {requirement}\n" for requirement in requires)
    files = {
        f"{module}/__init__.py": f"VERSION = {version!r}\n".encode(),
        f"{module}/padding.bin": os.urandom(padding),
        f"{info}/METADATA": metadata.encode(),
        f"{info}/WHEEL": b"Wheel-Version: 1.0\nGenerator: checks\nRoot-Is-Purelib: true\n"
        b"Tag: py3-none-any\n",
    }
    record = ""
    for member, data in files.items():
        digest = base64.urlsafe_b64encode(hashlib.sha256(data).digest()).rstrip(b"=").decode()
        record += f"{member},sha256={digest},{len(data)}\n"
    files[f"{info}/RECORD"] = f"{record}{info}/RECORD,,\n".encode()
    path = folder / f"{module}-{version}-py3-none-any.whl"
    with zipfile.ZipFile(path, "w") as archive:
        for member, data in files.items():
            archive.writestr(zipfile.ZipInfo(member, (2020, 1, 1, 0, 0, 0)), data)
    return Package("pypi", name, version, path)


def tarball(
    folder: Path, name: str, version: str, dependencies: Env | None = None, padding: int = 0
) -> Package:
    """Builds an npm tarball that exports `VERSION`, named as `npm pack` would."""
    manifest = {"name": name, "version": version, "main": "index.js", "license": "MIT"}
    files = {
        "package.json": json.dumps({**manifest, "dependencies": dict(dependencies or {})}).encode(),
        "index.js": f"exports.VERSION = {json.dumps(version)};\n".encode(),
        "padding.bin": os.urandom(padding),
    }
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w", format=tarfile.USTAR_FORMAT) as archive:
        for member, data in files.items():
            header = tarfile.TarInfo(f"package/{member}")
            header.size, header.mtime = len(data), 499162500
            archive.addfile(header, io.BytesIO(data))
    path = folder / f"{name.lstrip('@').replace('/', '-')}-{version}.tgz"
    path.write_bytes(gzip.compress(buffer.getvalue(), mtime=0))
    return Package("npm", name, version, path)


class StaticRegistry:
    """A plain index and npm registry on loopback that knows nothing of revocation.

    `pypi` and `npm` are its base URLs; `requests` lists the paths that it was asked for.
    """

    def __init__(self, lab: Lab, packages: Iterable[Package] = ()) -> None:
        self.pages: dict[str, tuple[str, bytes]] = {}
        self.requests: list[str] = []
        self.packages: list[Package] = []
        registry = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                path = urllib.parse.unquote(urllib.parse.urlsplit(self.path).path)
                registry.requests.append(path)
                kind, body = registry.pages.get(path.rstrip("/"), ("", b""))
                self.send_response(200 if kind else 404)
                self.send_header("Content-Type", kind or "text/plain")
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                if self.command == "GET":
                    self.wfile.write(body)

            do_HEAD = do_GET

            def log_message(self, *_: object) -> None:
                pass

        self.url = lab.serve(Handler)
        self.pypi, self.npm = f"{self.url}/simple/", f"{self.url}/npm/"
        for package in packages:
            self.add(package)

    def file_path(self, package: Package) -> str:
        if package.ecosystem == "pypi":
            return f"/files/{package.path.name}"
        return f"/npm/{package.name}/-/{package.name.split('/')[-1]}-{package.version}.tgz"

    def add(self, package: Package) -> None:
        """Lists a package. The one added last is npm's `latest`."""
        self.packages.append(package)
        self.pages[self.file_path(package)] = ("application/octet-stream", package.data)
        project = (package.ecosystem, package.name)
        releases = [p for p in self.packages if (p.ecosystem, p.name) == project]
        if package.ecosystem == "pypi":
            links = "".join(
                f'<a href="{self.url}{self.file_path(p)}#sha256={p.sha256}">{p.path.name}</a>\n'
                for p in releases
            )
            page = f"<!DOCTYPE html><html><body>\n{links}</body></html>".encode()
            self.pages[f"/simple/{package.module.replace('_', '-')}"] = ("text/html", page)
            return
        versions = {}
        for release in releases:
            with tarfile.open(release.path) as archive:
                manifest = json.load(archive.extractfile("package/package.json"))
            manifest["dist"] = {
                "tarball": self.url + self.file_path(release),
                "shasum": hashlib.sha1(release.data).hexdigest(),
                "integrity": "sha512-"
                + base64.b64encode(hashlib.sha512(release.data).digest()).decode(),
            }
            versions[release.version] = manifest
        listing = {"name": package.name, "dist-tags": {"latest": package.version}}
        body = json.dumps({**listing, "versions": versions}).encode()
        self.pages[f"/npm/{package.name}"] = ("application/json", body)


# One run of a check


class _Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, request: object, client_address: object) -> None:
        if not isinstance(sys.exception(), OSError):  # a peer that hangs up is no news
            traceback.print_exc()


class Lab:
    """The checkout, a temporary folder, and the tools installed in it."""

    def __init__(self, checkout: Path, tmp: Path) -> None:
        self.checkout, self.tmp = checkout, tmp
        self.keel = checkout / ".venv" / "bin" / "keel"
        self.tool_folders: list[Path] = []  # put first on every client's PATH
        self._numbers = itertools.count()

    def folder(self, name: str = "dir") -> Path:
        path = self.tmp / f"{name}-{next(self._numbers)}"
        path.mkdir()
        return path

    def sh(
        self, *command: object, cwd: Path | None = None, env: Env = {}, timeout: float = 300
    ) -> Result:
        """Runs a command with this machine's own settings, its package registries included."""
        return execute(command, cwd or self.tmp, {**os.environ, **env}, timeout)

    def make_setup(self) -> None:
        self.sh("make", "setup", cwd=self.checkout, timeout=600).ok("make setup")
        require(self.keel.exists(), "make setup left no .venv/bin/keel")

    def serve(self, handler: type[http.server.BaseHTTPRequestHandler]) -> str:
        """Serves on loopback until the check ends, and returns the URL."""
        server = _Server(("127.0.0.1", 0), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://127.0.0.1:{server.server_port}"

    @functools.cached_property
    def nowhere(self) -> StaticRegistry:
        return StaticRegistry(self)

    @functools.cached_property
    def _pip(self) -> Path:
        """A current pip, to be copied into each new virtual environment."""
        seed, target = self.folder("seed"), self.folder("pip")
        self.sh(sys.executable, "-m", "venv", seed).ok("the check's own venv")
        self.sh(seed / "bin/pip", "install", "--target", target, "pip").ok("the check's own pip")
        shutil.rmtree(target / "bin", ignore_errors=True)
        return target

    def venv(self, pip: bool = True) -> Path:
        """A new virtual environment, in a fraction of a second."""
        path = self.folder("venv")
        self.sh(sys.executable, "-m", "venv", "--without-pip", path).ok("the check's own venv")
        if pip:
            site = next(path.glob("lib/*/site-packages"))
            shutil.copytree(self._pip, site, dirs_exist_ok=True)
            script = path / "bin" / "pip"
            script.write_text(
                f"#!{path}/bin/python\nimport sys\n"
                "from pip._internal.cli.main import main\nsys.exit(main())\n"
            )
            script.chmod(0o755)
        return path

    def tools(self, *requirements: str) -> Path:
        """Installs Python tools such as uv or tuf, and returns their `bin` folder."""
        folder = self.venv() / "bin"
        self.sh(folder / "pip", "install", *requirements).ok("installing the check's own tools")
        self.tool_folders.append(folder)
        return folder

    def node_tools(self, *specs: str) -> Path:
        """Installs npm tools such as `pnpm@10` or `yarn@1`, and returns their `bin` folder."""
        prefix = self.folder("node-tools")
        self.sh("npm", "install", "--prefix", prefix, *specs).ok("installing the check's own tools")
        self.tool_folders.append(prefix / "node_modules" / ".bin")
        return self.tool_folders[-1]


def activated(venv: Path, path: str) -> dict[str, str]:
    """The variables that `activate` would set, given the present PATH."""
    return {"VIRTUAL_ENV": str(venv), "PATH": f"{venv / 'bin'}{os.pathsep}{path}"}


@dataclass
class Fetched:
    """What one `keel fetch --json` did."""

    result: Result
    wanted: tuple[Package, ...]
    files: dict[str, bytes]  # all that it left in its folder

    @property
    def code(self) -> int:
        return self.result.code

    @property
    def right(self) -> bool:
        return self.code == 0 and self.files == {p.path.name: p.data for p in self.wanted}

    def delivered(self, what: str) -> Fetched:
        self.result.ok(what)
        require(self.right, f"{what}: exit 0, but not the published files and bytes")
        return self

    def refused(self, what: str, *codes: int) -> Fetched:
        """Requires one of these exit codes, and that nothing was left behind."""
        if self.code not in codes:
            self.result.fail(f"{what}: wanted exit {' or '.join(map(str, codes))}")
        require(not self.files, f"{what}: exit {self.code}, but files were left behind")
        return self


class Client:
    """A fresh machine: its own KEEL_HOME, agent port, home folder and installers' caches."""

    def __init__(self, lab: Lab, config: Path, env: Env = {}, keel: Path | None = None) -> None:
        self.lab, self.program = lab, keel or lab.keel
        self.home, self.keel_home = lab.folder("home"), lab.folder("keel-home")
        self.port = free_port()
        self.agent_url = f"http://127.0.0.1:{self.port}"
        self.may_have_agent = False
        foreign = r"(?i)(keel|pip|uv|npm|pnpm|yarn|poetry|xdg|corepack)_|virtual_env|pythonpath"
        self.env = {k: v for k, v in os.environ.items() if not re.match(foreign, k)} | {
            "HOME": str(self.home),
            "PATH": os.pathsep.join([*map(str, lab.tool_folders), os.environ["PATH"]]),
            "XDG_CONFIG_DIRS": str(self.home / "none"),
            "XDG_CONFIG_HOME": str(self.home / ".config"),  # Yarn 1 ignores HOME for root
            "XDG_CACHE_HOME": str(self.home / ".cache"),
            "XDG_DATA_HOME": str(self.home / ".local" / "share"),
            "PIP_DISABLE_PIP_VERSION_CHECK": "1",
            "UV_PYTHON_DOWNLOADS": "never",
            "NO_COLOR": "1",
            "KEEL_CONFIG": str(config),
            "KEEL_HOME": str(self.keel_home),
            "KEEL_AGENT_PORT": str(self.port),
            "KEEL_PLACEHOLDERS": lab.nowhere.url,
            **env,
        }
        self.default_registry(lab.nowhere)

    def default_registry(self, registry: StaticRegistry, pip_extra: str = "") -> None:
        """Writes the user's settings for pip, uv, npm, pnpm and Yarn 1."""
        settings = {
            ".config/pip/pip.conf": f"[global]\nindex-url = {registry.pypi}\n{pip_extra}\n",
            ".config/uv/uv.toml": f'index-url = "{registry.pypi}"\n',
            ".npmrc": f"registry={registry.npm}\naudit=false\nfund=false\nupdate-notifier=false\n",
            ".yarnrc": f'registry "{registry.npm}"\ndisable-self-update-check true\n',
        }
        for name, text in settings.items():
            (self.home / name).parent.mkdir(parents=True, exist_ok=True)
            (self.home / name).write_text(text)

    def plain(
        self, *command: object, cwd: Path | None = None, venv: Path | None = None,
        env: Env = {}, timeout: float = 120,
    ) -> Result:  # fmt: skip
        """Runs any command on this machine, with `venv` activated."""
        active = activated(venv, self.env["PATH"]) if venv else {}
        return execute(command, cwd or self.home, {**self.env, **active, **env}, timeout)

    def keel(self, *arguments: object, **options: Any) -> Result:
        """Runs `keel`. The options are those of `plain`."""
        self.may_have_agent |= arguments[0] in ("run", "agent", "setup")
        return self.plain(self.program, *arguments, **options)

    def run(self, *command: object, **options: Any) -> Result:
        return self.keel("run", "--", *command, **options)

    def fetch(self, *packages: Package, patience: int | None = None, **options: Any) -> Fetched:
        """Fetches into a new folder. `patience` is keel's own `--timeout`."""
        to = self.lab.folder("fetched")
        limit = ["--timeout", patience] if patience else []
        purls = [package.purl for package in packages]
        result = self.keel("fetch", *purls, "--to", to, "--json", *limit, **options)
        files = {str(p.relative_to(to)): p.read_bytes() for p in to.rglob("*") if p.is_file()}
        return Fetched(result, packages, files)

    def stop_agent(self) -> None:
        if self.may_have_agent:
            self.keel("agent", "--stop", timeout=15)
            self.may_have_agent = False


def _stat(pid: int) -> list[str]:
    """The fields of /proc/PID/stat from the state on, or none if the process is gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


def _descendants(ancestor: int) -> list[int]:
    children: dict[int, list[int]] = {}
    for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
        if (stat := _stat(pid)) and stat[0] != "Z":
            children.setdefault(int(stat[1]), []).append(pid)
    found = list(children.get(ancestor, []))
    for pid in found:
        found += children.get(pid, [])
    return found


def _signal(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@dataclass
class Node:
    """A line of cluster.json. Signals go to its process and to that one's workers."""

    lab: Lab = field(repr=False)
    token: str = field(repr=False)
    role: str
    name: str
    url: str
    pid: int
    dir: Path
    command: list[str]

    def processes(self) -> list[int]:
        """None unless this check started them: a stale or wrong pid is never signalled."""
        if self.pid not in _descendants(os.getppid()) or self.pid == os.getpid():
            return []
        return [self.pid, *_descendants(self.pid)]

    def _send(self, number: int) -> list[int]:
        pids = self.processes()
        require(pids, f"{self.name} is not running under its pid")
        _signal(pids, number)
        return pids

    def kill(self) -> None:
        pids = self._send(signal.SIGKILL)
        wait_for(lambda: not any(map(_stat, pids)), 10, f"{self.name} did not die", every=0.02)

    def pause(self) -> None:
        pids = self._send(signal.SIGSTOP)

        def stopped() -> bool:
            return all((_stat(pid) or "T")[0] in "TZ" for pid in pids)

        wait_for(stopped, 10, f"{self.name} did not pause", every=0.01)

    def resume(self) -> None:
        self._send(signal.SIGCONT)

    def start(self, env: Env = {}) -> None:
        """Starts it by hand, from another folder, and does not wait until it serves."""
        cwd = self.lab.folder("restarted")
        with open(cwd / "log", "wb") as log:
            process = subprocess.Popen(
                self.command, cwd=cwd, env={**os.environ, **env}, stdin=subprocess.DEVNULL,
                stdout=log, stderr=log, start_new_session=True,
            )  # fmt: skip
        threading.Thread(target=process.wait, daemon=True).start()  # leaves no zombie
        self.pid = process.pid

    def get(self, path: str, timeout: float = 5) -> tuple[int, bytes]:
        return get(self.url + path, self.token, timeout)

    def blob(self, package: Package, timeout: float = 5) -> tuple[int, bytes]:
        return self.get(f"/blobs/sha256/{package.sha256}", timeout)

    def healthy(self) -> bool:
        return get(self.url + "/healthz", timeout=2)[0] == 200

    def wait_healthy(self, seconds: float = 60) -> None:
        wait_for(self.healthy, seconds, f"{self.name} was not serving")


class Cluster:
    """`keel up` on entry; on exit it stops its clients' agents and runs `keel down`."""

    def __init__(
        self, lab: Lab, *, authorities: int = 1, mirrors: int = 2, regions: int = 1,
        max_age: int = 10, arguments: Iterable[str] = (), keel: Path | None = None,
    ) -> None:  # fmt: skip
        self.lab, self.max_age, self.program = lab, max_age, keel
        self.dir = lab.folder("cluster") / "keel"
        self.counts = {"authority": authorities, "mirror": mirrors}
        self.arguments = [
            *("--authorities", authorities, "--mirrors", mirrors, "--regions", regions),
            *("--max-age", max_age, *arguments),
        ]
        self.nodes: list[Node] = []
        self.token = ""
        self.admin = Client(lab, self.dir / "admin.toml", keel=keel)
        self.clients = [self.admin]

    def __enter__(self) -> Cluster:
        self.up()
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.nodes:
            _signal(node.processes(), signal.SIGCONT)
        for client in self.clients:
            client.stop_agent()
        self.down()
        for node in self.nodes:
            _signal(node.processes(), signal.SIGKILL)

    def up(self) -> None:
        self.admin.keel("up", "--dir", self.dir, *self.arguments).ok("keel up")
        described = json.loads((self.dir / "cluster.json").read_text())
        self.token = described["token"]
        self.nodes = [
            Node(self.lab, self.token, n["role"], n["name"], n["url"].rstrip("/"), n["pid"],
                 Path(n["dir"]), n["command"])
            for n in described["nodes"]
        ]  # fmt: skip
        for role, count in self.counts.items():
            require(len(self.having(role)) == count, f"cluster.json lacks {count} of role {role}")
        for node in self.nodes:  # checks erase and restore these folders
            inside = node.dir.resolve().is_relative_to(self.lab.tmp)
            require(inside, f"the dir of {node.name} is outside the check's temporary folder")

    def down(self) -> Result:
        return self.admin.keel("down", "--dir", self.dir, timeout=60)

    def having(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    @property
    def authorities(self) -> list[Node]:
        return self.having("authority")

    @property
    def mirrors(self) -> list[Node]:
        return self.having("mirror")

    def client(self, *mirrors: Node | str, env: Env = {}) -> Client:
        """A fresh machine with a read token, using these mirrors, or else the configured ones."""
        urls = ",".join(m if isinstance(m, str) else m.url for m in mirrors)
        chosen = {"KEEL_MIRRORS": urls} if urls else {}
        client = Client(self.lab, self.dir / "client.toml", {**chosen, **env}, self.program)
        self.clients.append(client)
        return client

    def try_publish(self, *what: Package | Path, patience: int = 30) -> Result:
        paths = [item.path if isinstance(item, Package) else item for item in what]
        return self.admin.keel("publish", *paths, "--json", "--timeout", patience)

    def try_revoke(self, *what: Package | str, reason: str = REASON, patience: int = 30) -> Result:
        targets = [item.purl if isinstance(item, Package) else item for item in what]
        options = ["--reason", reason, "--yes", "--json", "--timeout", patience]
        return self.admin.keel("revoke", *targets, *options)

    def publish(self, *what: Package | Path) -> int:
        """Publishes, and returns the version that holds it."""
        return self.try_publish(*what).ok("keel publish").json["version"]

    def revoke(self, *what: Package | str, reason: str = REASON) -> int:
        """Revokes, and returns the version that holds it."""
        return self.try_revoke(*what, reason=reason).ok("keel revoke").json["version"]


def await_refusal(cluster: Cluster, client: Client, package: Package) -> float:
    """Call it once a revocation is saved. Returns the seconds until a fetch exits 3 for it."""
    saved = time.monotonic()
    while True:
        late = time.monotonic() - saved >= cluster.max_age
        fetched = client.fetch(package)
        if late or fetched.code != 0:
            fetched.refused("a fetch of a revoked file", REVOKED)
            if REASON not in fetched.result.text or package.name not in fetched.result.text:
                fetched.result.fail("the refusal lacks the package or the reason")
            return time.monotonic() - saved
        time.sleep(0.2)


@contextlib.contextmanager
def paused(*nodes: Node) -> Iterator[None]:
    for node in nodes:
        node.pause()
    try:
        yield
    finally:
        for node in nodes:
            _signal(node.processes(), signal.SIGCONT)


# Mirrors that lie


@dataclass
class Request:
    method: str
    target: str
    headers: dict[str, str]
    body: bytes


@dataclass
class Answer:
    status: int
    headers: list[tuple[str, str]]
    chunks: Iterable[bytes]


class Proxy:
    """Passes any HTTP on to one mirror, streams included. A subclass lies in `answer`."""

    HOP = {"connection", "keep-alive", "transfer-encoding", "host", "accept-encoding", "expect"}

    def __init__(self, lab: Lab, mirror: Node) -> None:
        self.mirror = mirror
        self.asked = self.lies = 0
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def body(self) -> bytes:
                if "chunked" not in self.headers.get("Transfer-Encoding", ""):
                    return self.rfile.read(int(self.headers.get("Content-Length", 0)))
                body = b""
                while size := int(self.rfile.readline().split(b";")[0].strip() or b"0", 16):
                    body += self.rfile.read(size + 2)[:-2]
                self.rfile.readline()
                return body

            def do_GET(self) -> None:
                proxy.asked += 1
                headers = {k: v for k, v in self.headers.items() if k.lower() not in proxy.HOP}
                answer = proxy.answer(Request(self.command, self.path, headers, self.body()))
                self.send_response_only(answer.status)
                for name, value in answer.headers:
                    self.send_header(name, value)
                sized = any(name.lower() == "content-length" for name, _ in answer.headers)
                chunked = not (sized or self.command == "HEAD" or answer.status in (204, 304))
                if chunked:
                    self.send_header("Transfer-Encoding", "chunked")
                self.end_headers()
                for chunk in filter(None, answer.chunks):
                    self.wfile.write(b"%x\r\n%b\r\n" % (len(chunk), chunk) if chunked else chunk)
                if chunked:
                    self.wfile.write(b"0\r\n\r\n")

            do_HEAD = do_POST = do_PUT = do_QUERY = do_GET

            def log_message(self, *_: object) -> None:
                pass

        self.url = lab.serve(Handler)

    def answer(self, request: Request) -> Answer:
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(self.mirror.url).netloc)
        connection.request(request.method, request.target, request.body or None, request.headers)
        response = connection.getresponse()

        def chunks() -> Iterator[bytes]:
            try:
                while chunk := response.read1(65536):
                    yield chunk
            except http.client.HTTPException as error:
                raise ConnectionResetError from error
            finally:
                connection.close()

        headers = [(k, v) for k, v in response.getheaders() if k.lower() not in self.HOP]
        return Answer(response.status, headers, chunks())


class FileSpoiler(Proxy):
    """Passes metadata on, but flips bits in these files. They need some kilobytes of padding."""

    def __init__(self, lab: Lab, mirror: Node, *packages: Package) -> None:
        super().__init__(lab, mirror)
        self.marks = [
            package.data[at : at + 16]
            for package in packages
            for at in range(2048, len(package.data) - 2048, 4096)
        ]

    def answer(self, request: Request) -> Answer:
        answer = super().answer(request)
        return Answer(answer.status, answer.headers, map(self._inspect, answer.chunks))

    def _inspect(self, chunk: bytes) -> bytes:
        for mark in self.marks:
            if mark in chunk:
                self.lies += 1
                chunk = self.spoil(chunk, mark)
        return chunk

    def spoil(self, chunk: bytes, mark: bytes) -> bytes:
        return chunk.replace(mark, bytes([mark[0] ^ 1]) + mark[1:])


class Naysayer(Proxy):
    """Answers everything with one status."""

    def __init__(self, lab: Lab, mirror: Node, status: int) -> None:
        super().__init__(lab, mirror)
        self.status = status

    def answer(self, request: Request) -> Answer:
        self.lies += 1
        return Answer(self.status, [("Content-Length", "0")], [])


def _judge(check: Callable[[Lab], str], lab: Lab, setup: bool) -> int:
    try:
        if setup:
            lab.make_setup()
        figure, code = check(lab), 0
    except Short as short:
        figure, code = str(short), 1
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        figure, code = f"the check broke: {error!r}", 1
    print(" ".join(figure.split()), flush=True)
    return code


def run_check(check: Callable[[Lab], str], *, setup: bool = True, limit: int = 880) -> NoReturn:
    """Runs `make setup` and the check, prints the figure and exits. Call it before any thread.

    The check runs in a child. This process adopts whatever that one starts and detaches, and at
    the end kills all that is left of them, however the check ended.
    """
    if not Path("Makefile").exists():
        print("no product yet")
        sys.exit(1)
    sys.stdout.reconfigure(line_buffering=True)
    tmp = Path(tempfile.mkdtemp(prefix="check-")).resolve()
    counter = tmp.with_name(
        f"keel-ports-{os.getuid()}"
    )  # shared, so that no two clusters get one port
    with contextlib.suppress(OSError):
        counter.touch(0o600)
        os.link(counter, tmp / counter.name)
    os.environ["TMPDIR"] = tempfile.tempdir = str(tmp)
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    if (child := os.fork()) == 0:
        code = 1
        try:
            code = _judge(check, Lab(Path.cwd(), tmp), setup)
        finally:
            os._exit(code)

    endings = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGALRM)
    for number in endings:
        signal.signal(number, lambda *_: _signal([child], signal.SIGKILL))
    signal.alarm(limit)
    while (ended := os.wait())[0] != child:
        pass
    for number in endings:
        signal.signal(number, signal.SIG_IGN)
    while left := _descendants(os.getpid()):
        _signal(left, signal.SIGKILL)
        time.sleep(0.05)
    shutil.rmtree(tmp, ignore_errors=True)
    if (code := os.waitstatus_to_exitcode(ended[1])) < 0:
        print("stopped before it had an answer")
    sys.exit(1 if code else 0)
