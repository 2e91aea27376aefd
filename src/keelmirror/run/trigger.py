"""How installers hand themselves to `keel run` where there is no gate to do it for them.

One that is started by its name meets a shim. For any other, the shell preloads `_trigger.c`. A
static program that the shell itself starts loads no library, so it meets `Installer.in_shell`.
Below the gate all of this is taken away again.
"""

import os
import re
import sys
from collections.abc import Mapping
from contextlib import suppress
from functools import cache
from importlib.util import find_spec
from pathlib import Path
from shutil import which

from keelmirror.gate.libraries import built_library
from keelmirror.run.environment import cache_settings, changed
from keelmirror.run.installers import INSTALLERS, INTERPRETERS
from keelmirror.run.launcher import CLOSED, COMMAND, SHIMS, TRIGGER
from keelmirror.run.profiles import PASSED_ON
from keelmirror.toolchains.installers.installer import (
    LAUNCHER,
    NO_OPTION,
    NOWHERE,
    Changes,
    Installer,
    kept_name,
    own_value,
    without_spaces,
)

_PRELOAD = "LD_PRELOAD"
_OURS = re.compile(r":?[^:\s]*/_(trigger|restart)\.[^:\s/]*so")
# Without the library, these lists of options get one more, which ends an installer.
_NODES_GUARD = str(LAUNCHER.with_name("not_handed_over.cjs"))
_NODE, _JAVA = "NODE_OPTIONS", ("MAVEN_DEBUG_OPTS", "GRADLE_OPTS")
_OUR_OPTION = re.compile(rf" ?(--require=\S*/not_handed_over\.cjs|{NO_OPTION})")
_LAUNCHER_ID = "KEEL_LAUNCHER"
_IDENTITY = ("KEEL_IDENTITY_FILE", "KEEL_IDENTITY_TOKEN", "KEEL_MACHINE")
# Across a cleared environment.
_CARRIED = ("KEEL_HOME", "KEEL_CONFIG", "KEEL_NO_GATE", CLOSED, COMMAND, *_IDENTITY, *PASSED_ON)
_IN_SHELL = {name: value for it in INSTALLERS for name, value in it.in_shell.items()}
_WITHOUT_LIBRARY = {name: value for it in INSTALLERS for name, value in it.without_library.items()}


def armed(env: Mapping[str, str], folder: Path) -> dict[str, str]:
    """A baseline with the trigger. `folder` is the one that has the shims."""
    if COMMAND in env:  # the shell is below `keel run` already
        return dict(env)
    return _armed(env, folder, _IN_SHELL)


def for_gate() -> dict[str, str]:
    """What the gate must know in order to hand installers over by itself."""
    lists = (",".join(sorted(it)) for it in (_names(), INTERPRETERS, _CARRIED))
    return {"KEEL_HANDING_OVER": "|".join([str(LAUNCHER), *lists])}


def for_musl(env: Mapping[str, str], folder: Path) -> dict[str, str]:
    """The gate can add its library only through glibc's loader."""
    if os.path.exists("/etc/ld.so.cache") or not any(Path("/lib").glob("ld-musl-*")):
        return {}
    libraries = (without_spaces(it, folder) for it in [built_library("_restart")] if it)
    return {_PRELOAD: ":".join(filter(None, [env.get(_PRELOAD), *libraries]))}


@cache
def _names() -> set[str]:
    return {
        name + suffix
        for it in INSTALLERS
        for name in (*it.commands, *it.also_named)
        for suffix in ("", *(f".{each}" for each in it.suffixes))
    }


def armed_without_gate(
    env: Mapping[str, str], folder: Path, installer: Installer | None, launched: str
) -> dict[str, str]:
    """For a command that may start installers by their paths. If it has an installer's name itself,
    `launched` tells the library not to hand it over again. See `is_launched` there.
    """
    if not _library():
        return dict(env) if installer else _armed(env, folder, _IN_SHELL)
    is_unknown = launched and not installer  # which it is, as under a link's name
    static = (it for it in INSTALLERS if it.is_static and it is not installer and not is_unknown)
    guards = {name: value for it in static for name, value in it.in_shell.items()}
    return _armed(env, folder, guards) | ({_LAUNCHER_ID: launched} if launched else {})


def _armed(env: Mapping[str, str], folder: Path, guards: Changes) -> dict[str, str]:
    guards = guards | ({} if (library := _library()) else _WITHOUT_LIBRARY)
    changes: Changes = {kept_name(it): env.get(it) for it in guards} | guards
    if not library:
        for installer in INSTALLERS:
            changes |= cache_settings(Path(NOWHERE), installer)
        options = {_NODE: f"--require={without_spaces(_NODES_GUARD, folder)}"}
        for name, option in (options | dict.fromkeys(_JAVA, NO_OPTION)).items():
            changes[name] = f"{env.get(name, '')} {option}".lstrip()
        return changed(env, changes)
    both = filter(None, (library, built_library("_restart")))  # the second for Python's hook
    library = ":".join(without_spaces(it, folder) for it in both)
    lists = (f",{','.join(sorted(it))}," for it in (_names(), INTERPRETERS))
    carried = "\0".join(f"{it}={env[it]}" for it in _CARRIED if it in env)
    fields = library, sys.executable, str(LAUNCHER), *lists, os.fsencode(carried).hex()
    changes[TRIGGER] = "|".join(fields)
    changes[_PRELOAD] = ":".join(filter(None, [env.get(_PRELOAD), library]))
    changes["PATH"] = f"{env['PATH']}{os.pathsep}{_stand_ins(folder)}"
    return changed(env, changes)


def against_every_installer() -> dict[str, str]:
    """Variables on which each installer fails, and which need no file of keel's."""
    changes: Changes = _IN_SHELL | _WITHOUT_LIBRARY | dict.fromkeys(_JAVA, NO_OPTION)
    for installer in INSTALLERS:
        changes |= dict.fromkeys(cache_settings(Path(), installer), NOWHERE)
    return changed({}, changes)


def lifted(env: Mapping[str, str]) -> dict[str, str]:
    """With the user's own values again. What a script has set since then stays."""
    ours = [it for it, to in (_IN_SHELL | _WITHOUT_LIBRARY).items() if to in (None, env.get(it))]
    changes: Changes = {it: own_value(env, it) for it in ours}
    changes |= dict.fromkeys([TRIGGER, CLOSED, _LAUNCHER_ID, *map(kept_name, ours)])
    for name in (_NODE, *_JAVA):
        if _OUR_OPTION.search(options := env.get(name, "")):
            changes[name] = _OUR_OPTION.sub("", options) or None
    if _OURS.search(preloaded := env.get(_PRELOAD, "")):
        changes[_PRELOAD] = _OURS.sub("", preloaded).strip(": ") or None
    return changed(env, changes)


@cache
def _library() -> str:
    """Empty where keel was installed without a C compiler."""
    spec = find_spec("keelmirror.run._trigger")
    if not (spec and spec.origin) or re.search("[|']", spec.origin + sys.executable):
        return ""
    return spec.origin


def _stand_ins(folder: Path) -> Path:
    """Any program that loads the library will do, since that never lets it begin."""
    stand_ins = folder / SHIMS / "stand-ins"
    for name in (it.stand_in for it in INSTALLERS if it.stand_in):
        with suppress(OSError):  # without it, the installer fails and names it
            stand_ins.mkdir(parents=True, exist_ok=True)
            (stand_ins / name).symlink_to(which("false", path=os.defpath) or "")
    return stand_ins
