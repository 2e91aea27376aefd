"""Adding keel's lines to shells' start-up files, and taking them out again."""

import os
import re
import shlex
import sys
from collections.abc import Mapping
from difflib import unified_diff
from pathlib import Path
from typing import NamedTuple

from keelmirror.config import user_home
from keelmirror.disk import replace_file
from keelmirror.errors import KeelError

PASSED_ON = (
    "KEEL_AGENT_PORT",
    "KEEL_MIRRORS",
    "KEEL_REGION",
    "KEEL_SOURCES",
    "KEEL_SHARED_CACHE",
    "KEEL_PLACEHOLDERS",
    "KEEL_SITE",
    "KEEL_SITE_ADDRESS",
)
CALL = "-Im keelmirror setup --env"

_BEGIN, _END, _CREATED = "# >>> keel setup >>>", "# <<< keel setup <<<", " (which made this file)"
_WORD = r"""(?:[\w@%+=:,./-]+|'[^'\n]*'(?:"'"'[^'\n]*')*)"""  # as shlex quotes it
_EXPORT = rf"export KEEL_CONFIG={_WORD} KEEL_HOME={_WORD}(?: (?:{'|'.join(PASSED_ON)})={_WORD})*"
_EVAL = (
    rf'eval "\$\((?:{_WORD} {CALL}(?: \|\| echo false)?'
    rf'|k=\$\({_WORD} {CALL}(?: --no-gate)?\) \|\| \[ "\$k" \] \|\| k={_WORD}; printf %s "\$k")\)"'
)
_EOL = r"(?:\r?\n|\Z)"
# Users delete some of these lines, and put their own between them. An `export` is ours only
# beside another line of ours.
_OURS = re.compile(
    rf"(?:(?:\r?\n|^){_BEGIN}(?:{re.escape(_CREATED)})?{_EOL}(?:{_EXPORT}{_EOL})?"
    rf"|^(?:{_EXPORT}{_EOL})?{_EVAL}{_EOL}|^{_END}{_EOL})"
    rf"(?:{_EVAL}{_EOL})?(?:{_END}{_EOL})?",
    re.MULTILINE,
)
# Debian's .bashrc and others end here in a shell that is not interactive, such as ssh's.
_RETURNS = re.compile(
    r"^((case|if)\b.*(\$\{?-|\$\{?PS1)(.*\n(?!fi\b|esac\b)){0,8}?[^#\n]*\breturn\b"
    r"|[^#\s].*(\$-|\$\{?PS1).*(&&|\|\|)\s*return\b)",
    re.M,
)
_HERE_DOCUMENT = re.compile(r"""^[^#\n]*(?<!<)<<-?[ \\'"]*([\w.-]++).*\n((?:.*\n)*?)\t*\1$""", re.M)
_EARLY = "  # keel setup, for a shell that returns below\n"


class Edit(NamedTuple):
    path: Path
    old: str | None  # None where there is no file
    new: str | None

    def diff(self) -> list[str]:
        old, new = ((text or "").splitlines() for text in (self.old, self.new))
        return list(unified_diff(old, new, str(self.path), str(self.path), n=0, lineterm=""))

    def apply(self) -> None:
        """In place, which keeps the file's owner, mode and links."""
        if _read(self.path) != self.old:
            raise KeelError(f"{self.path} has changed meanwhile; run the command again")
        path = self.path.resolve()  # start-up files are often links into a repository
        old, new = os.fsencode(self.old or ""), os.fsencode(self.new or "")
        if self.new is None:
            path.unlink()
        elif new.startswith(old):
            _write(path, old, new)
        else:  # a crash halfway would lose lines
            copy = path.with_name(f"{path.name}.before-keel-{os.urandom(3).hex()}")
            replace_file(copy, old)
            try:
                _write(path, old, new)
            finally:
                if path.read_bytes() in (old, new):
                    copy.unlink()


def _write(path: Path, old: bytes, new: bytes) -> None:
    """It only appends, where that will do. If it fails, as on a full disk, `old` is put back."""
    start = len(old) if new.startswith(old) else 0
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)

    def end_as(content: bytes) -> None:
        at = start
        while at < len(content):
            at += os.pwrite(descriptor, content[at:], at)
        os.ftruncate(descriptor, len(content))
        os.fsync(descriptor)

    try:
        end_as(new)
    except OSError:
        end_as(old)
        raise
    finally:
        os.close(descriptor)


def _read(path: Path) -> str | None:
    return os.fsdecode(path.read_bytes()) if path.exists() else None


def usual_files() -> list[Path]:
    """Those that sh and bash read. A new .bash_profile would hide .profile from bash."""
    home = user_home(os.environ)
    logins = filter(Path.exists, (home / ".bash_profile", home / ".bash_login"))
    zsh = Path(os.environ.get("ZDOTDIR") or home, ".zshrc")
    uses_zsh = zsh.exists() or os.environ.get("SHELL", "").endswith("zsh")
    return [home / ".profile", *logins, home / ".bashrc", *([zsh] if uses_zsh else [])]


def command(variables: Mapping[str, str], fallback: str, gated: bool) -> str:
    """The shell runs `fallback` if keel fails without having printed anything."""
    exports = " ".join(f"{name}={shlex.quote(value)}" for name, value in variables.items())
    if "\n" in exports:
        raise KeelError("one of keel's variables has a line break, so it cannot be written down")
    call = f"k=$({shlex.quote(sys.executable)} {CALL}{'' if gated else ' --no-gate'})"
    printed = f'{call} || [ "$k" ] || k={shlex.quote(fallback)}; printf %s "$k"'
    return f'export {exports}\neval "$({printed})"'


def edit(path: Path, command: str | None) -> Edit:
    """The change after which a file ends with this command, or has none of ours."""
    rest = (old := _read(path)) or ""
    rest = re.sub(rf"(?m)^.*{_EARLY}", "", rest)
    created = old is None or _BEGIN + _CREATED in rest
    for found in reversed(list(_OURS.finditer(rest))):
        before, after = rest[: found.start()], rest[found.end() :]
        rest = before + ("\n" if before and after and not before.endswith("\n") else "") + after
    if command is None:
        return Edit(path, old, None if created and not rest else rest)
    line = f"case $- in *i*) ;; *) {command.replace(chr(10), '; ')} ;; esac{_EARLY}"
    data = [range(*it.span(2)) for it in _HERE_DOCUMENT.finditer(rest)]
    for found in reversed(list(_RETURNS.finditer(rest))):  # the first may be a function's
        if not any(found.start() in it for it in data):
            rest = rest[: found.start()] + line + rest[found.start() :]
    # At the end, so that the shims come before whatever the file puts on PATH.
    return Edit(path, old, f"{rest}\n{_BEGIN}{_CREATED if created else ''}\n{command}\n{_END}\n")
