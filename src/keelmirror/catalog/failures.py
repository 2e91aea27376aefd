"""Telling a damaged catalog from a machine that has run out of something."""

import errno
import os

import lmdb
import msgspec

from keelmirror.errors import Damaged, KeelError

# What reading or writing a catalog can raise. Not all of it is damage.
CATALOG_FAILURES = (Damaged, lmdb.Error, msgspec.DecodeError)

_NAMES = "ENOSPC", "EDQUOT", "EFBIG", "EIO", "EROFS", "EMFILE", "ENFILE", "ENOMEM", "EAGAIN"
_CODES = {getattr(errno, name) for name in _NAMES}
_TEXTS = tuple(map(os.strerror, _CODES))
_NO_ACCESS = "EACCES", "EPERM", "ENOLCK", "ESTALE", "ENODEV", "ENOTCONN", "ETIMEDOUT", "EBUSY"
_NO_ACCESS_TEXTS = tuple(os.strerror(getattr(errno, name)) for name in _NO_ACCESS)


class AuditIncomplete(KeelError, OSError):
    """An audit could not run to its end."""


def is_exhaustion(error: BaseException) -> bool:
    """Whether disk, memory, descriptors or reader slots failed, which says nothing of the data.

    LMDB reports a write that a full disk cut short as EIO, and keeps only the text of most codes.
    """
    if isinstance(error, MemoryError | lmdb.ReadersFullError | AuditIncomplete):
        return True
    if isinstance(error, OSError):
        return error.errno in _CODES
    return isinstance(error, lmdb.Error) and str(error).endswith(_TEXTS)


def may_be_damage(error: BaseException) -> bool:
    """False where the system ran out of something, or denied access to the files."""
    return not (is_exhaustion(error) or str(error).endswith(_NO_ACCESS_TEXTS))
