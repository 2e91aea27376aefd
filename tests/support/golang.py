"""Made-up Go modules, a proxy on disk with its checksum database, and machines that have Go."""

import json
import os
import re
import zipfile
from base64 import b64encode
from contextlib import contextmanager
from hashlib import sha256
from http.server import SimpleHTTPRequestHandler
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tests.support.maven import write
from tests.support.paths import file_server
from tests.support.tools import GO, VENV

HOST = "example.test"
DATABASE = "sums.test"
PSEUDO = "v0.0.0-20200102030405-0123456789ab"
BUILD_CACHE = VENV / "go/build-cache"  # so that the runtime is compiled once
_KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
_PUBLIC = b"\1" + _KEY.public_key().public_bytes_raw()
_KEY_HASH = sha256(f"{DATABASE}\n".encode() + _PUBLIC).digest()[:4]
GOSUMDB = f"{DATABASE}+{_KEY_HASH.hex()}+{b64encode(_PUBLIC).decode()}"


def goroot():
    return next(GO.parent.glob("env/bin/go"), GO).resolve().parents[1]


def column():
    return "go " + (goroot() / "VERSION").read_text().split()[0].removeprefix("go")


def escape(text):
    return re.sub("[A-Z]", lambda it: f"!{it[0].lower()}", text)


def go_mod(path, requires=(), more="", go="1.21"):
    """Each of `requires` is PATH@VERSION."""
    lines = "".join(f"\t{it.replace('@', ' ')}\n" for it in requires)
    return f"module {path}\n\ngo {go}\n" + (f"\nrequire (\n{lines})\n" if lines else "") + more


def source(package, imports, rest):
    """`rest` has `VERSIONS` where those of the imported packages go."""
    names = {f"p{at}": it.partition("@")[0] for at, it in enumerate(imports)}
    lines = "".join(f'import {name} "{path}"\n' for name, path in names.items())
    versions = "".join(f" + {name}.Version" for name in names)
    return f"package {package}\n{lines}{rest.replace('VERSIONS', versions)}\n"


def program(imports):
    return source("main", imports, 'func main() { println("built with " VERSIONS) }')


def module_files(path, version, requires=(), more="", go="1.21"):
    """A library that knows its version and those of its imports, and a command that says them."""
    constant = f'const Version = "<{path} {version}>" VERSIONS'
    return {
        "go.mod": go_mod(path, requires, more, go),
        "lib.go": source("lib", requires, constant),
        "cmd/say/main.go": program([path]),
    }


def module_zip(folder, path, version, files=None):
    (folder := Path(folder)).mkdir(parents=True, exist_ok=True)
    with zipfile.ZipFile(made := folder / f"{escape(version)}.zip", "w") as archive:
        for name, data in (module_files(path, version) if files is None else files).items():
            archive.writestr(
                zipfile.ZipInfo(f"{path}@{version}/{name}"), data, zipfile.ZIP_DEFLATED
            )
    return made


def h1(files):
    """The hash that go.sum has."""
    data = {name: it.encode() if isinstance(it, str) else it for name, it in files.items()}
    lines = "".join(f"{sha256(data[name]).hexdigest()}  {name}\n" for name in sorted(data))
    return "h1:" + b64encode(sha256(lines.encode()).digest()).decode()


def _root(hashes):
    if len(hashes) == 1:
        return hashes[0]
    half = 1 << (len(hashes) - 1).bit_length() - 1
    return sha256(b"\1" + _root(hashes[:half]) + _root(hashes[half:])).digest()


