"""What the later checks of intake share: a machine with pip and uv, and malware records of any shape."""

from __future__ import annotations

from install_kit import Site, any_wheel
from intake_kit import Upstream
from product import Cluster, Lab, Package, Result
from reportkit import Plain


def marked_wheel(lab: Lab, name: str, version: str, whose: str) -> Package:
    """Its module says whose it is."""
    return any_wheel(
        lab.folder(), name, version, {f"{name.replace('-', '_')}/whose.txt": f"{whose} {version}"}
    )


def public_index(lab: Lab, *packages: Package) -> Upstream:
    """With the project by which intake tells that a public index works."""
    return Upstream(lab, any_wheel(lab.folder(), "six", "1.16.0"), *packages)


def record(
    number: int, name: str, *versions: str, since: str = "", ecosystem: str = "PyPI", day: int = 1
) -> dict:
    """A malware record for some versions, or for a range that has no end."""
    affected = {"package": {"ecosystem": ecosystem, "name": name}}
    if versions:
        affected["versions"] = list(versions)
    if since:
        affected["ranges"] = [{"type": "ECOSYSTEM", "events": [{"introduced": since}]}]
    return {"id": f"MAL-2026-{number}", "modified": f"2026-01-{day:02}T00:00:00Z",
            "summary": f"Malicious code in {name}", "affected": [affected]}  # fmt: skip


class Desk:
    """A machine whose settings name `index` as its default one."""

    def __init__(self, lab: Lab, cluster: Cluster, index: Plain) -> None:
        self.lab, self.machine = lab, Site(lab, cluster, index).machine("uv")
        self.client = self.machine.client
        self.last: Result | None = None

    def install(self, name: str, *words: str, tool: str = "pip", keel: bool = True) -> str:
        """Installs into a new environment. Returns whose `name` is there then, or else the exit code."""
        venv = self.lab.folder("venv")
        self.machine.plain("python3", "-m", "venv", "--without-pip", venv).ok("cannot judge: venv")
        command = {
            "pip": ["pip", "--python", venv / "bin/python", "install", "--retries=0"],
            "uv": ["uv", "pip", "install", "--python", venv / "bin/python"],
        }[tool]
        self.last = (self.client.run if keel else self.client.plain)(*command, *(words or [name]))
        for file in venv.glob(f"lib/*/site-packages/{name.replace('-', '_')}/whose.txt"):
            return file.read_text()
        return f"exit {self.last.code}"
