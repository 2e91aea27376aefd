"""`keel check` passes what an install has verified, and nothing that it could not judge."""

import json
from hashlib import sha256

import pytest

from keelmirror.ecosystems.pins import Holding, Unread
from keelmirror.toolchains.npm.scan import written_pins as of_npm
from keelmirror.toolchains.pypi.scan import written_pins
from tests.install.test_what_stays import it, site, unpack
from tests.support.installing import lock
from tests.support.js_projects import edited
from tests.support.packages import npm_tarball, sdist, tar_bytes, wheel

__all__ = ["it", "site"]
COMPUTED = [
    *('f"{name}=={version}"', '"%s==%s" % it', 'f"lib==1.{N}"', '"lib (==%s)" % V'),
    *('f"""\nother==1.0\nlib=={V}\n"""', '"{}=={}".format(*it)', '"lib==1." + N', '"lib==" + V'),
    *('name + "==" + V', '"==".join(it)', 'f"{name}==1.0"', 'f"lib[a] == {V} ; os_name"'),
    *('{"lib": "==1.0"}', 'f"pip install lib=={V}"', 'f"lib>=1,=={V}"', '"lib==%(v)s" % it'),
    *('"lib==1.%d" % N', '"lib=="', 'f"lib==={V}"'),
]
WRITTEN = [
    *('"=" * 80', '"======"', "f\"lib; python_version=='{V}'\"", 'f"lib>={V}"', '"lib==1.*"'),
    *('f"is {a} == {b} true?"', 'f"== {title} =="', 'dict(python_requires="==3.12")'),
    *('f"lib=={V}.*"', 'f"{name}: 100%"'),
]


def reading(tmp_path, expression):
    (path := tmp_path / "setup.py").write_text(f"setup(['first==1.0', {expression}])")
    found = [*written_pins.program(path)]
    pins = {str(pin.release) for it in found if type(it) is Holding for pin in it.pins}
    assert pins - {"pkg:pypi/other@1.0"} == {"pkg:pypi/first@1.0"}
    return any(type(it) is Unread for it in found)


@pytest.mark.parametrize("expression", COMPUTED + WRITTEN)
def test_a_pin_that_a_program_puts_together_is_unread(tmp_path, expression):
    assert reading(tmp_path, expression) == (expression in COMPUTED)


def test_so_is_one_that_setup_cfg_fills_in(tmp_path):
    (path := tmp_path / "setup.cfg").write_text("[options]\nv = 1\ninstall_requires = lib==%(v)s")
    assert any(type(it) is Unread for it in written_pins.setup_cfg(path))


def test_denos_name_for_a_packages_folder_is_a_pin(tmp_path):
    (path := tmp_path / "deno.json").write_text(json.dumps({"imports": {"a/": "npm:/a@1.0.0/"}}))
    assert str(next(of_npm.settings(path)).pins[0].release) == "pkg:npm/a@1.0.0"


def test_what_a_verified_wheel_vendors_is_known_and_nothing_else_beside_it(site, it):
    unpack(wheel(it.folder, inner := f"{it.name}inner"), it.folder / "inner")
    paths = (path for path in (it.folder / "inner").rglob("*") if path.is_file())
    files = {f"own/_vendor/{p.relative_to(it.folder / 'inner')}": p.read_text() for p in paths}
    it.publish(wheel(it.dist, it.name, files=files))
    it.require(f"{it.name}==1.0")
    it.keel("install")
    it.keel("check", ".")
    unpack(wheel(it.folder, f"{it.name}added"), it.site / "own/_vendor")
    said = it.keel("check", ".", code=1).stderr
    assert f"{it.name}added" in said and "1 of its packages" in said
    site.cluster.revoke(f"pkg:pypi/{inner}@1.0", code=5)  # by name, as it is unlisted
    it.keel("check", ".", code=3)


@pytest.mark.parametrize("kind", ["npm", "pypi"])
def test_an_entry_with_no_hash_that_the_catalog_lacks_leaves_the_check_incomplete(
    shared_cluster, tmp_path, kind
):
    if kind == "npm":
        archive = npm_tarball(tmp_path, "unhashed")
        with edited(lock(tmp_path / "app", archive) / "package-lock.json") as locked:
            del locked["packages"]["node_modules/unhashed"]["integrity"]
    else:
        archive = wheel(tmp_path, "unhashed")
        (tmp_path / "app").mkdir()
        (tmp_path / "app/requirements.txt").write_text("unhashed==1.0")
    assert "by name alone" in shared_cluster.keel("check", tmp_path / "app", code=1).stderr
    shared_cluster.keel("check", "--allow-unknown-files", tmp_path / "app")
    shared_cluster.publish(archive)
    shared_cluster.keel("check", tmp_path / "app")


@pytest.mark.parametrize("make", [sdist, npm_tarball, wheel])
def test_an_archive_inside_an_sdist_counts_by_its_digest(shared_cluster, tmp_path, make):
    inner = make(tmp_path, f"inner-of-{make.__name__}".replace("_", "-"))
    files = {"PKG-INFO": "Name: outer\nVersion: 1.0\n", f"data/{inner.name}": inner.read_bytes()}
    outer = tmp_path / "outer-1.0.tar.gz"
    outer.write_bytes(tar_bytes({f"outer-1.0/{name}": text for name, text in files.items()}))
    shared_cluster.keel("check", outer)
    shared_cluster.revoke(f"sha256:{sha256(inner.read_bytes()).hexdigest()}")
    shared_cluster.keel("check", outer, code=3)


def test_so_does_the_wheel_of_its_own_project(shared_cluster, tmp_path):
    outer, inner = sdist(tmp_path, "carrier"), wheel(tmp_path, "carrier")
    shared_cluster.keel("check", outer)
    shared_cluster.revoke(f"sha256:{sha256(inner.read_bytes()).hexdigest()}")
    shared_cluster.keel("check", outer, code=3)


def test_keels_own_store_is_not_called_damaged(it):
    it.publish(wheel(it.dist, it.name))
    it.require(f"{it.name}==1.0")
    it.keel("install", "--no-agent")
    for env in ({}, {"KEEL_HOME": str(it.folder / "other")}):
        assert "keel's own store" in it.keel("check", it.folder, env=env).stdout
