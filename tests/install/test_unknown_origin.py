"""`keel install` and `keel check` pass no package of unknown origin."""

import shutil
import sys
import tarfile
import zipfile
from pathlib import Path

import pytest

from tests.install.test_what_stays import it, site, unpack, with_environment
from tests.support.js_projects import running_site
from tests.support.packages import npm_tarball, sdist, tar_bytes, wheel, zip_bytes
from tests.support.python_projects import PythonProject
from tests.support.pythons import sha256

__all__ = ["it", "site"]

ALLOW = "--allow-unknown-files"


def install_without_keel(it, installer, links, *more):
    pip = ["pip", "--python", ".venv", "install", "--disable-pip-version-check"]
    words = pip if installer == "pip" else ["uv", "pip", "install"]
    it.plain(*words, "--no-index", "--find-links", links, *more, it.name)


def is_unknown(it):
    said = it.keel("install", code=5).stderr
    checked = it.keel("check", ".", code=1).stderr
    it.keel("check", ".", ALLOW)
    return all(it.victim in each and ALLOW in each for each in (said, checked))


@pytest.mark.option("install --allow-unknown-files")
@pytest.mark.parametrize("options", [[], ["--no-agent"]])
def test_a_package_that_the_catalog_lacks_stays_only_with_the_option(site, it, options):
    with_environment(it)
    unpack(wheel(it.dist, it.name, "1.0.0"), it.site)
    assert it.victim in it.keel("install", *options, code=5).stderr
    assert it.victim in it.keel("install", "--allow-unknown-files", *options).stderr
    assert not any(it.name in path.split("/") for path in site.upstream.hits)
    it.run(it.venv / "bin/python", "-c", f"import {it.name}")
    it.publish(it.dist / f"{it.name}-1.0.0-py3-none-any.whl")
    it.revoke()
    assert f"took out {it.victim}" in it.keel("install", "--allow-unknown-files", *options).stderr
    assert not (it.site / it.name).exists()


def test_a_public_package_is_listed_so_that_its_digest_counts(tmp_path):
    with running_site(tmp_path / "site") as site:
        it = PythonProject(site.cluster, tmp_path)
        with it.stack:
            files = [site.upstream.add_python(name, "1.0.0") for name in ("sound", it.name)]
            with_environment(it)
            for unused in ("requirements-gpu.txt", "docs/requirements.txt"):
                it.write(unused, f"--extra-index-url {it.serve(it.dist)}/simple\n")
            unpack(wheel(it.dist, "sound", "1.0.0"), it.site)
            it.keel("check", ".venv")
            it.keel("install")
            unpack(wheel(it.dist, it.name, "1.0.0"), it.site)
            site.cluster.revoke(f"sha256:{files[1]['hashes']['sha256']}")
            assert f"took out {it.victim}" in it.keel("install").stderr
            assert not (it.site / it.name).exists()


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("change", ["added", "unrecorded", "script"])
def test_a_namesake_from_a_folder_of_links_does_not_pass_for_the_listed_wheel(
    it, installer, change
):
    with_environment(it)
    script = f"{it.name}-1.0.0.data/scripts/tool"
    it.publish(listed := wheel(it.dist, it.name, "1.0.0", files={script: "#!python\n"}))
    files = {"added": {"payload.py": "1"}, "script": {script: "#!python\n1"}}.get(change)
    bad = wheel(it.folder / "links", it.name, "1.0.0", files=files)
    if change == "unrecorded":
        with zipfile.ZipFile(listed) as archive:
            files = {name: archive.read(name) for name in archive.namelist()}
        bad.write_bytes(zip_bytes(files | {f"{it.name}/__init__.py": "1"}))
    install_without_keel(it, installer, bad.parent)
    bad.unlink()
    assert is_unknown(it)


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_equal_files_are_equal_code(it, installer):
    with_environment(it)
    data = f"{it.name}-1.0.0.data"
    files = {
        f"{data}/{at}": f"#!python -E\n{at!r}" for at in ("scripts/a", "data/b", "purelib/c.py")
    }
    it.publish(listed := wheel(it.dist, it.name, "1.0.0", script=it.name, files=files))
    (links := it.folder / "links").mkdir()
    with zipfile.ZipFile(shutil.copy(listed, links), "a") as archive:
        archive.comment = b"repacked"
    install_without_keel(it, installer, links)
    it.keel("check", ".")
    for _ in range(2):
        it.keel("install")


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_the_build_of_a_revoked_sdist_does_not_pass_for_the_wheel(it, installer):
    with_environment(it)
    source = sdist(it.dist, it.name, "1.0.0", files={"payload.py": "1"})
    it.publish(source, wheel(it.dist, it.name, "1.0.0"))
    install_without_keel(it, installer, it.dist, "--no-binary", it.name)
    assert is_unknown(it)
    it.victim += f"?file_name={source.name}"
    it.revoke()
    use = it.venv / "bin/python", "-c", f"import {it.name}"
    it.run(*use, code=3)
    it.keel("check", ".", ALLOW, code=3)
    if installer == "pip":  # uv notes that it has built a package
        assert "counts as a build" in it.keel("install", code=3).stderr
        assert (it.site / it.name).exists()  # since it may be the wheel, with the user's edits
    it.plain("uv", "pip", "uninstall", it.name)
    install_without_keel(it, installer, it.dist, "--no-cache-dir")
    it.run(*use)
    it.keel("check", ".")


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_an_sdist_that_was_built_under_keel_passes(it, installer):
    with_environment(it)
    it.publish(sdist(it.dist, it.name, "1.0.0"))
    pip = ["pip", "--python", ".venv"] if installer == "pip" else ["uv", "pip"]
    it.run(*pip, "install", it.name)
    it.keel("check", ".")
    it.keel("install")


