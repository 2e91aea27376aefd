"""Open bugs of `keel check`."""

import pytest

from tests.ecosystems.test_search import write
from tests.intake.conftest import site
from tests.support.known_bugs import expect_fixed

__all__ = ["site"]


@pytest.mark.known_bug("report-check-fails-on-envelope-template")
@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("note.json.j2", '{"payloadType": "text/plain", "signatures": {{ signatures }}}'),
        ("note.jsonc", '{\n// an example\n"payloadType": "text/plain", "signatures": []}'),
    ],
)
def test_a_file_that_only_looks_like_an_envelope_is_not_unread(site, tmp_path, name, text):
    folder = write(tmp_path / "app", {"requirements.txt": "sound==1"})
    site.keel("check", folder)
    result = site.keel("check", write(folder, {name: text}), code=None)
    assert result.returncode == 0 or (result.returncode == 1 and name in result.stderr)
    expect_fixed(result.returncode == 0, result.stderr)
