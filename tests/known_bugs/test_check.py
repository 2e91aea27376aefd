"""Open bugs of `keel check`."""

import json

import pytest

from tests.ecosystems.test_search import write
from tests.intake.conftest import site
from tests.intake.test_check_files import locked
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


@pytest.mark.known_bug("report-check-reads-pnpms-settings-for-npm")
def test_pnpms_settings_do_not_make_a_scope_private_in_npms_lockfile(site, tmp_path):
    site.cluster.revoke(f"sha256:{locked(site, folder := tmp_path / 'app', '@open/bad')}")
    lock = json.loads((folder / "package-lock.json").read_text())
    del lock["packages"]["node_modules/@open/bad"]["resolved"]
    files = {"pnpm-workspace.yaml": "registries:\n  '@open': https://npm.team.test\n"}
    write(folder, files | {"package-lock.json": json.dumps(lock)})
    result = site.keel("check", folder, code=None)
    (folder / "pnpm-workspace.yaml").unlink()
    site.keel("check", folder, code=3)
    expect_fixed(result.returncode == 3, result.stderr)
