"""Made-up Maven artifacts, Go modules and crates, their registries on loopback, and machines
that have the real tools from `make setup`. Nothing here imports the project.
"""

from __future__ import annotations

import base64
import gzip
import hashlib
import http.server
import io
import json
import os
import re
import struct
import tarfile
import time
import tomllib
import urllib.parse
import zipfile
from collections.abc import Iterable, Mapping
from pathlib import Path

from product import Client, Cluster, Lab, Result, free_port, require


def write(path: Path, data: str | bytes) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data.encode() if isinstance(data, str) else data)
    if path.read_bytes().startswith(b"#!"):
        path.chmod(0o755)
    return path


def zipped(path: Path, files: Mapping[str, str | bytes]) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    with zipfile.ZipFile(path, "w") as archive:
        for name, data in files.items():
            archive.writestr(zipfile.ZipInfo(name), data)
    return path


class Served:
    """A folder on loopback, which takes uploads and has a .sha1 for each file.

    `asked` and `uploaded` list paths. While `status` is set, it answers everything with that.
    """

    START = "/repo"

    def __init__(self, lab: Lab, *more: Path) -> None:
        self.folder, self.asked, self.uploaded, self.status = lab.folder("registry"), [], [], 0
        own, folders = self, [self.folder, *more]

        def read(path: str) -> bytes | None:
            if found := next((it / path for it in folders if (it / path).is_file()), None):
                return found.read_bytes()
            data = read(path.removesuffix(".sha1")) if path.endswith(".sha1") else None
            return data and hashlib.sha1(data).hexdigest().encode()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def place(self) -> str:
                path = urllib.parse.unquote(urllib.parse.urlsplit(self.path).path)
                return path.removeprefix(own.START).lstrip("/")

            def answer(self, status: int, body: bytes = b"") -> None:
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.send_header("Last-Modified", "Thu, 02 Jan 2020 03:04:05 GMT")
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else body)

            def do_GET(self) -> None:
                own.asked.append(path := self.place())
                data = None if own.status else read(path)
                self.answer(own.status or 404) if data is None else self.answer(200, data)

            do_HEAD = do_GET

            def do_PUT(self) -> None:
                data = self.rfile.read(int(self.headers["Content-Length"]))
                own.uploaded.append(path := self.place())
                write(own.folder / path, data)
                self.answer(200, b"{}")

            def log_message(self, *_: object) -> None:
                pass

        self.url = lab.serve(Handler) + self.START


def feed(lab: Lab, *records: dict) -> str:
    served = Served(lab)
    dated = [{"modified": "2026-01-01T00:00:00Z", **it} for it in records]
    write(served.folder / "feed.json", json.dumps(dated))
    return f"{served.url}/feed.json"


def stop(cluster: Cluster, *targets: str) -> None:
    """Revokes, and waits until the promise applies."""
    cluster.revoke(*targets)
    time.sleep(cluster.max_age)


def token_of(cluster: Cluster) -> str:
    return tomllib.loads((cluster.dir / "admin.toml").read_text())["token"]


def show(result: Result, lines: int = 6) -> Result:
    said = [it[:300] for it in result.text.splitlines() if it.strip() and "Picked up" not in it]
    print(
        f"$ {' '.join(result.command[1:9])[:200]} -> exit {result.code}", *said[-lines:], sep="\n  "
    )
    return result


def _machine(cluster: Cluster, programs: Mapping[str, Path], env: Mapping[str, str]) -> Client:
    """Whatever is not on loopback goes to a proxy at which nothing listens."""
    client, folder = cluster.client(), cluster.lab.folder("bin")
    for name, program in programs.items():
        require(program.exists(), f"cannot judge: `make setup` left no {name}")
        (folder / name).symlink_to(program)
    foreign = re.compile(r"(JAVA|JDK|MAVEN|GRADLE|M2|CARGO|RUSTC)_.*|GO[A-Z0-9]+|(?i:.*_proxy)")
    client.env = {name: it for name, it in client.env.items() if not foreign.fullmatch(name)}
    path = f"{folder}{os.pathsep}{client.env['PATH']}"
    client.env |= {"PATH": path, "https_proxy": f"http://127.0.0.1:{free_port()}", **env}
    client.tools = folder
    return client


