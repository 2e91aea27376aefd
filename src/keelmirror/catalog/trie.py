"""Finding the path of a proof in a stored trie."""

from keelmirror.native import twinned
from keelmirror.verify.leaves import KEY_BYTES
from keelmirror.verify.merkle import HASH, KEY, KEY_BITS, REF_BYTES, LoadNode


@twinned
def walk(top: bytes, prefix: bytes, load: LoadNode) -> tuple[bytes, bytes, bytes]:
    """Follow a prefix down. Returns the split bits passed, their siblings' hashes and the subtree.

    If the prefix is absent, the walk goes on to a leaf, whose key is the evidence.
    """
    bits, siblings = bytearray(), []
    limit, route = len(prefix) * 8, prefix.ljust(KEY_BYTES, b"\0")
    while (bit := top[0]) < limit or (bit < KEY_BITS and not top[KEY].startswith(prefix)):
        node = load(top[KEY])
        bits.append(bit)
        if route[bit >> 3] & (128 >> (bit & 7)):
            siblings.append(node[HASH])
            top = node[REF_BYTES:]
        else:
            siblings.append(node[-32:])
            top = node[:REF_BYTES]
    return bytes(bits), b"".join(siblings), top
