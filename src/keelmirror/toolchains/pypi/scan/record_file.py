"""A distribution's RECORD of its files."""

import csv
from binascii import b2a_base64
from hashlib import sha256


class RecordFile:
    """Rows stay whole lines, since an install passes tens of thousands on unchanged."""

    def __init__(self, text: str) -> None:
        lines = text.splitlines()
        fields = ",".join(lines).split(",")
        self.rows: dict[str, str] = {}  # by path
        if len(fields) == 3 * len(lines) and '"' not in text:
            self.rows = dict(zip(fields[::3], lines, strict=True))
        else:
            for row in filter(None, csv.reader(lines)):
                self.add(*row[:3])

    def add(self, path: str, digest: str = "", size: str = "") -> None:
        quoted = '"{}"'.format(path.replace('"', '""')) if "," in path or '"' in path else path
        self.rows[path] = f"{quoted},{digest},{size}"

    def add_content(self, path: str, content: bytes) -> None:
        digest = b2a_base64(sha256(content).digest()).decode().rstrip("=\n")
        self.add(path, f"sha256={digest.replace('+', '-').replace('/', '_')}", str(len(content)))

    def add_bytecode(self, path: str) -> None:
        """pip keeps the wheel's own row for that path too."""
        if path in self.rows:
            self.rows[f"{path}\0"] = self.rows[path]
        self.add(path)

    def move(self, path: str, to: str) -> None:
        self.add(to, *self.rows.pop(path, ",,").rsplit(",", 2)[1:])

    def encode(self, newline: str) -> bytes:
        lines = [*map(self.rows.__getitem__, sorted(self.rows)), ""]
        return newline.join(lines).encode(errors="surrogateescape")
