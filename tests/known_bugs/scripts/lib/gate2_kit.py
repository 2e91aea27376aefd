"""What the checks of the gate share: a cluster with an upstream, and machines with all the real installers."""

from __future__ import annotations

import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

import run_kit
from install_kit import add, any_wheel, npm_package
from product import Client, Cluster, Lab, Package, Result, StaticRegistry, require

RAN = "STOPPED-CODE-RAN"


class Bench:
    def __init__(self, lab: Lab, cluster: Cluster, registry: StaticRegistry) -> None:
        self.lab, self.cluster, self.registry = lab, cluster, registry

    def machine(self, **installers: str) -> Client:
        """`$TOOLS` is the folder of its installers, for starting one by its path."""
        venv = self.lab.checkout / ".venv"
        usual = {
            "uv": "uv",
            "uvx": "uvx",
            "pnpm": "pnpm",
            "bun": "bun",
            "yarn": "yarn4",
            "pip": venv / "bin/pip",
        }
        usual["python3"] = Path(os.path.realpath(venv / "bin/python"))
        tools = run_kit.programs(self.lab, **usual | installers)
        client = run_kit.machine(self.cluster, self.registry, tools)
        client.env = {
            name: it for name, it in client.env.items() if not name.lower().endswith("_proxy")
        }
        client.env |= {"TOOLS": str(tools), "pnpm_config_registry": self.registry.npm}
        client.env |= {"pnpm_config_update_notifier": "false", "PYTHONDONTWRITEBYTECODE": "1"}
        client.may_have_agent = True
        return client

    def revoke(self, *what: Package | str) -> None:
        """Returns once the promise applies."""
        self.cluster.revoke(*what)
        time.sleep(self.cluster.max_age)


@contextlib.contextmanager
def bench(lab: Lab, *packages: Package) -> Iterator[Bench]:
    registry = StaticRegistry(lab)
    for package in packages:
        add(registry, package)
    upstreams = ["--upstream", f"npm={registry.npm}", "--upstream", f"pypi={registry.pypi}"]
    with Cluster(lab, mirrors=1, arguments=upstreams) as cluster:
        yield Bench(lab, cluster, registry)


def script(client: Client, text: str, cwd: Path, **how) -> Result:
    """A shell script under `keel run`."""
    return client.run("sh", "-ec", text, cwd=cwd, **how)


def show(label: str, result: Result, lines: int = 4) -> Result:
    said = [it[:220] for it in result.text.splitlines() if it.strip()]
    print(
        f"{label}: exit {result.code}{', and the stopped code ran' * ran(result)}",
        *said[-lines:],
        sep="\n    ",
    )
    return result


def ran(result: Result) -> bool:
    return any(it.strip() == RAN for it in result.text.splitlines())


def loud_wheel(
    lab: Lab, name: str = "victim", version: str = "1.0", files: dict = {}, **more
) -> Package:
    """Importing it prints `RAN`."""
    module = {f"{name}/__init__.py": f"VERSION = {version!r}\nprint({RAN!r})\n"}
    return any_wheel(lab.folder(), name, version, module | files, **more)


def loud_tarball(lab: Lab, name: str = "victim", version: str = "1.0.0", **fields) -> Package:
    """Requiring it prints `RAN`."""
    module = {"index.js": f"exports.VERSION = '{version}'; console.log('{RAN}');\n"}
    return npm_package(lab.folder(), name, version, module, **fields)


def own_mounts(lab: Lab) -> list[str]:
    """The words that start a command in a mount namespace of its own."""
    words = ["unshare", "-rm" if os.geteuid() else "-m"]
    lab.sh(*words, "mount", "-t", "tmpfs", "none", lab.folder()).ok(
        "cannot judge: no mount namespaces here"
    )
    return words


def control(label: str, result: Result) -> None:
    """With the trigger left out, the command must be refused."""
    show(f"control, {label}", result)
    require(
        result.code == 3 and not ran(result),
        f"cannot judge: the control ({label}) exited {result.code}",
    )


def verdict(faults: list[str], otherwise: str) -> str:
    require(not faults, "; ".join(faults))
    return otherwise
