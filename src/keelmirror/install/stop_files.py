"""Where a machine keeps the stops that it has met: one file each, named by a SHA-256 in hex.

The container hook imports this before every start, so it imports next to nothing.
"""

import os

FOLDER = "images/stopped"  # in KEEL_HOME. It has the stops of packages too
DAMAGED = "this machine has saved a stop of it, whose file cannot be read"


def read_stop(home: str, name: str) -> bytes | None:
    """None unless it is stopped. The file's name alone says that it is, so damage frees nothing."""
    try:
        with open(path := f"{home}/{FOLDER}/{name}", "rb") as file:
            return file.read()
    except FileNotFoundError:
        return None
    except OSError:
        return b"" if os.path.lexists(path) else None
