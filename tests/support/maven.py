"""Made-up Maven artifacts, repositories on disk, and machines that have Maven and Gradle."""

import hashlib
import json
import os
import re
import shutil
import signal
import struct
import zipfile
from collections import Counter
from contextlib import contextmanager, suppress
from http.server import SimpleHTTPRequestHandler
from pathlib import Path

from tests.support.cluster import eventually
from tests.support.paths import file_server
from tests.support.tools import GRADLE, MAVEN_REPO, MVN

GROUP = "org.example"
PLUGINS = "org.apache.maven.plugins"
# A short run is mostly spent compiling, and then collecting on every core.
FRUGAL = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xshare:auto"


def element(tag, coordinates, more=""):
    """`coordinates` is NAME, NAME:VERSION or GROUP:NAME:VERSION."""
    parts = coordinates.split(":")
    group, name, version = parts if len(parts) == 3 else [GROUP, *parts, ""][:3]
    version = version and f"<version>{version}</version>"
    names = f"<groupId>{group}</groupId><artifactId>{name}</artifactId>{version}"
    return f"<{tag}>{names}{more}</{tag}>"


def needing(*dependencies):
    each = (it if it.startswith("<") else element("dependency", it) for it in dependencies)
    return f"<dependencies>{''.join(each)}</dependencies>"


def managing(*dependencies):
    return f"<dependencyManagement>{needing(*dependencies)}</dependencyManagement>"


def taking_from(url):
    """With snapshots, unlike Central."""
    return f"<repositories><repository><id>other</id><url>{url}</url></repository></repositories>"


def importing(bom):
    return element("dependency", bom, "<type>pom</type><scope>import</scope>")


def pom(coordinates, more=""):
    return element("project", coordinates, f"<modelVersion>4.0.0</modelVersion>{more}")


def class_file(name):
    """`public class NAME {}` in the package `lib`."""
    texts = (f"lib/{name}".encode(), b"java/lang/Object")
    pool = b"".join(
        struct.pack(">BH", 1, len(it)) + it + struct.pack(">BH", 7, 2 * at + 1)
        for at, it in enumerate(texts)
    )
    return (
        struct.pack(">IHHH", 0xCAFEBABE, 0, 52, 5) + pool + struct.pack(">7H", 33, 2, 4, *[0] * 4)
    )


def jar(path, files):
    path.parent.mkdir(parents=True, exist_ok=True)
    with zipfile.ZipFile(path, "w") as archive:
        for name, data in ({"META-INF/MANIFEST.MF": "Manifest-Version: 1.0\n"} | files).items():
            archive.writestr(zipfile.ZipInfo(name), data)
    return path


def stating(name, version, group=GROUP):
    """What Maven puts into a jar of its own making."""
    return {f"META-INF/maven/{group}/{name}/pom.properties": f"version={version}\r\n"}


def with_checksum(path, data=None):
    if data is not None:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data.encode() if isinstance(data, str) else data)
    Path(f"{path}.sha1").write_text(hashlib.sha1(path.read_bytes()).hexdigest())
    return path


