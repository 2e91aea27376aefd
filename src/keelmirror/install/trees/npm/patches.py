"""Applying pnpm's patches, which are git's diffs, where they can be read in only one way."""

import re
from typing import NamedTuple

from keelmirror.install.trees.npm.commands import PackageFiles
from keelmirror.install.trees.npm.project import NotUnderstood

_HEAD = re.compile(
    rb"diff --git a/(?P<path>[^\s\"\\]+) b/(?P=path)\n"
    rb"(?:(?P<kind>new|deleted) file mode 100(?P<mode>644|755)\n)?(?:index \w+\.\.\w+(?: \d+)?\n)?"
    rb"(?:--- (?:a/(?P=path)|/dev/null)\n\+\+\+ (?:b/(?P=path)|/dev/null)\n)?"
)
_HUNK = re.compile(rb"@@ -(\d{1,9})(?:,(\d{1,9}))? \+\d+(?:,(\d{1,9}))? @@.*\n")
_LINE = re.compile(rb"([-+ ])(.*)(?:\n\\ No newline at end of file\n?|(\n))")
_MOST_SHIFT = 10  # lines. Each pnpm looks at least this far for a hunk


class _Hunk(NamedTuple):
    start: int  # the number of lines before it
    old: list[bytes]
    new: list[bytes]


class FileChange(NamedTuple):
    path: str
    kind: bytes  # new, deleted, or empty
    is_executable: bool  # if it is new
    hunks: list[_Hunk]

    def applied_to(self, files: PackageFiles) -> bytes | None:
        """None if it is deleted. Raises NotUnderstood unless each hunk fits in just one place."""
        if (self.path in files) == (self.kind == b"new"):
            raise NotUnderstood(f"a patch does not fit {self.path}")
        content = b"" if self.kind == b"new" else files.read(self.path)
        lines, result, done = re.findall(rb".*\n|.+", content), list[bytes](), 0
        for start, old, new in self.hunks:
            if lines[start : start + len(old)] != old or start > len(lines):
                places = [at for at in range(len(lines)) if lines[at : at + len(old)] == old]
                is_near = len(places) == 1 and abs(places[0] - start) <= _MOST_SHIFT
                start = places[0] if is_near and old else -1
            is_last = start + len(old) == len(lines)
            if start < done or not (is_last or all(it.endswith(b"\n") for it in new)):
                raise NotUnderstood(f"a patch does not fit {self.path}")
            result += lines[done:start] + new
            done = start + len(old)
        if content.decode(errors="ignore").encode() != content:  # which older pnpms would change
            raise NotUnderstood(f"a patch changes {self.path}, which is not UTF-8")
        return None if self.kind == b"deleted" else b"".join(result + lines[done:])


def parse_patch(text: bytes) -> list[FileChange] | None:
    """None if it does more than to add, change and delete lines and plain files."""
    changes: dict[str, FileChange] = {}
    at = 0
    while head := _HEAD.match(text, at):
        path, hunks, at = head["path"].decode(errors="replace"), [], head.end()
        while numbers := _HUNK.match(text, at):
            counts, at = [int(it or 1) for it in numbers.groups()[1:]], numbers.end()
            hunks.append(hunk := _Hunk(int(numbers[1]) - bool(counts[0]), [], []))
            while [len(hunk.old), len(hunk.new)] != counts:
                if not (line := _LINE.match(text, at)):
                    return None
                at = line.end()
                for lines, other in ((hunk.old, b"+"), (hunk.new, b"-")):
                    lines += [line[2] + (line[3] or b"")] * (line[1] != other)
        is_plain = path.isascii() and path.isprintable() and path not in changes
        if not is_plain or {"", ".", ".."} & {*path.split("/")} or not (hunks or head["kind"]):
            return None
        changes[path] = FileChange(path, head["kind"] or b"", head["mode"] == b"755", hunks)
    is_whole = (
        at == len(text) and b"\r" not in text and text.decode(errors="ignore").encode() == text
    )
    return [*changes.values()] if changes and is_whole else None
