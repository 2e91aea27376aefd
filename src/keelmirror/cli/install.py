"""`keel install`: its options."""

import os
from typing import Any

import click

from keelmirror.cli import installing
from keelmirror.cli.options import json_option, timeout_option, was_given
from keelmirror.errors import UsageError
from keelmirror.home import ALLOW_UNKNOWN
from keelmirror.install.trees.formats import LOCKFILES


@click.command()
@click.argument("folder", default=".")
@click.option(
    "-r",
    "--requirement",
    "requirements",
    metavar="FILE",
    multiple=True,
    help="Install these pinned requirements, and no other lockfile.",
)
@click.option(
    "--only",
    type=click.Choice([name for name, it in LOCKFILES.items() if it.other_lockfiles]),
    multiple=True,
    help="Install only this ecosystem's lockfile.",
)
@click.option("--ignore-scripts", is_flag=True, help="Run no install scripts.")
@click.option("--no-dev", is_flag=True, help="Leave out development dependencies.")
@click.option(
    "--omit",
    type=click.Choice(["dev", "optional", "peer"]),
    multiple=True,
    help="Leave out this kind of dependencies.",
)
@click.option("--extra", "extras", metavar="NAME", multiple=True, help="Add an extra.")
@click.option("--all-extras", is_flag=True, help="Add every extra.")
@click.option("--group", "groups", metavar="NAME", multiple=True, help="Add a dependency group.")
@click.option("--no-group", "no_groups", metavar="NAME", multiple=True, help="Leave one out.")
@click.option("--all-groups", is_flag=True, help="Add every dependency group.")
@click.option(
    "--compile/--no-compile",
    "--compile-bytecode",
    "bytecode",
    default=None,
    help="Write Python bytecode. By default, as the project's installer does.",
)
@click.option("--python", metavar="PATH", default="", help="The Python for the environment.")
# Spares an agent's 0.3 s of CPU and 49 MB. Off since the agent saves each warm install about 150
# ms. Use it on a machine that installs once. See journal/install-pipeline.md.
@click.option("--no-agent", is_flag=True, help="Use no agent, unless an installer has to run.")
@click.option(
    "--allow-unknown-files",
    is_flag=True,
    help="Pass local archives and installed packages that have no file of the catalog's, unless"
    " they are stopped.",
)
@click.option(
    "--sbom",
    metavar="FILE",
    type=click.Path(dir_okay=False),
    help="Also write what was installed, in CycloneDX's JSON.",
)
@json_option
@timeout_option
def install(**options: Any) -> int:
    """Install a project's lockfile into node_modules or .venv: all of it, or nothing.

    It reads package-lock.json, pnpm-lock.yaml, uv.lock and pylock.toml, and makes the tree that
    their installer would. It runs scripts and builds below the gate. Lockfiles that it does not
    understand go to their installer, under `keel run`. So do those of Yarn, Bun, Poetry, PDM,
    Pipenv, Cargo and Go.
    """
    if (sbom := options["sbom"]) is not None and not _can_write(sbom):
        raise UsageError(
            f"cannot write {sbom!r}: give --sbom a file in a folder that you may write"
        )
    if options.pop("allow_unknown_files"):
        os.environ[ALLOW_UNKNOWN] = "1"  # for the installers that it runs too
    return installing.install(options | ({} if was_given("timeout") else {"timeout": None}))


def _can_write(path: str) -> bool:
    folder = os.path.dirname(path) or "."
    is_new = bool(path) and not os.path.exists(path) and os.path.isdir(folder)
    return os.access(folder if is_new else path, os.W_OK)