class Repository:
    """A folder in Maven's layout. `hits` counts requests once it is served."""

    def __init__(self, folder):
        self.folder, self.hits, self.url = Path(folder), Counter(), None
        self.downloads, self.failing = set(), {}  # the status for paths that have a word
        self.folder.mkdir(parents=True, exist_ok=True)

    def at(self, name, version="", group=GROUP):
        return self.folder / group.replace(".", "/") / name / version

    def add(self, name, version="1.0.0", more="", *, files=None, group=GROUP, listed=True):
        """A POM and, unless that is its packaging, a jar. Gives the POM's path."""
        base = re.sub(r"\d{8}\.\d{6}-\d+$", "SNAPSHOT", version)
        stem = self.at(name, base, group) / f"{name}-{version}"
        if "<packaging>pom<" not in more:
            code = {f"lib/{name}.class": class_file(name), "version": version}
            with_checksum(jar(Path(f"{stem}.jar"), code if files is None else files))
        path = with_checksum(Path(f"{stem}.pom"), pom(f"{group}:{name}:{base}", more))
        if listed:
            self.list_versions(name, group)
        return path

    def list_versions(self, name, group=GROUP):
        folder = self.at(name, group=group)
        versions = sorted(it.name for it in folder.iterdir() if it.is_dir())
        listed = "".join(f"<version>{it}</version>" for it in versions)
        more = f"<versioning><release>{versions[-1]}</release><versions>{listed}</versions>"
        text = element("metadata", f"{group}:{name}:", f"{more}</versioning>")
        with_checksum(folder / "maven-metadata.xml", text)

    def with_plugins(self):
        """Debian's, with the checksums that it lacks."""
        shutil.copytree(MAVEN_REPO, self.folder, dirs_exist_ok=True)
        for path in [*self.folder.rglob("*.pom"), *self.folder.rglob("*.jar")]:
            with_checksum(path)
        return self

    @contextmanager
    def served(self):
        """Under a path whose parts could as well be a group's."""
        hits, downloads, failing = self.hits, self.downloads, self.failing

        class Handler(SimpleHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def send_head(self):
                for word, status in list(failing.items()):
                    if word in self.path:
                        return self.send_error(status)
                return super().send_head()

            def translate_path(self, path):
                hits[path := path.partition("/content/public")[2]] += 1
                if self.command == "GET":
                    downloads.add(path)
                return super().translate_path(path)

            def log_message(self, *_):
                pass

        with file_server(self.folder, Handler) as url:
            self.url = f"{url}/content/public"
            yield self


def plugin_version(name):
    """The others that Debian has only lead to this one."""
    jars = (MAVEN_REPO / PLUGINS.replace(".", "/") / f"maven-{name}-plugin").glob("*/*.jar")
    return max((it.parent.name for it in jars), key=lambda it: [*map(int, it.split("."))])


def building():
    """The part of a POM by which it builds with Debian's plug-ins."""
    names = "resources", "compiler", "surefire", "jar", "install", "deploy"
    plugins = (
        element("plugin", f"{PLUGINS}:maven-{it}-plugin:{plugin_version(it)}") for it in names
    )
    return (
        "<properties><maven.compiler.release>17</maven.compiler.release>"
        "<project.build.outputTimestamp>2020-01-01T00:00:00Z</project.build.outputTimestamp>"
        "<project.build.sourceEncoding>UTF-8</project.build.sourceEncoding></properties>"
        f"<build><pluginManagement><plugins>{''.join(plugins)}</plugins></pluginManagement></build>"
    )


def home(installer):
    """Where it is installed."""
    program = {"mvn": MVN, "gradle": GRADLE}[installer]
    return next(program.parent.glob(f"env/bin/{installer}"), program).resolve().parents[1]


def java():
    return next(MVN.parent.glob("env/bin/java"), "java")


def column(installer):
    """Its name and version."""
    name = installer.replace("mvn", "maven")
    core = next(home(installer).glob(f"lib/{name}-core-[0-9]*.jar"))
    return f"{name} {core.stem.rpartition('-')[2]}"


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    if text.startswith("#!"):
        path.chmod(0o755)
    return path


def equip(trial, central, settings=""):
    """Give a machine Maven and Gradle, with `central` as the mirror of Maven Central."""
    (programs := trial.folder / "bin").mkdir()
    for program in (MVN, GRADLE):
        assert program.exists(), f"{program} is missing: run `make setup`"
        (programs / program.name).symlink_to(program)
    options = f"{FRUGAL} -Duser.home={trial.user}"
    own = re.compile("(JAVA|JDK|MAVEN|GRADLE|M2)_.*")
    trial.env = {name: it for name, it in trial.env.items() if not own.fullmatch(name)} | {
        "PATH": f"{programs}{os.pathsep}{trial.env['PATH']}",
        "MAVEN_OPTS": options,
        "GRADLE_OPTS": options,
    }
    mirror = f"<mirror><id>own</id><mirrorOf>central</mirrorOf><url>{central}</url></mirror>"
    text = f"<settings><mirrors>{mirror}</mirrors>{settings}</settings>"
    write(trial.user / ".m2/settings.xml", text)
    # A daemon that its test could not stop ends by itself.
    write(
        trial.user / ".gradle/gradle.properties",
        f"org.gradle.jvmargs={options}\norg.gradle.daemon.idletimeout=120000\n"
        f"org.gradle.vfs.watch=false\norg.gradle.welcome=never\ncentral={central}\n",
    )
    trial.stack.callback(stop_daemons, trial)


def stop_daemons(trial):
    """Those of this machine, also if their register has been erased."""
    mark, stopped = f"HOME={trial.user}".encode(), []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            is_daemon = b"GradleDaemon" in (process / "cmdline").read_bytes()
            if is_daemon and mark in (process / "environ").read_bytes().split(b"\0"):
                os.kill(int(process.name), signal.SIGKILL)
                stopped.append(process)
    eventually(lambda: not any(map(_has_threads, stopped)))


def _has_threads(process):
    """Its first one may end before those that write."""
    with suppress(OSError):
        return len(os.listdir(process / "task")) > 1 or bool((process / "cmdline").read_bytes())
    return False


def gradle_repository(url="central"):
    """`url` is an expression. The default is a property from the user's own gradle.properties."""
    return f"maven {{ url = {url}; allowInsecureProtocol = true }}"


def gradle_project(folder, dependencies, repositories=None, more=""):
    """Its task `gather` copies what it depends on to `out`."""
    write(folder / "settings.gradle", "rootProject.name = 'app'\n")
    lines = "".join(f"  implementation {it}\n" for it in dependencies)
    write(
        folder / "build.gradle",
        "plugins { id 'java-library' }\n"
        f"repositories {{ {gradle_repository() if repositories is None else repositories} }}\n"
        f"dependencies {{\n{lines}}}\n"
        "tasks.register('gather', Sync) { from configurations.runtimeClasspath; into 'out' }\n"
        f"{more}\n",
    )


def maven_project(folder, more, uses=()):
    """It compiles only with the classes that it `uses`."""
    write(folder / "pom.xml", pom("app:1.0", building() + more))
    fields = "".join(f"lib.{it} field{at};" for at, it in enumerate(uses))
    write(folder / "src/main/java/App.java", f"class App {{ {fields} }}")


def varied_graph(central):
    """What a project needs to meet a parent, a BOM, a range, a conflict, an exclusion, a
    classifier, a snapshot and Gradle's metadata. Gives the dependencies that need no
    more than a version. `child` and `native` are the others.
    """
    as_pom, stamp = "<packaging>pom</packaging>", "20240102.030405"
    for name, version in (("victim", "1.0.0"), ("old", "1"), ("old", "2"), ("ranged", "1.9")):
        central.add(name, version)
    for version in ("1.10", "2"):
        central.add("ranged", version)
    central.add("bom", "1", as_pom + managing("victim:1.0.0"))
    properties = "<properties><old>1</old></properties>"
    central.add("parent", "1", as_pom + properties + managing(importing("bom:1"), "old:${old}"))
    central.add("child", "1", element("parent", "parent:1") + needing("victim", "old", "absent:1"))
    jar(central.add("native", "1").with_name("native-1-linux.jar"), {"lib.so": ""})
    snapshot = f"<snapshot><timestamp>{stamp}</timestamp><buildNumber>3</buildNumber></snapshot>"
    with_checksum(
        central.add("nightly", f"1-{stamp}-3").with_name("maven-metadata.xml"),
        f"<metadata><versioning>{snapshot}</versioning></metadata>",
    )
    marked = central.add("marked", "1", "<!-- do_not_remove: published-with-gradle-metadata -->")
    file = jar(marked.with_name("marked-1-variant.jar"), {"Variant.class": ""}).name
    variant = {"name": "all", "attributes": {"org.gradle.usage": "java-runtime"}}
    variants = [variant | {"files": [{"name": file, "url": file}]}]
    with_checksum(
        marked.with_suffix(".module"), json.dumps({"formatVersion": "1.1", "variants": variants})
    )
    for path in central.folder.glob("org/example/*/*/*-[lv]*.jar"):
        with_checksum(path)
    return ["old:2", "ranged:[1,2)", "nightly:1-SNAPSHOT", "marked:1"]
