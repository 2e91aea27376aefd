"""Folders of signing keys: a replica's or a signer's, and the offline root keys."""

import secrets
from collections.abc import Collection
from pathlib import Path

from keelmirror.disk import make_folders, replace_file
from keelmirror.trust.signing import SigningKey, stored_keys


def key_file(folder: Path, public: bytes) -> Path:
    return folder / f"{public.hex()[:16]}.key"


def new_key(folder: Path) -> SigningKey:
    """Make a key, and store it durably."""
    seed = secrets.token_bytes(32)
    key = SigningKey(seed)
    make_folders(folder)
    replace_file(key_file(folder, key.public), f"{seed.hex()}\n".encode())
    return key


def read_keys(folder: Path) -> dict[bytes, SigningKey]:
    """The keys in a folder, by their public halves."""
    return {key.public: key for _, key in stored_keys(folder)}


def delete_keys(folder: Path, publics: Collection[bytes]) -> None:
    for path, key in stored_keys(folder):
        if key.public in publics:
            path.unlink()
