"""Large installs by Bun, which link from a cache of their own."""

import shutil

import pytest

from keelmirror.toolchains.installers.linked_cache import MANY
from tests.installers.test_handed_on import javascript
from tests.installers.test_uv_links import edit_unnoticeably
from tests.support.packages import npm_tarball
from tests.support.paths import REASON


@pytest.fixture
def many(trial):
    """A locked project, whose first package has `file`."""
    js = javascript(trial, "bun")
    js.names = [js.name, *(f"{js.name}x{number}" for number in range(MANY))]
    trial.publish(*(npm_tarball(trial.dist, it) for it in js.names))
    js.manifest(dict.fromkeys(js.names, "1.0.0"))
    js.configure(None)
    trial.run(*js.install, "--lockfile-only")
    js.modules = js.project / "node_modules"
    js.file = js.modules / js.name / "index.js"
    return js


def test_an_edit_through_a_link_reaches_no_other_tree(trial, many):
    trial.run(*many.frozen)
    other = many.modules / many.names[1] / "index.js"
    inode = other.stat().st_ino
    assert many.file.stat().st_nlink == 2
    edit_unnoticeably(many.file)
    shutil.rmtree(many.modules)
    trial.run(*many.frozen)
    assert "EDIT" not in many.file.read_text() and other.stat().st_ino == inode
    edit_unnoticeably(many.file)
    many.modules.rename(trial.folder / "kept")
    trial.run(*many.frozen)
    assert "EDIT" not in many.file.read_text() and other.stat().st_nlink == 1


def test_nothing_that_a_script_changes_through_a_link_is_sealed(trial, many):
    """No date shows either change."""
    moded, other = (many.modules / it / "index.js" for it in many.names[1:3])
    edit = f"cp -p {many.file} old; echo //EDIT >>{many.file}; touch -r old {many.file}"
    script = f'{{"scripts": {{"postinstall": "{edit}; chmod 777 {moded}"}},'
    many.write("package.json", (many.project / "package.json").read_text().replace("{", script, 1))
    trial.run(*many.frozen)
    assert "EDIT" in many.file.read_text() and many.file.stat().st_nlink == 2
    unpacked = other.stat().st_mtime_ns
    shutil.rmtree(many.modules)
    trial.run(*many.frozen, "--ignore-scripts")
    assert "EDIT" not in many.file.read_text() and not moded.stat().st_mode & 0o100
    assert other.stat().st_mtime_ns == unpacked


def test_a_revoked_package_does_not_install_from_the_linked_cache(trial, many):
    trial.run(*many.frozen)
    shutil.rmtree(many.modules)
    trial.revoke()
    assert REASON in trial.run(*many.frozen, code=3).stderr
    assert not many.file.exists()
    assert not list(trial.home.glob(f"run/caches/vetted/npm/bun*/{many.name}@*"))
