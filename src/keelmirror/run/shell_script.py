"""The script that `keel setup --env` prints, by which a shell goes below the gate."""

import os
import shlex
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from keelmirror.gate.libraries import built_library
from keelmirror.run.launcher import FOLDER

_GATE = Path(__file__).parents[1] / "gate" / "shell_process.py"
_MODULE = "keel_gate"
# Keeps keel from attaching, for machines that report each use of ptrace. Off, since only bash and
# zsh then have a gate, and in a fork. See journal/shells-below-the-gate.md.
NO_PTRACE = "KEEL_NO_PTRACE"
# In the fork, bash's `$$` is the stand-in, which would pass a signal on too late. In a subshell,
# it is still the right process.
_KILL = """[[ $_keel_shell != "$$" ]] || declare -F kill >/dev/null || function kill {
local it words=(); for it; do [[ $it == "$$" ]] && it=$_keel_shell; words+=("$it"); done
builtin kill ${words+"${words[@]}"}; }; _keel_shell=$BASHPID"""
_NO_GATE = (
    "keel: this shell cannot be put below the gate, so installers refuse in it",
    "next: start it with `keel run -- sh`, or use bash or zsh and a keel that was built with a C"
    " compiler. Where there is no gate at all, `keel setup --no-gate` covers less",
)


def changes(own: Mapping[str, str], wanted: Mapping[str, str]) -> str:
    lines = [f"unset {name}" for name in own if name not in wanted and name.isidentifier()]
    lines += [
        f"export {name}={shlex.quote(value)}"
        for name, value in wanted.items()
        if own.get(name) != value and name.isidentifier()
    ]
    return "".join(f"{line}\n" for line in lines)


def failure(code: int, in_profile: bool) -> str:
    """It ends a script. It never ends a login, or the caller of a file that is sourced."""
    if in_profile:
        return "false\n"
    return f"case $- in *i*) false ;; *) return {code} 2>/dev/null || exit {code} ;; esac\n"


def joining(
    own: Mapping[str, str],
    gated: Mapping[str, str],
    closed: Mapping[str, str],
    settings: Mapping[str, str],
    in_profile: bool,
) -> str:
    """The gate reads `settings` and the variables of `gated`. A shell that cannot have one gets
    those of `closed` instead, with which installers refuse.
    """
    loading = {**gated, **settings, "KEEL_SHELL_GATE": str(_GATE)}
    ways = [] if gated.get(NO_PTRACE) == "1" else ['"$KEEL_PYTHON" -IS "$KEEL_SHELL_GATE"']
    if module := built_library("_shell"):
        folder, enable = _zsh_folder(module, gated["KEEL_HOME"]), "\\builtin enable"
        bash = f"{enable} -f {shlex.quote(module)} {_MODULE} && {_MODULE} && {enable} -d {_MODULE}"
        bash = f"_keel_shell=$BASHPID && {bash} && eval {shlex.quote(_KILL)}"
        zsh = f"MODULE_PATH={shlex.quote(folder)} zmodload {_MODULE}"
        ways += (
            f'{{ [ "${{{it}_VERSION-}}" ] && {way}; }}'
            for it, way in (("BASH", bash), ("ZSH", zsh))
        )
    return (
        f"{changes(own, loading)}if {' || '.join(ways) or 'false'}; then\n"
        f"{changes(loading, gated)}else\n{changes(loading, closed)}"
        f"printf '%s\\n' {shlex.join(_NO_GATE)} >&2\n{failure(3, in_profile)}fi\n"
    )


def _zsh_folder(module: str, home: str) -> str:
    """zsh takes a module only by a plain name. Without this link it says so, and has no gate."""
    link = Path(home, FOLDER, "zsh", f"{_MODULE}.so")
    with suppress(OSError):
        if os.path.realpath(link) != os.path.realpath(module):
            link.parent.mkdir(exist_ok=True)
            (staged := link.with_name(str(os.getpid()))).symlink_to(module)
            staged.replace(link)
    return str(link.parent)