# Maven and Gradle

GROUP, PLUGINS = "org.example", "org.apache.maven.plugins"
JVM = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xshare:auto"


def tag(name: str, coordinates: str, more: str = "") -> str:
    """`coordinates` is NAME:VERSION or GROUP:NAME:VERSION."""
    group, artifact, version = [GROUP, *coordinates.split(":")][-3:]
    names = f"<groupId>{group}</groupId><artifactId>{artifact}</artifactId>"
    return f"<{name}>{names}{version and f'<version>{version}</version>'}{more}</{name}>"


def needs(*each: str) -> str:
    return f"<dependencies>{''.join(tag('dependency', it) for it in each)}</dependencies>"


def repositories(url: str) -> str:
    return f"<repositories><repository><id>team</id><url>{url}</url></repository></repositories>"


def deploys_to(url: str) -> str:
    where = f"<repository><id>team</id><url>{url}</url></repository>"
    return f"<distributionManagement>{where}</distributionManagement>"


def pom(coordinates: str, more: str = "") -> str:
    return tag("project", coordinates, f"<modelVersion>4.0.0</modelVersion>{more}")


def empty_class(name: str) -> bytes:
    """`public class NAME {}` in the package `lib`."""
    pool = b""
    for at, text in enumerate((f"lib/{name}".encode(), b"java/lang/Object")):
        pool += struct.pack(">BH", 1, len(text)) + text + struct.pack(">BH", 7, 2 * at + 1)
    return (
        struct.pack(">IHHH", 0xCAFEBABE, 0, 52, 5) + pool + struct.pack(">7H", 33, 2, 4, 0, 0, 0, 0)
    )


def artifact(top: Path, coordinates: str, more: str = "", mark: str = "") -> Path:
    """A POM and, unless that is its packaging, a jar with the class `lib.NAME` and a file `mark`.
    Gives the jar's path.
    """
    group, name, version = [GROUP, *coordinates.split(":")][-3:]
    folder = top / group.replace(".", "/") / name
    jar = write(folder / version / f"{name}-{version}.pom", pom(coordinates, more)).with_suffix(
        ".jar"
    )
    if "<packaging>pom<" not in more:
        zipped(jar, {f"lib/{name}.class": empty_class(name), "mark": mark or coordinates})
    listed = "".join(
        f"<version>{it.name}</version>" for it in sorted(folder.iterdir()) if it.is_dir()
    )
    versions = f"<versioning><versions>{listed}</versions></versioning>"
    write(folder / "maven-metadata.xml", tag("metadata", f"{group}:{name}:", versions))
    return jar


def marks(folder: Path) -> list[str]:
    """Of the jars in a folder."""
    return [zipfile.ZipFile(it).read("mark").decode() for it in sorted(folder.glob("*.jar"))]


def central(lab: Lab) -> Served:
    """It has Maven's own plug-ins."""
    return Served(lab, lab.checkout / ".venv/maven-repo/repository")


def maven_project(
    lab: Lab, more: str, uses: Iterable[str] = (), coordinates: str = "app:1.0"
) -> Path:
    """It compiles only with the classes that it `uses`."""
    top, plugins = lab.checkout / ".venv/maven-repo/repository" / PLUGINS.replace(".", "/"), ""
    for name in ("resources", "compiler", "surefire", "jar", "install", "deploy"):
        versions = (it.parent.name for it in (top / f"maven-{name}-plugin").glob("*/*.jar"))
        version = max(versions, key=lambda it: [*map(int, it.split("."))])
        plugins += tag("plugin", f"{PLUGINS}:maven-{name}-plugin:{version}")
    building = (
        "<properties><maven.compiler.release>17</maven.compiler.release>"
        "<project.build.sourceEncoding>UTF-8</project.build.sourceEncoding></properties>"
        f"<build><pluginManagement><plugins>{plugins}</plugins></pluginManagement></build>"
    )
    write((folder := lab.folder("project")) / "pom.xml", pom(coordinates, building + more))
    fields = "".join(f"lib.{it} field{at};" for at, it in enumerate(uses))
    write(folder / "src/main/java/App.java", f"class App {{ {fields} }}")
    return folder


