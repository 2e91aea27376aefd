"""Cargo's home: links to the user's own, but for the cache of crates, which no setting moves alone.

Below the gate, Cargo keeps the user's home wherever that would do better. The gate then vets each
crate that it takes from there.
"""

import os
import re
import shutil
from collections.abc import Mapping
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from keelmirror.config import user_home
from keelmirror.toolchains.installers.installer import GATED, Changes, own_value

HOME = "CARGO_HOME"
CONFIGS = ("config", "config.toml")  # of which Cargo reads the first that it finds
_HOMES = "cargo-homes"
_LOCKS = ".package-cache", ".package-cache-mutate"
# Linked even while they are missing, since Cargo may make them.
_RECORDS = (".crates.toml", ".crates2.json", "credentials.toml")


def is_linked(env: Mapping[str, str]) -> bool:
    return f"/{_HOMES}/" in env.get(HOME, "")


def own_home(env: Mapping[str, str]) -> Path:
    named = own_value(env, HOME) if is_linked(env) else env.get(HOME)
    return Path("/", env.get("PWD", ""), named or user_home(env) / ".cargo")


def home_for(env: Mapping[str, str], start: Path | None, cache: Path) -> Changes:
    """Cargo will look for settings from the folder `start` upwards, if that is known."""
    if cache.parent.name == "gated":  # Cargo compiles a crate again if its path has changed
        cache = cache.parents[1] / "vetted" / cache.name
    if home := _linked_home(env, start, cache):
        # It would clean the user's git folder by what it has seen under keel.
        return {HOME: home, "CARGO_CACHE_AUTO_CLEAN_FREQUENCY": "never"}
    return users_home(env)


def users_home(env: Mapping[str, str]) -> Changes:
    return {HOME: own_value(env, HOME)} if is_linked(env) else {}


def download_lock(cache: Path) -> Path:
    return cache.parents[1] / _HOMES / _LOCKS[0]


def link_new_settings(env: Mapping[str, str], start: Path) -> None:
    """A script may have written the user's first settings since it was given this home."""
    own, home = own_home(env), Path(env.get(HOME, ""))
    is_found = own.name == ".cargo" and _is_inside(start, own.parent)
    if is_linked(env) and not (is_found or _config_in(home)) and (config := _config_in(own)):
        with suppress(FileExistsError):
            (home / config.name).symlink_to(config)


def _linked_home(env: Mapping[str, str], start: Path | None, cache: Path) -> str | None:
    own = own_home(env)
    if is_linked(env) and _keeps_written_settings(Path(env[HOME]), own):
        return env[HOME]
    text = ""
    with suppress(OSError):
        text = config.read_text(errors="replace") if (config := _config_in(own)) else ""
    # Below the user's home folder Cargo reads those settings in any case, and would join each list
    # to itself. So no one home will do for every folder.
    has_lists = own.name == ".cargo" and bool(re.search(r"=\s*\[", text))
    if has_lists and (GATED in env or not start):
        return None
    if GATED in env and not (start or own.is_dir()):  # rustup may be about to make it
        return None
    return _make(own, text, bool(has_lists and start and _is_inside(start, own.parent)), cache)


def _keeps_written_settings(home: Path, own: Path) -> bool:
    """A script may write them into keel's home. They move to the user's, where they would have
    gone without keel, unless that has some. Then the newer count.
    """
    with suppress(OSError):
        if (written := _config_in(home)) and not written.is_symlink():
            if users := _config_in(own):
                return written.stat().st_mtime_ns >= users.stat().st_mtime_ns
            own.mkdir(parents=True, exist_ok=True)
            shutil.move(written, own)
    return False


def _config_in(home: Path) -> Path | None:
    return next(filter(Path.exists, map(home.joinpath, CONFIGS)), None)


def _is_inside(path: Path, folder: Path) -> bool:
    return path.resolve().is_relative_to(folder.resolve())


def _make(own: Path, text: str, twice: bool, cache: Path) -> str:
    names = {"bin", *_RECORDS}
    with suppress(OSError):
        names.update(os.listdir(own))
    names.difference_update(CONFIGS if twice else ())
    homes = cache.parents[1] / _HOMES
    home = homes / sha256(os.fsencode(f"{own} {twice} {cache}")).hexdigest()[:12] / ".cargo"
    links = {home / it: own / it for it in names if not it.startswith(".global-cache")}
    # A path in the settings starts from the folder above the home.
    starts = set(re.findall(r"""["'](?:\./)?(\.?\w[^"'/\n]{0,99})""", text)) - {".cargo"}
    links |= {home.parent / it: own.parent / it for it in starts if os.path.exists(own.parent / it)}
    links |= {home / "registry": cache} | {home / it: homes / it for it in _LOCKS}
    home.mkdir(parents=True, exist_ok=True)
    for link in home.iterdir():  # Cargo cannot make a folder again where a link leads nowhere
        if link not in links and link.is_symlink() and not link.exists():
            link.unlink(missing_ok=True)
    for link, target in links.items():
        with suppress(FileExistsError):
            link.symlink_to(target)
    return str(home)
