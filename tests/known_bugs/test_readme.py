"""The README names exactly the bugs that have a test which is expected to fail."""

import re
from pathlib import Path

HERE = Path(__file__).parent
ROOT = HERE.parents[1]


def known_issues():
    section = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2]
    return re.findall(r"^- `([a-z0-9-]+)`: \S", section.partition("\n## ")[0], re.MULTILINE)


def marked():
    """From the source, since `make test` leaves those tests out."""
    source = "".join(path.read_text() for path in HERE.glob("test_*.py"))
    return set(re.findall(r'^@pytest\.mark\.known_bug\("(.+)"\)$', source, re.MULTILINE))


def test_each_known_issue_has_an_expected_failure_and_each_of_those_a_line():
    assert sorted(known_issues()) == sorted(marked())
