"""From the command's options to layouts. It needs no client, so it can run while that loads."""

from collections.abc import Mapping
from importlib import import_module
from pathlib import Path
from typing import Any

import msgspec

from keelmirror.ecosystems.targets import Target
from keelmirror.errors import UsageError
from keelmirror.install.trees import npm, pypi
from keelmirror.install.trees.formats import LOCKFILES
from keelmirror.install.trees.layout import InstallerCommand, InstallRequest, Layout, Unsupported


def request_of(
    options: Mapping[str, Any], cwd: str, env: Mapping[str, str], home: Path
) -> InstallRequest:
    fields = {name: options[name] for name in InstallRequest._fields if name in options}
    folder = Path(cwd, options.get("folder", "")).resolve()
    if not folder.is_dir():
        raise UsageError(f"{options['folder']} is not a folder")
    fields["requirements"] = tuple(Path(cwd, it) for it in options.get("requirements", ()))
    fields["omit"] = frozenset([*options.get("omit", ()), *["dev"] * options.get("no_dev", 0)])
    fields["only"] = tuple(dict.fromkeys(options.get("only", ())))
    laid = (msgspec.msgpack.decode(it, type=list[Target]) for it in options.get("laid", ()))
    fields["laid"] = [it for each in laid for it in each]
    fields["has_begun"] = options.get("earlier", {}).get("has_begun", False)
    fields["lockfiles"] = {k: (*it.lockfiles, *it.other_lockfiles) for k, it in LOCKFILES.items()}
    fields |= {"folder": folder, "env": env, "home": home}
    return InstallRequest(**fields)


def plan(request: InstallRequest) -> tuple[list[Layout], list[InstallerCommand]]:
    """For each ecosystem that the project has a lockfile of, a layout or else commands."""
    layouts: list[Layout] = []
    instead: list[InstallerCommand] = []
    for name in request.only or LOCKFILES:
        try:
            if layout := LOCKFILES[name].plan_install(request):
                layouts.append(layout)
            elif isinstance(command := _delegated(request, name), InstallerCommand):
                lockfiles = LOCKFILES[name]
                lockfiles.check_installer(request, lockfiles.passed_over(request.folder) or "")
                instead.append(command)
        except Unsupported as unsupported:
            instead += unsupported.commands
        except BaseException:
            for layout in layouts:
                layout.close()
            raise
    return layouts, instead


def _delegated(request: InstallRequest, ecosystem: str) -> InstallerCommand | str | None:
    if request.requirements or not (name := LOCKFILES[ecosystem].passed_over(request.folder)):
        return None
    from keelmirror.install.delegation import command_for

    return command_for(LOCKFILES[ecosystem], request, name)


def passed_over(request: InstallRequest) -> list[str]:
    """A line for each lockfile that is for its own installer, and cannot be handed to it."""
    found = (_delegated(request, name) for name in request.only or LOCKFILES)
    return [it for it in found if isinstance(it, str)]


def load_layouts() -> None:
    """They otherwise load on first use."""
    import pkgutil

    import_module("keelmirror.install.beside")
    for package in (npm, pypi):
        for module in pkgutil.iter_modules(package.__path__, f"{package.__name__}."):
            import_module(module.name)
