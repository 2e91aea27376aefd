"""The catalog's marks of bytes that a restore could not bring back."""

from keelmirror.verify.leaves import Blob

LOST_SETTINGS = "lost"  # by a blob's digest in hex. The value is empty once the bytes are back
ANY_LOST = "authority", "lost"  # empty unless there is such a mark, so that one proof tells
LOST = b"1"
LOST_MANIFEST = Blob(b"", 0)  # in the place of one, in the leaves that a listing is made from
