"""Finding the local wheel that an installed package came from, so that its digest counts."""

import re
from collections.abc import Callable, Iterable
from pathlib import Path

from keelmirror.agent.gate.verdicts import Source
from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.gate.marks import MODULES
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.installers.installer import Destination, Installer, Invocation
from keelmirror.toolchains.pypi.scan import wheel_digests
from keelmirror.toolchains.pypi.scan.replaced import recorded
from keelmirror.toolchains.pypi.scan.requirements import local_path
from keelmirror.toolchains.scan.installed_files import InstalledPackage
from keelmirror.toolchains.scan.settings_files import is_stream, texts

_DEEPEST = 8  # folders, from a vendored package up to its owner's
_OPTIONS = "-f", "--find-links"
_SETTING = re.compile(r"^[ \t]*+(?:-f|(?:--)?find[-_]links)[\s=:]++(\[[^]]*+|.*)", re.M)


def memory_of(service: Source) -> Path:
    return service.home / "run/wheels"


def remember_linked(
    service: Source, installer: Installer, call: Invocation, places: Iterable[Destination]
) -> None:
    """Those in the folders of links that a call names, by its words, variables or files."""
    words = Words(call.arguments, (*_OPTIONS, "--directory"))
    cwd = call.cwd / words.value("--directory")
    named = [(cwd, it) for it in words.values(*_OPTIONS)]
    lists = [(cwd, call.env.get(it, "")) for it in ("PIP_FIND_LINKS", "UV_FIND_LINKS")]
    own = (it for it in installer.lists(call) if not is_stream(cwd / it))
    for path, text in texts((*installer.source_files, "pyproject.toml", *own), call.env, cwd):
        lists += ((path.parent, it) for it in _SETTING.findall(text))
    named += ((at, it) for at, text in lists for it in re.findall(r"""[^\s,"'\[]+""", text))
    links = filter(None, (local_path(it, at) for at, it in named))
    wheel_digests.remember_linked(memory_of(service), links, (it.folder for it in places))


def mark(service: Source, info: Path, since: int) -> None:
    wheel_digests.mark(memory_of(service), info, _earliest(service, since))


def with_digests(service: Source, holding: Holding, since: int) -> Holding:
    """For a .dist-info, or a folder of them."""
    memory, earliest = memory_of(service), _earliest(service, since)
    if not (any(it.tags for it in holding.pins) and memory.exists()):
        return holding
    is_one = holding.path.suffix == ".dist-info"
    infos = [holding.path] if is_one else holding.path.glob("*.dist-info")
    more = (pin for it in infos for pin in wheel_digests.unmarked(memory, it, earliest))
    return holding._replace(pins=(*holding.pins, *more))


def may_be_unlisted(service: Source, package: InstalledPackage, since: int) -> bool:
    """For one that has just been installed. Without a noted digest, Python's is the catalog's if
    this machine was served that release, and no local wheel is known to have its files.
    """
    pin, caches = package.pin, service.caches
    if package.place.suffix == ".dist-info" and _is_vendored(package):
        return False
    if pin.digests or not (pin.release and pin.release.ecosystem == "pypi"):
        return bool(pin.digests)
    if package.is_installer or not (package.place / "INSTALLER").exists():
        return False
    if not (caches and caches["pypi"].has_served_release(pin.release)):
        return True
    return bool(
        wheel_digests.unmarked(memory_of(service), package.place, _earliest(service, since))
    )


def _is_vendored(package: InstalledPackage) -> bool:
    """It is among the files of another package, as a dozen are in setuptools."""
    site = package.place.parent
    if site.name.endswith("-packages") and not {"site-packages", MODULES} & {*site.parent.parts}:
        return False
    owners = (it for folder in site.parents[:_DEEPEST] for it in folder.glob("*.dist-info"))
    files = (it.parent / name for it in owners for name, _ in recorded(it))
    return MODULES in site.parts or any(it.parent == package.place for it in files)


def _earliest(service: Source, since: int) -> Callable[[Target], int]:
    """An earlier command's wheel counts only if the installer cannot have the catalog's instead."""
    caches = service.caches
    return lambda it: since if not caches or caches["pypi"].has_served_release(it) else 0
