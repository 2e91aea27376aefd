"""A process that reads the licences of archives: a line for each question and each answer."""

import sys
from contextlib import suppress
from hashlib import file_digest
from pathlib import Path

import msgspec

from keelmirror.ecosystems.licenses import Stated, in_file
from keelmirror.ecosystems.targets import Target
from keelmirror.ecosystems.upstream import MALFORMED
from keelmirror.errors import KeelError
from keelmirror.verify.leaves import Entry


def _read(entry: Entry, path: Path) -> Stated | None:
    """None unless these are the right bytes. If they are, and make no sense, it states nothing."""
    with suppress(OSError), path.open("rb") as file:
        if file_digest(file, "sha256").digest() == entry.digest:
            with suppress(KeelError, *MALFORMED):
                return in_file(Target.of(entry), Path(f"/proc/self/fd/{file.fileno()}"))
            return Stated()
    return None


if __name__ == "__main__":
    with suppress(BrokenPipeError):
        for line in sys.stdin.buffer:
            asked, where = msgspec.json.decode(line, type=tuple[Entry, str])
            sys.stdout.buffer.write(msgspec.json.encode(_read(asked, Path(where))) + b"\n")
            sys.stdout.buffer.flush()
