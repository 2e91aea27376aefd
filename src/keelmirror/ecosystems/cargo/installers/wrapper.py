"""Vetting a Cargo that has its own CARGO_HOME, and so does not meet the checkpoint.

Every build first asks rustc for its version, through the wrapper that a variable names.
"""

import shlex
import sys
from collections.abc import Mapping
from pathlib import Path

from keelmirror.ecosystems.installer import KEPT, LAUNCHER, AgentAccess, Changes, own_value, script

WRAPPER = "CARGO_BUILD_RUSTC_WRAPPER"
_REMEMBERS = "CARGO_CACHE_RUSTC_INFO"  # or a warm target folder answers in rustc's place
_NAME = "keel-rustc-wrapper"
# The agent leaves a link to the user's own wrapper, which this one has replaced.
_BODY = """own="$0.$PPID"
case "$*" in *" -vV") xargs -0 {ask} "$own" </proc/$PPID/cmdline >/dev/null || exit 1; esac
if [ -L "$own" ]; then exec "$(readlink "$own")" "$@"; fi
exec "$@\""""


def with_wrapper(env: Mapping[str, str], access: AgentAccess) -> Changes:
    ask = shlex.join([sys.executable, "-IS", str(LAUNCHER), "--cargo"])
    path = script(access.folder / "cargo" / _NAME, env, _BODY.format(ask=ask))
    kept = {name + KEPT: it for name, it in without_wrapper(env).items()}
    return {WRAPPER: str(path), _REMEMBERS: "0"} | kept


def without_wrapper(env: Mapping[str, str]) -> Changes:
    is_ours = env.get(WRAPPER, "").endswith(f"/{_NAME}")
    return {it: own_value(env, it) if is_ours else env.get(it) for it in (WRAPPER, _REMEMBERS)}


def lead_to(link: Path, own: str | Path | None) -> None:
    """Also removes the links of the processes that have ended."""
    for old in link.parent.glob(f"{_NAME}.[0-9]*"):
        if old == link or not Path("/proc", old.suffix[1:]).exists():
            old.unlink(missing_ok=True)
    if own:
        link.symlink_to(own)
