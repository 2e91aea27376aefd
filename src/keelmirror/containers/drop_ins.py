"""Keeping other files from overriding keel's registries.conf.

Podman reads the system's drop-ins and then the user's, each in the order of their names. Of two
tables with one prefix the later counts, and a longer prefix counts before both.
"""

import os
import shlex
import tomllib
from collections.abc import Collection, Iterator
from pathlib import Path

from keelmirror.errors import KeelError

NAME = "zz-keel.conf"
SYSTEM, OWN = "/etc/containers", ".config/containers"
_PROFILE = """keel_conf=$HOME/{own}/registries.conf
if [ -e "$keel_conf" ] || [ -d "$keel_conf.d" ]; then
    [ -e "$keel_conf.d/{name}" ] || {{ mkdir -p "$keel_conf.d" && ln -sf {file} "$keel_conf.d/{name}"; }}
fi
unset keel_conf
"""  # noqa: E501


def profile(folder: Path) -> str:
    """Shell that does at a login what `link_own` does."""
    return _PROFILE.format(own=OWN, name=NAME, file=shlex.quote(str(folder / "registries.conf")))


def link_own(folder: Path) -> Path | None:
    """A user's registries.conf hides the system's drop-ins, and a user's drop-ins override them."""
    link = Path(os.path.expanduser("~"), OWN, "registries.conf.d", NAME)
    try:
        has_own = link.parent.exists() or link.parent.with_suffix("").exists()
        if not has_own or (link.exists() and not link.is_symlink()):
            return None
        link.parent.mkdir(exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(folder / "registries.conf")
    except OSError as error:
        raise KeelError(f"cannot write {link}: {error.strerror}") from None
    return link


def overriding(folder: Path, hosts: Collection[str]) -> Iterator[tuple[Path, str]]:
    """The files whose tables Podman would take before keel's, each with that table's prefix."""
    ours = (folder / "registries.conf").resolve()
    for place in (Path(SYSTEM), Path(os.path.expanduser("~"), OWN)):
        drop_ins = sorted(place.glob("registries.conf.d/*.conf"))
        last = max((it.name for it in drop_ins if it.resolve() == ours), default=NAME)
        for file in (place / "registries.conf", *drop_ins):
            is_later = file in drop_ins and file.name > last
            for prefix in _prefixes(file) if file.resolve() != ours else ():
                host, _, path = prefix.partition("/")
                if host in hosts and (path or is_later):
                    yield file, prefix


def _prefixes(file: Path) -> list[str]:
    """Of the tables that let a pull through."""
    try:
        tables = tomllib.loads(file.read_text()).get("registry", ())
        return [it.get("prefix") or it["location"] for it in tables if not it.get("blocked")]
    except FileNotFoundError:
        return []
    except (OSError, ValueError, LookupError, AttributeError, TypeError) as error:
        raise KeelError(f"cannot tell whether {file} overrides keel's settings: {error}") from None
