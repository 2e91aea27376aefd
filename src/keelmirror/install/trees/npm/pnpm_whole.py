"""Leaving a whole install to pnpm."""

import os
from contextlib import suppress
from functools import partial
from pathlib import Path

from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.install.trees.layout import InstallRequest, Unsupported
from keelmirror.install.trees.npm.pnpm_project import PnpmSettings
from keelmirror.install.trees.npm.project import PNPM_LOCK, JsProject, NotUnderstood, whole_install
from keelmirror.install.trees.receipts import RECEIPTS_KEPT, lasting_path, stamp_of
from keelmirror.toolchains.npm.installers.pnpm_state import name_store
from keelmirror.toolchains.records import fingerprint, load_record, save_record

# pnpm would keep what is no longer needed for a week, stopped or not. With these it also goes
# through a tree that is up to date, so they are left out where the same install was the last.
_PRUNING = {f"{it}_config_modules_cache_max_age": "0" for it in ("npm", "pnpm")}


def frozen_install(request: InstallRequest) -> tuple[str, ...]:
    options = {"--prod": "dev" in request.omit, "--no-optional": "optional" in request.omit}
    options["--ignore-scripts"] = request.ignore_scripts
    return "pnpm", "install", "--frozen-lockfile", *(it for it in options if options[it])


def left_to_pnpm(project: JsProject, reason: str) -> Unsupported:
    request = project.request
    (command,) = whole_install(request, frozen_install(request), reason, **_PRUNING).commands
    with suppress(NotUnderstood, *READ_ERRORS):  # pnpm says best what is wrong with them
        pnpm = PnpmSettings(project)
        states = sorted(it / ".modules.yaml" for it in pnpm.modules_folders())
        inputs = fingerprint(
            [command.argv, repr(pnpm.settings), stamp_of([f"{project.root}/{PNPM_LOCK}"])]
        )
        record = lasting_path(request, project.root / PNPM_LOCK)
        if load_record(record, bytes) == inputs + stamp_of(map(str, states)):
            command = command._replace(env={})
        store = os.path.dirname(pnpm.store())
        at_end = partial(_end, states, store, pnpm.has_global_store(), record, inputs)
        command = command._replace(at_end=at_end)
    return Unsupported(command)


def _end(states: list[Path], store: str, is_global: bool, record: Path, inputs: bytes) -> None:
    """`keel run` has a store of its own, and a plain pnpm would start afresh."""
    for state in states:
        name_store(state, store, is_global)
    save_record(record, inputs + stamp_of(map(str, states)), RECEIPTS_KEPT)