def test_so_does_a_build_without_keel_that_has_only_the_files_of_the_sdist(it):
    with_environment(it)
    unpack(wheel(it.dist, it.name, "1.0.0", script=it.name), it.site)
    files = {
        f"{it.name}-1.0.0/src/{it.name}/__init__.py": (
            it.site / it.name / "__init__.py"
        ).read_text(),
        f"{it.name}-1.0.0/PKG-INFO": f"Metadata-Version: 2.1\nName: {it.name}\nVersion: 1.0.0\n",
    }
    (source := it.dist / f"{it.name}-1.0.0.tar.gz").write_bytes(tar_bytes(files))
    it.publish(source)
    it.keel("check", ".")
    it.keel("install")


def test_a_fresh_environments_pip_passes(it):
    it.plain(sys.executable, "-m", "venv", it.venv)
    with_environment(it)
    it.keel("check", ".")


def test_so_does_that_of_a_python_that_is_linked_from_another_folder(it):
    (link := it.folder / "local/bin/python3").parent.mkdir(parents=True)
    link.symlink_to(Path(sys.executable).resolve())
    it.plain(link, "-m", "venv", it.venv)
    with_environment(it)
    it.keel("check", ".")


def test_a_published_pip_of_the_same_version_does_not_vouch_for_other_code(it):
    with_environment(it)
    unpack(wheel(it.dist, "pip", "92.0", files={"pip/own.py": "1"}, script="pip"), it.site)
    it.publish(wheel(it.folder, "pip", "92.0"))
    assert ALLOW in it.keel("install", code=5).stderr


def test_an_upgraded_pip_is_compared_like_any_package(it):
    with_environment(it)
    unpack(archive := wheel(it.dist, "pip", "90.0", script="pip"), it.site)
    assert "pkg:pypi/pip@90.0" in it.keel("install", code=5).stderr
    it.keel("check", ".", code=1)
    it.keel("install", ALLOW)
    it.publish(archive)
    it.keel("install")


