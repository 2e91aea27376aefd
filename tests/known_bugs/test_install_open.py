"""Open bugs of `keel install` and `keel check`."""

import zipfile
from hashlib import sha256

import pytest

from tests.install.test_build_hooks import it, running, upstream
from tests.install.test_failures import WAITS, in_its_script, with_script
from tests.support.cluster import eventually
from tests.support.installing import installed
from tests.support.known_bugs import expect_fixed
from tests.support.packages import tar_bytes, wheel

__all__ = ["it", "running", "upstream"]


@pytest.mark.known_bug("install-refusal-changes-the-tree")
def test_a_stop_while_npm_itself_runs_the_scripts_leaves_the_tree_as_it_was(it):
    with_script(it, "true", "")
    it.keel("install")
    before = installed(it.project)
    with_script(it, WAITS, "", "-new", version="2.0.0")
    it.write(".npmrc", "strict-allow-scripts=true")
    with in_its_script(it) as install:
        it.cluster.revoke(victim := f"pkg:npm/{it.name}@2.0.0", "--wait")
        eventually(lambda: it.keel("fetch", victim, "--to", it.folder, code=None).returncode == 3)
        (it.project / "go").touch()
        said = install.communicate()[1]
    assert install.returncode == 3 and "so running `npm" in said, said
    expect_fixed(installed(it.project) == before, said)


@pytest.mark.known_bug("check-passes-unhashed-entry-by-name")
def test_a_wheel_that_is_unpacked_inside_an_sdist_counts_by_its_digest(running, tmp_path):
    with zipfile.ZipFile(inner := wheel(tmp_path, "unpacked")) as archive:
        files = {f"outer-1.0/vendor/{name}": archive.read(name) for name in archive.namelist()}
    files["outer-1.0/PKG-INFO"] = "Name: outer\nVersion: 1.0\n"
    (outer := tmp_path / "outer-1.0.tar.gz").write_bytes(tar_bytes(files))
    running.revoke(f"sha256:{sha256(inner.read_bytes()).hexdigest()}")
    running.keel("check", inner, code=3)
    said = running.keel("check", outer, code=None)
    expect_fixed(said.returncode, said.output)
