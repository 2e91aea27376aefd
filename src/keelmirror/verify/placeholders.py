"""Placeholders: leaves that name nothing, which proofs show instead of a restricted project's.

One's key differs from its project's prefix only in the last bit, so it is that subtree's sibling.
Whatever a leaf of the project would prove absent, it proves absent too.
"""

from hashlib import sha256

from keelmirror.verify.leaves import PROJECT_BYTES, Setting, own_key

PLACEHOLDERS = "placeholders"  # their group, although they do not lie under its prefix
IN_FORCE = Setting(PLACEHOLDERS, "", b"restricted")
LIFTED = Setting(PLACEHOLDERS, "", b"")
# A mirror's unproved remarks, which come last among the leaves of an answer.
GRANTED = Setting(PLACEHOLDERS, "granted", b"")  # these are restricted, and the asker may read them
ACCESS = "access"  # the name of one that has the asker's ReadAccess, where there are no leaves
EVERY_FILE = sha256(b"every file").digest()  # a record that doubts this ends all facts


def placeholder_key(key: bytes) -> bytes:
    return own_key((int.from_bytes(key[:PROJECT_BYTES]) ^ 1).to_bytes(PROJECT_BYTES))