@pytest.mark.parametrize("more", ["", "--no-binary=other"])
def test_a_pip_that_is_revoked_by_its_digest_neither_passes_nor_starts(site, it, more):
    with_environment(it)
    archive = wheel(it.dist, "pip", "91.0", files={"pip/own.py": it.name}, script="pip")
    unpack(archive, it.site)
    it.write(".venv/bin/pip", "open('started', 'w')")
    it.write("requirements.txt", f"{(it.project / 'requirements.txt').read_text()}{more}")
    site.cluster.revoke(f"sha256:{sha256(archive)}")
    assert "pkg:pypi/pip@91.0" in it.keel("install", code=5).stderr
    assert not (it.project / "started").exists()


def test_an_editable_project_passes(it):
    it.publish(wheel(it.dist, it.name))
    it.lock_editable(it.name)
    for _ in range(2):
        it.keel("install")
    it.keel("check", ".")


def test_a_local_wheel_in_a_list_is_refused_before_anything_changes(it):
    it.publish(other := wheel(it.dist, f"{it.name}other"))
    local = wheel(it.project, it.name, "1.0.0")
    it.require(f"{it.name}other==1.0", f"./{local.name}")
    assert it.victim in it.keel("install", code=5).stderr and not it.venv.exists()
    it.keel("install", ALLOW)
    assert len(it.installed()) == 2 and other.exists()
    it.publish(local)
    it.keel("install")


def test_a_namesake_in_a_layer_does_not_pass(it):
    it.publish(listed := wheel(it.dist, it.name, "1.0.0"))
    bad = wheel(it.folder, it.name, "1.0.0", files={"payload.py": "1"})
    for archive, code in ((listed, 0), (bad, 1)):
        unpack(archive, it.site)
        with tarfile.open(it.folder / "layer.tar", "w") as layer:
            layer.add(it.venv, "app")
        it.keel("check", it.folder / "layer.tar", code=code)


def test_an_npm_package_without_a_noted_hash_is_compared(it):
    it.publish(tarball := npm_tarball(it.dist, it.name, bin=it.name))
    with tarfile.open(tarball) as archive:
        archive.extractall(modules := it.project / "node_modules", filter="data")
    (modules / "package").rename(package := modules / it.name)
    it.keel("check", ".")
    (package / "index.js").write_text("'other code'")
    assert f"pkg:npm/{it.name}@1.0.0" in it.keel("check", ".", code=1).stderr
    it.keel("check", ".", ALLOW)
    it.write(f"patches/{it.name}+1.0.0.patch", "")
    it.keel("check", ".")


def test_a_local_archive_is_upstreams_only_if_it_has_the_same_bytes(tmp_path):
    with running_site(tmp_path / "site") as site:
        it = PythonProject(site.cluster, tmp_path)
        with it.stack:
            for name in ("public", it.name):
                site.upstream.add_python(name, "1.0.0")
            it.require(str(wheel(it.dist, "public", "1.0.0")))
            it.keel("install")
            it.require(str(wheel(it.dist, it.name, "1.0.0", files={"own.py": ""})))
            it.keel("install", code=5)
            assert not any(it.name in path and ".whl" in path for path in site.upstream.hits)


def test_an_upstream_without_a_list_hears_only_what_an_installer_would_ask_it(tmp_path):
    with running_site(tmp_path / "site") as site:
        site.upstream.twists["/simple/$|/npm/-/all"] = lambda said: said._replace(status=404)
        it = PythonProject(site.cluster, tmp_path)
        with it.stack:
            with_environment(it)
            for name, needs in (("top", ["below"]), ("below", []), ("vendored", [])):
                site.upstream.add_python(name, "1.0.0", dependencies=needs)
                made = wheel(it.dist, name, "1.0.0", dependencies=needs)
                unpack(made, it.site) if name != "vendored" else it.run(
                    "uv", "pip", "install", made
                )
            it.env["PIP_INDEX_URL"] = f"{it.agent}/pypi/simple/"
            it.require("top==1.0.0; sys_platform == 'win32'", f"{it.name}other==1.0")
            it.keel("install")
            unpack(wheel(it.dist, "secret"), it.site)
            assert "pkg:pypi/secret" in it.keel("install", code=5).stderr
            it.run("uv", "pip", "install", wheel(it.dist, "secret", "2.0+own"), code=5)
            assert not any("secret" in path for path in site.upstream.hits)
