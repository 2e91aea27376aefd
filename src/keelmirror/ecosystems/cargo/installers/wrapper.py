"""Vetting a Cargo that has its own CARGO_HOME, and so does not meet the checkpoint.

Every build first asks rustc for its version, through the wrapper that a variable names.
"""

import shlex
import sys
from collections.abc import Mapping
from pathlib import Path

from keelmirror.ecosystems.installer import KEPT, LAUNCHER, AgentAccess, Changes, own_value, script

_WRAPPER = "CARGO_BUILD_RUSTC_WRAPPER"
_FIRST = "RUSTC_WRAPPER"  # which counts before that one, even if it is empty
_REMEMBERS = "CARGO_CACHE_RUSTC_INFO"  # or a warm target folder answers in rustc's place
_NAME = "keel-rustc-wrapper"
# The agent leaves a link to the user's own wrapper, which this one has replaced. An option is from
# a script that means that one, as in `$RUSTC_WRAPPER --show-stats`.
_BODY = """own="$0.$PPID"
case "$1" in -*) exec "$RUSTC_WRAPPER_WITHOUT_KEEL" "$@"; esac
case "$*" in *" -vV") xargs -0 {ask} "$own" </proc/$PPID/cmdline >/dev/null || exit 1; esac
if [ -L "$own" ]; then exec "$(readlink "$own")" "$@"; fi
exec "$@\""""


def with_wrapper(env: Mapping[str, str], access: AgentAccess) -> Changes:
    ask = shlex.join([sys.executable, "-IS", str(LAUNCHER), "--cargo"])
    path = script(access.folder / "cargo" / _NAME, env, _BODY.format(ask=ask))
    kept = {name + KEPT: it for name, it in without_wrapper(env).items()}
    first = {_FIRST: str(path)} if _FIRST in env else {}
    return {_WRAPPER: str(path), _REMEMBERS: "0"} | first | kept


def without_wrapper(env: Mapping[str, str]) -> Changes:
    marks = {_FIRST: _FIRST, _WRAPPER: _WRAPPER, _REMEMBERS: _WRAPPER}
    ours = {name for name, it in marks.items() if env.get(it, "").endswith(f"/{_NAME}")}
    return {it: own_value(env, it) if it in ours else env.get(it) for it in marks}


def stated(env: Mapping[str, str], cwd: Path) -> str | Path | None:
    """The wrapper that the user's variables name. Cargo starts it in each crate's own folder."""
    own = without_wrapper(env)
    named = own[_WRAPPER] if own[_FIRST] is None else own[_FIRST]
    return cwd / named if named and "/" in named else named


def lead_to(link: Path, own: str | Path | None) -> None:
    """Also removes the links of the processes that have ended."""
    for old in link.parent.glob(f"{_NAME}.[0-9]*"):
        if old == link or not Path("/proc", old.suffix[1:]).exists():
            old.unlink(missing_ok=True)
    if own:
        link.symlink_to(own)
