"""The environment of a shell whose agent does not start or answer, in which installs fail."""

import shutil
import tempfile
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from keelmirror.run import environment, launcher, trigger
from keelmirror.run.launcher import PROXY
from keelmirror.toolchains.installers.installer import AgentAccess, kept_name

_NO_PROXY = "http://127.0.0.1:1"  # nothing listens there
_NO_CACHES = Path("/dev/null", launcher.FOLDER, "caches", "none")  # nothing can be made there
_CANNOT_START = (
    "keel cannot start, so installs and downloads fail in this shell. Run keel setup from where"
    " keel is now, or delete its lines from your start-up files."
)


def closed(env: Mapping[str, str]) -> dict[str, str]:
    """The baseline with no proxy and empty caches. Its shims and trigger try to reach the agent
    again, and refuse if they cannot. They are kept outside the home, whose disk may be full.
    """
    for place in (env.get("XDG_RUNTIME_DIR"), env.get("TMPDIR") or "/tmp", "/dev/shm"):
        with suppress(OSError):
            if place:
                return _baseline(env, Path(tempfile.mkdtemp(prefix="keel-", dir=place)))
    changes = environment.cache_settings(_NO_CACHES) | dict.fromkeys(("no_proxy", "NO_PROXY"))
    changes |= dict.fromkeys(environment.PROXIES, _NO_PROXY)
    kept = {} if PROXY in env else {kept_name(name): env.get(name) for name in changes}
    return environment.changed(env, changes | kept | {PROXY: _NO_PROXY})


def closing_script() -> str:
    """What a start-up file runs if keel itself cannot start, as after it was moved or deleted."""
    variables = trigger.against_every_installer() | {"no_proxy": "", "NO_PROXY": ""}
    variables |= dict.fromkeys((*environment.PROXIES, PROXY), _NO_PROXY)
    names: dict[str, list[str]] = {}
    for name, value in variables.items():
        names.setdefault(value, []).append(name)
    loops = (
        f'for _keel in {" ".join(it)}; do export "$_keel={to}"; done'
        if it[1:]
        else f'export {it[0]}="{to}"'
        for to, it in names.items()
    )
    return "; ".join([*loops, f'echo "{_CANNOT_START}" >&2', "false"])


def _baseline(env: Mapping[str, str], temporary: Path) -> dict[str, str]:
    folder = temporary / launcher.FOLDER
    try:
        (ca := folder / "trust" / "none.pem").parent.mkdir(parents=True)
        ca.touch()
        (caches := folder / "caches" / "empty").mkdir(parents=True)
        wanted = environment.baseline(
            trigger.lifted(env), AgentAccess(_NO_PROXY, ca, folder), caches
        )
    except OSError:
        shutil.rmtree(temporary, ignore_errors=True)
        raise
    return trigger.armed(wanted | {"KEEL_HOME": launcher.home_of(dict(env))}, folder)
