"""Made-up blobs, and a look at what a folder really holds."""

import hashlib

from tests.support.folders import files_under, looked_at


def blob(seed, size):
    data = hashlib.shake_128(seed.encode()).digest(size)
    return hashlib.sha256(data).digest(), data


def blobs(count, size, seed="blob"):
    return [blob(f"{seed} {number}", size) for number in range(count)]


def on_disk(folder, data):
    """Whether any file under the folder holds the start of these bytes."""
    return any(looked_at(files_under(folder), lambda it: data[:64] in it.read_bytes()).values())