def remote(url: object, more: str = "") -> str:
    return f"maven {{ url = '{url}'; allowInsecureProtocol = true; {more} }}"


def gradle_project(lab: Lab, sources: str, *dependencies: str, more: str = "") -> Path:
    """Its task `gather` copies what it depends on to `out`."""
    write((folder := lab.folder("project")) / "settings.gradle", "rootProject.name = 'app'\n")
    lines = "".join(f"  implementation '{it}'\n" for it in dependencies)
    write(
        folder / "build.gradle",
        f"plugins {{ id 'java-library' }}\nrepositories {{ {sources} }}\ndependencies {{\n{lines}}}\n"
        f"tasks.register('gather', Sync) {{ from configurations.runtimeClasspath; into 'out' }}\n{more}\n",
    )
    return folder


def jvm_machine(cluster: Cluster, mirror: str, password: str = "") -> Client:
    """`mirror` stands in for Maven Central. `password` is for the repository `team`."""
    venv = cluster.lab.checkout / ".venv"
    client = _machine(cluster, {it: venv / it / it for it in ("mvn", "gradle")}, {})
    # Java's home does not follow HOME, and it reads no variable for a proxy.
    nowhere = f"-Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyPort={free_port()}"
    client.env["JAVA_TOOL_OPTIONS"] = f"{JVM} -Duser.home={client.home} {nowhere}"
    login = f"<server><id>team</id><username>ci</username><password>{password}</password></server>"
    write(
        client.home / ".m2/settings.xml",
        f"<settings><mirrors><mirror><id>own</id><mirrorOf>central</mirrorOf><url>{mirror}</url>"
        f"</mirror></mirrors><servers>{login if password else ''}</servers></settings>",
    )
    write(
        client.home / ".gradle/gradle.properties",
        "org.gradle.daemon.idletimeout=60000\norg.gradle.vfs.watch=false\norg.gradle.welcome=never\n",
    )
    return client


# Go


def escaped(text: str) -> str:
    return re.sub("[A-Z]", lambda it: f"!{it[0].lower()}", text)


def go_mod(path: str, requires: Iterable[str] = (), more: str = "") -> str:
    """Each of `requires` is PATH@VERSION."""
    lines = "".join(f"require {it.replace('@', ' ')}\n" for it in requires)
    return f"module {path}\n\ngo 1.21\n\n{lines}{more}"


def go_main(*imports: str) -> str:
    lines = "".join(f'import p{at} "{it}"\n' for at, it in enumerate(imports))
    marks = "".join(f" + p{at}.Mark" for at in range(len(imports)))
    return f'package main\n{lines}func main() {{ println("built with "{marks}) }}\n'


def module_files(
    release: str, requires: Iterable[str] = (), mark: str = "", more: str = ""
) -> dict:
    """A library with a constant `Mark`, and a command `say` that prints it."""
    path = release.partition("@")[0]
    library = f'package lib\nconst Mark = "<{mark or release}>"\n'
    return {"go.mod": go_mod(path, requires, more), "lib.go": library, "say/main.go": go_main(path)}


def module(
    top: Path, release: str, requires: Iterable[str] = (), mark: str = "", more: str = ""
) -> str:
    """Adds PATH@VERSION to a folder in a proxy's layout, and gives its lines of a go.sum."""
    (path, _, version), files = release.partition("@"), module_files(release, requires, mark, more)
    stem, inside = (
        top / escaped(f"{path}/@v/{version}"),
        {f"{release}/{it}": files[it] for it in files},
    )
    zipped(Path(f"{stem}.zip"), inside)
    write(Path(f"{stem}.mod"), files["go.mod"])
    info = json.dumps({"Version": version, "Time": "2020-01-02T03:04:05Z"})
    write(Path(f"{stem}.info"), info)
    write(stem.parent.with_name("@latest"), info)
    with stem.with_name("list").open("a") as listed:
        print(version, file=listed)

    def h1(texts: Mapping[str, str]) -> str:
        lines = (
            f"{hashlib.sha256(texts[it].encode()).hexdigest()}  {it}\n" for it in sorted(texts)
        )
        return "h1:" + base64.b64encode(hashlib.sha256("".join(lines).encode()).digest()).decode()

    return f"{path} {version} {h1(inside)}\n{path} {version}/go.mod {h1({'go.mod': files['go.mod']})}\n"


