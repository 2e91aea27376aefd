"""A look into a folder that a running node or agent may be changing.

`Path.rglob` raises if a folder goes while it is listed, and so does reading a file that has gone.
"""

import os
from contextlib import suppress
from pathlib import Path


def files_under(folder):
    paths = (Path(at, name) for at, _, names in os.walk(folder) for name in names)
    return sorted(filter(Path.is_file, paths))


def looked_at(paths, look):
    """What `look` says of each path that is still there."""
    seen = {}
    for path in paths:
        with suppress(FileNotFoundError):
            seen[path] = look(path)
    return seen


def contents_under(folder):
    return looked_at(files_under(folder), Path.read_bytes)
