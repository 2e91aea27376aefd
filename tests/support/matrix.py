"""`make matrix`: plays every path, and writes the outcomes into spec/installers.md."""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.support.paths import MODES

PAGE = Path("spec/installers.md")


def table(cells):
    """A cell is filled only if all three of its runs went as they should."""
    columns = sorted({cell["column"] for cell in cells}, key=str.lower)
    rows = dict.fromkeys(cell["row"] for cell in sorted(cells, key=lambda cell: cell["order"]))
    outcomes = {}
    for cell in cells:
        outcomes.setdefault((cell["row"], cell["column"]), {}).update(cell)

    def shown(outcome):
        if outcome is None:
            return ""
        return outcome["revoked"] if all(mode in outcome for mode in MODES) else "FAILED"

    lines = [["Path", *columns], ["---"] * (len(columns) + 1)]
    lines += [[row, *(shown(outcomes.get((row, each))) for each in columns)] for row in rows]
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


def main():
    with tempfile.TemporaryDirectory() as folder:
        tests = sorted(map(str, Path("tests/installers").glob("test_*_paths.py")))
        command = [sys.executable, "-m", "pytest", "-q", "-n", "auto", "--controls"]
        command += sys.argv[1:] or tests
        code = subprocess.call(command, env=os.environ | {"MATRIX_RESULTS": folder})
        cells = [json.loads(path.read_text()) for path in Path(folder).iterdir()]
    text = PAGE.read_text()
    for ecosystem in {cell["ecosystem"] for cell in cells}:
        body = table([cell for cell in cells if cell["ecosystem"] == ecosystem])
        place = re.search(rf"<!-- matrix: {ecosystem} -->\n(.*?)<!-- end -->", text, re.DOTALL)
        text = text[: place.start(1)] + body + text[place.end(1) :]
    PAGE.write_text(text)
    return code


if __name__ == "__main__":
    sys.exit(main())