def go_project(lab: Lab, *requires: str, sums: str = "") -> Path:
    write((folder := lab.folder("project")) / "go.mod", go_mod("example.test/app", requires))
    write(folder / "main.go", go_main(*(it.partition("@")[0] for it in requires)))
    write(folder / "go.sum", sums)
    return folder


def go_machine(cluster: Cluster, proxy: str, **env: str) -> Client:
    wrapper = cluster.lab.checkout / ".venv/go/go"
    settings = {
        "GOPROXY": proxy,
        "GOSUMDB": "off",
        "GOTOOLCHAIN": "local",
        "GOCACHE": str(cluster.lab.tmp / "go-build"),
        "GOFLAGS": "-modcacherw -buildvcs=false",
        "CGO_ENABLED": "0",
    }
    program = next(wrapper.parent.glob("env/bin/go"), wrapper).resolve()
    client = _machine(cluster, {"go": program}, settings | env)
    write(client.home / ".config/go/telemetry/mode", "off")
    return client


# Cargo


def manifest(name: str, version: str, dependencies: str = "") -> str:
    own = f'name = "{name}"\nversion = "{version}"\nedition = "2021"\ndescription = "x"\nlicense = "MIT"'
    return f"[package]\n{own}\n\n[dependencies]\n{dependencies}\n"


class Index(Served):
    """A sparse index, whose address is `url`."""

    def __init__(self, lab: Lab) -> None:
        super().__init__(lab)
        write(self.folder / "config.json", json.dumps({"dl": f"{self.url}/files", "api": self.url}))

    def add(
        self, name: str, version: str = "1.0.0", needs: Iterable[str] = (), mark: str = "",
        files: Mapping[str, str] = {},
    ) -> Path:  # fmt: skip
        """A library with a constant `MARK`. It needs version 1 of each of `needs`."""
        sources = {
            "Cargo.toml": manifest(name, version, "".join(f'{it} = "1"\n' for it in needs)),
            "src/lib.rs": f'pub const MARK: &str = "<{mark or f"{name} {version}"}>";\n',
            **files,
        }
        with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w") as archive:
            for path, text in sources.items():
                (member := tarfile.TarInfo(f"{name}-{version}/{path}")).size = len(text)
                archive.addfile(member, io.BytesIO(text.encode()))
        data = gzip.compress(packed.getvalue(), mtime=0)
        write(self.folder / f"files/{name}/{version}/download", data)
        usual = {
            "req": "^1",
            "features": [],
            "optional": False,
            "default_features": True,
            "kind": "normal",
        }
        line = {"name": name, "vers": version, "deps": [{"name": it, **usual} for it in needs]}
        line |= {"cksum": hashlib.sha256(data).hexdigest(), "features": {}, "yanked": False}
        page = self.folder / f"{name[:2]}/{name[2:4]}/{name}".lower()
        write(page, (page.read_text() if page.exists() else "") + json.dumps(line) + "\n")
        return write(self.folder / f"crates/{name}-{version}.crate", data)


def cargo_project(lab: Lab, dependencies: str, *prints: str, name: str = "app") -> Path:
    write((folder := lab.folder("project")) / "Cargo.toml", manifest(name, "0.1.0", dependencies))
    lines = "".join(f'println!("built with {{}}", {it}::MARK);' for it in prints)
    write(folder / "src/main.rs", f"fn main() {{ {lines} }}\n")
    return folder


def standing_in(index: str) -> str:
    """The settings by which an index replaces crates.io."""
    return f'[source.crates-io]\nreplace-with = "own"\n[source.own]\nregistry = "sparse+{index}/"\n'


def cargo_machine(cluster: Cluster, index: str, settings: str = "") -> Client:
    env = {"CARGO_PROFILE_DEV_DEBUG": "false", "CARGO_INCREMENTAL": "0", "CARGO_NET_RETRY": "0"}
    env["RUSTUP_HOME"] = os.environ.get("RUSTUP_HOME", str(Path.home() / ".rustup"))
    client = _machine(cluster, {"cargo": cluster.lab.checkout / ".venv/cargo/cargo"}, env)
    write(client.home / ".cargo/config.toml", standing_in(index) + settings)
    return client