class Proxy:
    """A folder in a module proxy's layout. `asked` has each path once it is served."""

    def __init__(self, folder):
        self.folder, self.asked, self.url, self.sums = Path(folder), [], None, {}
        self.status = None  # of every answer, for an outage
        self.folder.mkdir(parents=True, exist_ok=True)

    def at(self, path):
        return self.folder / escape(path) / "@v"

    def add(self, path, version="v1.0.0", requires=(), files=None, **options):
        """Gives PATH@VERSION."""
        files = files or module_files(path, version, requires, **options)
        made = module_zip(self.at(path), path, version, files)
        text = write(made.with_suffix(".mod"), files.get("go.mod", f"module {path}\n")).read_text()
        info = json.dumps({"Version": version, "Time": "2020-01-02T03:04:05Z"})
        write(made.with_suffix(".info"), info)
        write(made.parent.with_name("@latest"), info)
        with made.with_name("list").open("a") as listed:
            listed.write("" if version == PSEUDO else f"{version}\n")
        whole = h1({f"{path}@{version}/{name}": it for name, it in files.items()})
        self.sums[f"{path}@{version}"] = (
            f"{path} {version} {whole}\n{path} {version}/go.mod {h1({'go.mod': text})}\n"
        )
        return f"{path}@{version}"

    def sign(self):
        """Make the checksum database, of fewer than 256 versions."""
        top = self.folder / "sumdb" / DATABASE
        hashes = [sha256(b"\0" + it.encode()).digest() for it in self.sums.values()]
        tree = f"go.sum database tree\n{len(hashes)}\n{b64encode(_root(hashes)).decode()}\n"
        signature = b64encode(_KEY_HASH + _KEY.sign(tree.encode())).decode()
        note = f"{tree}\n\N{EM DASH} {DATABASE} {signature}\n"
        write(top / "supported", "")
        write(top / f"tile/8/0/000.p/{len(hashes)}", "").write_bytes(b"".join(hashes))
        for number, (name, lines) in enumerate(self.sums.items()):
            write(top / "lookup" / escape(name), f"{number}\n{lines}\n{note}")

    @contextmanager
    def served(self):
        """Under a path whose parts could as well be a module's."""
        proxy, asked = self, self.asked

        class Handler(SimpleHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def send_head(self):
                return self.send_error(proxy.status) if proxy.status else super().send_head()

            def translate_path(self, path):
                asked.append(path := path.partition("/go.proxy/all")[2])
                return super().translate_path(path)

            def log_message(self, *_):
                pass

        with file_server(self.folder, Handler) as url:
            self.url = f"{url}/go.proxy/all"
            yield self


def varied_graph(proxy):
    """Real modules from the toolchain, and made-up ones of every kind. Gives what to import."""
    vendor = goroot() / "src/cmd/vendor"
    real = dict(re.findall(r"^# (\S+) (\S+)$", (vendor / "modules.txt").read_text(), re.M))
    for path in ("golang.org/x/sync", "golang.org/x/mod"):
        paths = filter(Path.is_file, (vendor / path).rglob("*"))
        files = {str(it.relative_to(vendor / path)): it.read_bytes() for it in paths}
        proxy.add(path, real[path], files=files | {"go.mod": go_mod(path)})
    victim = proxy.add(f"{HOST}/victim")
    old = {"lib.go": source("lib", [], 'const Version = "<old>"')}
    proxy.add(f"{HOST}/retracted")
    proxy.add(f"{HOST}/retracted", "v1.1.0", more="retract v1.1.0 // a mistake\n")
    proxy.add(f"{HOST}/shared")
    proxy.add(f"{HOST}/fork", "v1.2.0", files=module_files(f"{HOST}/forked", "fork"))
    added = [
        proxy.add(f"{HOST}/BigCase", "v1.0.0-RC1", [victim]),
        proxy.add(f"{HOST}/major/v2", "v2.1.0", [f"{HOST}/shared@v1.0.0"], go="1.16"),
        proxy.add("gopkg.in/dotted.v3", "v3.0.1", [proxy.add(f"{HOST}/shared", "v1.3.0")]),
        proxy.add(f"{HOST}/old", "v3.0.0+incompatible", files=old),
        proxy.add(f"{HOST}/untagged", PSEUDO),
    ]
    proxy.sign()
    return [*added, f"{HOST}/retracted", f"{HOST}/forked"]


def equip(trial, proxy):
    """Give a machine Go, with settings that name nothing but this proxy."""
    assert GO.exists(), f"{GO} is missing: run `make setup`"
    (programs := trial.folder / "bin").mkdir()
    (programs / "go").symlink_to(goroot() / "bin/go")
    trial.env = {name: it for name, it in trial.env.items() if not name.startswith("GO")} | {
        "PATH": f"{programs}{os.pathsep}{trial.env['PATH']}",
        "GOPROXY": proxy,
        "https_proxy": "/".join(proxy.split("/")[:3]),  # which passes nothing on
        "GOSUMDB": "off",
        "GOTOOLCHAIN": "local",
        "GOCACHE": str(BUILD_CACHE),
        "GOFLAGS": "-trimpath -modcacherw -buildvcs=false",
        "GOMAXPROCS": "4",
        "CGO_ENABLED": "0",
    }
    write(trial.user / ".config/go/telemetry/mode", "off")


def project(folder, requires, sums=None, more="", imports=None):
    """`sums` is a Proxy, from which it gets a go.sum that has all there is."""
    write(folder / "go.mod", go_mod(f"{HOST}/app", requires, more))
    write(folder / "main.go", program(requires if imports is None else imports))
    if sums:
        write(folder / "go.sum", "".join(sorted(sums.sums.values())))
    return folder
