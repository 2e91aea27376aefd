"""Made-up packages of all five ecosystems. Each names itself in its padding, so a disk can be
searched for it.
"""

import base64
import gzip
import hashlib
import io
import json
import os
import re
import tarfile
import zipfile

from lib.product import Package

TAG = re.compile(rb"PADDING-OF:([\w.@]+);")
ECOSYSTEMS = ("pypi", "npm", "cargo", "golang", "maven")
GO_HOST, GROUP = "example.test", "org.example"


class Release(Package):
    """A crate, a Go module or a Maven artifact. `name` is without the module's host or the artifact's group."""

    @property
    def purl(self):
        return {
            "cargo": f"pkg:cargo/{self.name}@{self.version}",
            "golang": f"pkg:golang/{GO_HOST}/{self.name}@v{self.version}",
            "maven": f"pkg:maven/{GROUP}/{self.name}@{self.version}",
        }[self.ecosystem]


def key(package):
    """Its name in the record."""
    plain = package.version == "1.0.0" or package.ecosystem == "golang"
    return package.name if plain else f"{package.name}@{package.version}"


def _zip(path, files):
    with zipfile.ZipFile(path, "w") as archive:
        for name, data in files.items():
            archive.writestr(zipfile.ZipInfo(name, (2020, 1, 1, 0, 0, 0)), data)
    return path


def _tar(path, top, files):
    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w", format=tarfile.USTAR_FORMAT) as archive:
        for name, data in files.items():
            header = tarfile.TarInfo(f"{top}/{name}")
            header.size, header.mtime = len(data), 499162500
            archive.addfile(header, io.BytesIO(data))
    path.write_bytes(gzip.compress(packed.getvalue(), 0, mtime=0))  # stored, so that the tag shows
    return path


def build(folder, ecosystem, name, version="1.0.0", size=1500):
    called = name if version == "1.0.0" or ecosystem == "golang" else f"{name}@{version}"
    padding = f"PADDING-OF:{called};".encode() + os.urandom(size)
    mark = hashlib.sha256(padding).hexdigest()
    if ecosystem == "pypi":
        info = f"{name}-{version}.dist-info"
        files = {
            f"{name}/__init__.py": f"VERSION = {version!r}\n".encode(),
            f"{name}/padding.bin": padding,
            f"{info}/METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n".encode(),
            f"{info}/WHEEL": b"Wheel-Version: 1.0\nGenerator: promises\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
        }
        rows = [
            f"{path},sha256={base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode().rstrip('=')},{len(data)}"
            for path, data in files.items()
        ]
        files[f"{info}/RECORD"] = "\n".join([*rows, f"{info}/RECORD,,\n"]).encode()
        return Package(ecosystem, name, version, _zip(folder / f"{name}-{version}-py3-none-any.whl", files))
    if ecosystem == "npm":
        files = {
            "package.json": json.dumps({"name": name, "version": version, "main": "index.js"}).encode(),
            "index.js": f"exports.VERSION = {version!r};\n".encode(),
            "padding.bin": padding,
        }
        return Package(ecosystem, name, version, _tar(folder / f"{name}-{version}.tgz", "package", files))
    if ecosystem == "cargo":
        files = {
            "Cargo.toml": f'[package]\nname = "{name}"\nversion = "{version}"\nedition = "2021"\n'.encode(),
            "src/lib.rs": f'pub const MARK: &str = "{mark}";\n'.encode(),
            "padding.bin": padding,
        }
        return Release(ecosystem, name, version, _tar(folder / f"{name}-{version}.crate", f"{name}-{version}", files))
    (folder := folder / f"{name}-{version}").mkdir()
    if ecosystem == "golang":
        top = f"{GO_HOST}/{name}@v{version}"
        files = {
            f"{top}/go.mod": _go_mod(name),
            f"{top}/padding.bin": padding,
            f"{top}/lib.go": f'package {name}\n\nconst Mark = "{mark}"\n',
        }
        return Release(ecosystem, name, version, _zip(folder / f"v{version}.zip", files))
    (folder / f"{name}-{version}.pom").write_text(pom(name, version))
    return Release(ecosystem, name, version, _zip(folder / f"{name}-{version}.jar", {"padding.bin": padding}))


def _go_mod(name):
    return f"module {GO_HOST}/{name}\n\ngo 1.21\n".encode()


def coordinates(name, version):
    return f"<groupId>{GROUP}</groupId><artifactId>{name}</artifactId><version>{version}</version>"


def pom(name, version, more=""):
    return f"<project><modelVersion>4.0.0</modelVersion>{coordinates(name, version)}{more}</project>"


def to_publish(package):
    return package.path.with_suffix(".pom") if package.ecosystem == "maven" else package.path


def delivered(package):
    """All that `keel fetch` of its version gives, by file name."""
    files = {package.path.name: package.data}
    if package.ecosystem == "golang":
        files[f"v{package.version}.mod"] = _go_mod(package.name)
    if package.ecosystem == "maven":
        files[to_publish(package).name] = pom(package.name, package.version).encode()
    return files


def members(package):
    """Its files, by their paths below the archive's top folder if it has one."""
    if package.ecosystem in ("npm", "cargo"):
        with tarfile.open(package.path) as archive:
            return {m.name.partition("/")[2]: archive.extractfile(m).read() for m in archive}
    with zipfile.ZipFile(package.path) as archive:
        return {name: archive.read(name) for name in archive.namelist()}


def padding(package):
    return next(data for name, data in members(package).items() if name.endswith("padding.bin"))


def mark(package):
    """What a program that is built with it prints."""
    return hashlib.sha256(padding(package)).hexdigest()


def at_agent(package):
    """The path of its listing, the text by which that names it, and the path of its file."""
    name, version, file = package.name, package.version, package.path.name
    go, maven = f"golang/{GO_HOST}/{name}/@v", f"maven/{GROUP.replace('.', '/')}/{name}"
    return {
        "pypi": (f"pypi/simple/{name}/", file, f"pypi/files/{name}/{version}/{file}"),
        "npm": (f"npm/{name}", file, f"npm/{name}/-/{file}"),
        "cargo": (f"cargo/{name[:2]}/{name[2:4]}/{name}", package.sha256, f"cargo/api/v1/crates/{name}/{version}/download"),
        "golang": (f"{go}/list", f"v{version}", f"{go}/{file}"),
        "maven": (f"{maven}/maven-metadata.xml", f"<version>{version}<", f"{maven}/{version}/{file}"),
    }[package.ecosystem]
