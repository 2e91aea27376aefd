"""Maven's local repositories in the vetted cache.

Jobs name one each so that they do not get each other's `mvn install`. So each folder that is named
has its own here, which lasts as long as that folder does.
"""

import os
import shutil
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

PROPERTY = "maven.repo.local"
USUAL = "repository"
_OWNER = ".keel-owner"  # a file with the path of the folder that was named


def all_in(cache: Path) -> list[Path]:
    return [cache / USUAL, *cache.glob(f"{USUAL}-*")]


def is_vetted(cache: Path, folder: Path) -> bool:
    return folder.name.startswith(USUAL) and folder.parent.resolve() == cache.resolve()


def in_place_of(cache: Path, named: Path | None) -> Path:
    if not named:
        return cache / USUAL
    if is_vetted(cache, named):  # as a plug-in passes it on
        return cache / named.name
    return cache / f"{USUAL}-{sha256(bytes(named.resolve())).hexdigest()[:16]}"


def begin(repository: Path, named: Path) -> None:
    """Makes the named folder, as Maven would. If that is new, the job expects an empty one."""
    with suppress(OSError):
        with suppress(FileExistsError):
            named.mkdir(parents=True)
            shutil.rmtree(repository, ignore_errors=True)
        repository.mkdir(exist_ok=True)
        (repository / _OWNER).write_bytes(bytes(named))


def erase_abandoned(cache: Path) -> None:
    for repository in all_in(cache):
        with suppress(OSError):
            if (named := (repository / _OWNER).read_bytes()) and not os.path.lexists(named):
                shutil.rmtree(repository)
