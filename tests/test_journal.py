"""The journal's index is complete."""

import re
from pathlib import Path

JOURNAL = Path(__file__).parents[1] / "journal"


def test_every_entry_has_one_line_in_the_index():
    index = (JOURNAL / "README.md").read_text()
    listed = re.findall(r"^- \[[^\]]+\]\(([^)]+)\)", index, re.MULTILINE)
    entries = {entry.name for entry in JOURNAL.glob("*.md")} - {"README.md"}
    assert sorted(listed) == sorted(entries), "give each new entry a line in journal/README.md"
