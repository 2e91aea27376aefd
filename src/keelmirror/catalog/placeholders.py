"""Placeholders: leaves that name nothing, which proofs of absence show for a restricted project.

One's key differs from its project's prefix only in the last bit, so it is that subtree's sibling.
Whatever a leaf of the project would prove absent outside the project, it proves absent too.
"""

from keelmirror.verify.leaves import PROJECT_BYTES, Setting, own_key

PLACEHOLDERS = "placeholders"  # their group, although they do not lie under its prefix
PLACEHOLDER = Setting(PLACEHOLDERS, "", b"")


def placeholder_key(key: bytes) -> bytes:
    return own_key((int.from_bytes(key[:PROJECT_BYTES]) ^ 1).to_bytes(PROJECT_BYTES))
