"""Yarn's caches outside keel's. They stand in for a registry, so they give only what is listed."""

import asyncio
import re
import zipfile
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from keelmirror.agent.base.callers import Process
from keelmirror.client.client import Client
from keelmirror.ecosystems.pins import READ_ERRORS, Pin
from keelmirror.errors import Cause, Refusal, Refused
from keelmirror.toolchains.npm.scan import holdings
from keelmirror.toolchains.npm.scan.installed import stated_release
from keelmirror.toolchains.npm.scan.project import NpmProject
from keelmirror.toolchains.scan.settings_files import configured

_FROM_REGISTRY = re.compile(r".+-npm-\d+\.\d+\.\d.*-[0-9a-f]{10}-\w+\.zip")
_FROM_URL = re.compile(r"(.+)-https?-[0-9a-f]{10}-\w+\.zip")
_VERSIONED = re.compile(r"-\d+\.\d+\.\d.*\.tgz$")
_SETTINGS = ".yarnrc", ".npmrc", "~/.yarnrc", "~/.npmrc", "/usr/local/share/.yarnrc"


def may_be_yarns(path: Path) -> bool:
    is_zip = _FROM_URL.fullmatch(path.name) or _FROM_REGISTRY.fullmatch(path.name)
    return bool(is_zip or _VERSIONED.search(path.name))


def would_be_deleted(path: Path, pins: Sequence[Pin], pid: int) -> bool:
    """Yarn 1 deletes a file of its offline mirror if it can neither read nor download it."""
    return path.suffix == ".tgz" and may_be_yarns(path) and bool(_as_download(path, pins, pid))


async def unlisted(client: Client, path: Path, pins: Sequence[Pin], pid: int) -> Refusal | None:
    """For an archive that this process opens. A zip does not show the digest of its tarball."""
    if not may_be_yarns(path):
        return None
    pin = await asyncio.to_thread(_as_download, path, pins, pid)
    if not (pin and pin.release):
        return None
    try:
        (files,) = await client.allowed([pin.release], installed=True)  # intake may have it
    except Refused as error:
        if error.cause is not Cause.UNLISTED:
            return error.refusals[0]
        files = []
    if any(not pin.digests or it.digest in pin.digests for it in files):
        return None
    reason = f"the catalog allows no such file; it is in {path.parent}"
    step = f"publish it, or delete {path} so that Yarn asks the agent"
    return Refusal(str(pin.release), Cause.UNLISTED, "unlisted", reason, step)


def _as_download(path: Path, pins: Sequence[Pin], pid: int) -> Pin | None:
    with suppress(*READ_ERRORS, zipfile.BadZipFile):
        call, installer = (process := Process(pid)).call, process.installer
        if not (installer and "yarn" in installer.commands):
            return None
        if not (installer.installs(call) or installer.verb(call) in ("remove", "dlx")):
            return None  # Plug'n'Play runs from there
        if named := _FROM_URL.fullmatch(path.name):  # only the lockfile tells it from a git commit
            locked = holdings.locked(NpmProject(call.cwd).root / "yarn.lock", "yarn.lock")[1].pins
            with zipfile.ZipFile(path) as packed:
                top = min((it for it in packed.namelist() if it.endswith("/package.json")), key=len)
                stated = stated_release(packed.read(top))
            ours = [
                it.release
                for it in locked
                if it.release and it.release.project.replace("/", "-") == named[1]
            ]
            return Pin(stated if stated in ours else ours[0]) if ours else None
        mirrors = [
            Path(it) for key, it in call.env.items() if re.search("(?i)offline.mirror$", key)
        ]
        mirrors += configured(_SETTINGS, "yarn-offline-mirror", call.env, call.cwd)
        is_mirrored = any((call.cwd / it).resolve() == path.parent for it in mirrors)
        # It keeps git commits and local files there too, under other names.
        if (is_mirrored and _VERSIONED.search(path.name)) or _FROM_REGISTRY.fullmatch(path.name):
            return next((it for it in pins if it.release and it.release.ecosystem == "npm"), None)
    return None
