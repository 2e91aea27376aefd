"""Side-by-side comparisons: python -m bench compare NAME."""

from importlib import import_module

import click

# Each comparison is a click command of the same name in a module of this package.
MODULES = {
    "bulk": "bulk",
    "deleting": "bulk",
    "large": "large",
    "install": "installing",
    "writes": "writes",
    "imports": "importing",
    "bursts": "bursts",
    "cpu": "serving",
    "load": "loading",
    "cores": "loading",
    "cold": "starting",
    "misses": "starting",
    "empty": "starting",
    "metadata": "proofsize",
    "fetch": "fetching",
    "beats": "listening",
    "listeners": "crowding",
    "owners": "regions",
    "wheel": "wheel",
    "surge": "surge",
    "fresh": "distance",
    "maven": "jvm_builds",
    "cargo": "cargo_builds",
    "golang": "go_builds",
    "idle": "idling",
    "gateway": "gateway",
    "images": "images",
    "revocations": "storm",
}


class Comparisons(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(MODULES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if (name := cmd_name.lower()) not in MODULES:
            return None
        command: click.Command = getattr(import_module(f"{__name__}.{MODULES[name]}"), name)
        return command


compare = Comparisons("compare", help="Measure keel beside its alternatives, taking turns.")
