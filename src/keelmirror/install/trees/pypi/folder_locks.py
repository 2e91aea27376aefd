"""The lock that uv holds on a source folder while setuptools builds there."""

import os
from collections.abc import Mapping
from pathlib import Path

_MASK, _FACTOR = (1 << 64) - 1, 0x6EED0E9DA4D94A4F
_SEEDS = 0x16F11FE89B0D677C, 0xB480A793D8E6C86C, 0x6FE2E5AAF078EBC9, 0x14F994A4C5259381


def uvs_lock(folder: Path, env: Mapping[str, str]) -> str:
    """It is named after the SeaHash of the real path, in the form in which Rust hashes a path."""
    parts, lengths = [os.fsencode(it) for it in folder.resolve().parts[1:]], 0
    for part in parts:
        lengths = (lengths + len(part)) & _MASK
        lengths = (lengths >> 2 | lengths << 62) & _MASK
    digest = _sea_hash(b"".join(parts) + lengths.to_bytes(8, "little"))
    return f"{env.get('TMPDIR') or '/tmp'}/uv-setuptools-{digest.to_bytes(8, 'little').hex()}.lock"


def _sea_hash(data: bytes) -> int:
    a, b, c, d = _SEEDS
    for at in range(0, len(data), 8):
        a, b, c, d = b, c, d, _diffused(a ^ int.from_bytes(data[at : at + 8], "little"))
    return _diffused(a ^ b ^ c ^ d ^ len(data))


def _diffused(word: int) -> int:
    word = word * _FACTOR & _MASK
    return (word ^ (word >> 32) >> (word >> 60)) * _FACTOR & _MASK
