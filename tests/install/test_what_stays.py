"""`keel install` succeeds only if nothing that the tree holds afterwards is stopped."""

import json
import os
import sys
import tarfile
import zipfile
from pathlib import Path

import pytest

from tests.support.js_projects import edited, running_site
from tests.support.late_stops import revoke_during
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.python_projects import SITE, PythonProject
from tests.support.pythons import sha256


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("site")) as site:
        yield site


@pytest.fixture
def it(site, tmp_path):
    project = PythonProject(site.cluster, tmp_path)
    with project.stack:
        yield project


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_a_revoked_release_in_lib64_does_not_pass(it, installer):
    it.publish(bad := wheel(it.dist, it.name, "1.0.0"), wheel(it.dist, it.name, "2.0.0"))
    it.plain(sys.executable, "-m", "venv", "--without-pip", it.venv)
    (it.venv / "lib64").unlink()
    with zipfile.ZipFile(bad) as archive:
        archive.extractall(lib64 := it.venv / SITE.replace("lib", "lib64", 1))
    it.revoke()
    (it.lock if installer == "uv" else it.require)(f"{it.name}==2.0.0")
    said = it.keel("install", code=None)
    assert "second site folder" in said.stderr and "Verified" not in said.stdout
    assert said.returncode == (3 if (lib64 / it.name).exists() else 0)


@pytest.mark.parametrize("line", ["a wheel", "an sdist", "no pin"])
@pytest.mark.parametrize("options", [[], ["--no-agent"]])
def test_a_revoked_package_that_no_requirement_names_and_no_record_lists_does_not_pass(
    it, line, options
):
    other = f"{it.name}other"
    it.publish(wheel(it.dist, it.name, "1.0.0"))
    it.publish((sdist if line == "an sdist" else wheel)(it.dist, other))
    it.require(f"{it.name}==1.0.0")
    it.keel("install")
    it.revoke()
    (record := next(it.site.glob("*.dist-info/RECORD"))).rename(kept := it.dist / "RECORD")
    it.require(other if line == "no pin" else f"{other}==1.0")
    assert it.victim in it.keel("install", *options, code=3).stderr
    assert len(it.installed()) == 1 or line != "a wheel"
    kept.rename(record)
    it.plain("uv", "pip", "uninstall", it.name)
    it.keel("install", *options)


@pytest.mark.parametrize(
    ("installer", "place"),
    [
        ("pnpm", "packages/lib/node_modules/{}"),
        ("pnpm10", "packages/lib/node_modules/{}"),
        ("pnpm", "packages/lib/node_modules/@old/alias"),
        ("pnpm", "packages/lib/node_modules/outer/node_modules/{}"),
        ("pnpm", "packages/node_modules/{}"),
        ("npm", "packages/node_modules/{}"),
    ],
)
def test_a_revoked_package_that_a_member_would_load_does_not_pass(site, tmp_path, installer, place):
    with site.project(tmp_path, installer) as app:
        with edited(app.project / "package.json") as manifest:
            del manifest["scripts"]
        app.publish(tarball := npm_tarball(app.dist, app.name))
        with tarfile.open(tarball) as archive:
            archive.extractall(app.dist, filter="data")
        (left := app.project / place.format(app.name)).parent.mkdir(parents=True)
        (app.dist / "package").rename(left)
        app.keel("install", "--ignore-scripts")
        site.cluster.revoke(victim := f"pkg:npm/{app.name}@1.0.0")
        if place.startswith("packages/lib/"):
            assert f"took out {victim}" in app.keel("install", "--ignore-scripts").stderr
            assert not left.exists()
        else:  # no installer fills that folder
            said = app.keel("install", "--ignore-scripts", code=3).stderr
            assert victim in said and f"delete {left}" in said
            assert json.loads((left / "package.json").read_text())["name"] == app.name


@pytest.mark.parametrize("is_linked", [False, True])
def test_an_earlier_pythons_folder_counts_only_if_it_is_still_searched(it, is_linked):
    it.publish(bad := wheel(it.dist, it.name, "1.0.0"), wheel(it.dist, f"{it.name}other"))
    it.plain(sys.executable, "-m", "venv", "--without-pip", it.venv)
    with zipfile.ZipFile(bad) as archive:
        archive.extractall(earlier := it.venv / "lib/python3.6/site-packages")
    if is_linked:
        it.site.rmdir()
        it.site.symlink_to(earlier)
    it.revoke()
    it.require(f"{it.name}other==1.0")
    it.keel("check", it.venv, code=3)
    assert (f"took out {it.victim}" in it.keel("install").stderr) == is_linked
    assert (earlier / it.name).exists() != is_linked
    it.keel("check", it.venv, code=0 if is_linked else 3)


def with_environment(it):
    it.publish(other := wheel(it.dist, f"{it.name}other"))
    it.require(f"{it.name}other==1.0 --hash=sha256:{sha256(other)}")
    it.keel("install")


def unpack(path, folder):
    with zipfile.ZipFile(path) as archive:
        archive.extractall(folder)


@pytest.mark.parametrize(
    "way", ["path", "addsitedir", "system", "egg", "egg elsewhere", "first", "wheel"]
)
def test_a_revoked_package_anywhere_on_the_import_path_does_not_pass(it, way):
    with_environment(it)
    it.publish(bad := wheel(it.dist, it.name, "1.0.0"), wheel(it.dist, it.name, "2.0.0"))
    base, egg = it.dist / "base", f"{it.name}-1.0.0-py3.11.egg"
    folder = {"egg": it.site / egg, "egg elsewhere": base / egg}.get(way, base / SITE)
    unpack(bad, folder)
    if way == "system":
        (base / "bin").mkdir()
        for entry in Path(os.__file__).parent.iterdir():
            if entry.name != "site-packages":
                (folder.parent / entry.name).symlink_to(entry)
        it.write(".venv/pyvenv.cfg", f"home = {base}/bin\ninclude-system-site-packages = true\n")
    else:
        line = f"import site; site.addsitedir('{folder}')" if way == "addsitedir" else folder
        line = {"first": f"import sys; sys.path.insert(0, '{folder}')", "wheel": bad}.get(way, line)
        (it.site / "more.pth").write_text(f"{line}\n")
    it.python(f"import {it.name}")
    it.keel("install")
    it.revoke()
    assert it.victim in it.keel("install", code=3).stderr
    assert it.victim in it.keel("check", ".", code=3).stderr
    if way == "first":
        unpack(wheel(it.dist, it.name, "2.0.0"), it.site)
        it.keel("check", ".", code=3)
    if way in ("path", "addsitedir"):  # the environment's own release hides it
        it.require(f"{it.name}==2.0.0")
        it.keel("install")
        it.keel("check", ".")


@pytest.mark.parametrize("options", [[], ["--no-agent"]])
@pytest.mark.parametrize("goes_to_pip", [False, True])
def test_an_unlisted_wheel_is_named_and_its_digest_counts_once_it_is_listed(
    site, it, options, goes_to_pip
):
    it.allow_unknown_files()
    with_environment(it)
    file = site.upstream.add_python(it.name, "1.0.0")
    unpack(wheel(it.dist, it.name, "1.0.0"), it.site)
    site.cluster.revoke(f"sha256:{file['hashes']['sha256']}")
    if goes_to_pip:
        it.require(f"{it.name}other")
    assert f"{it.victim}, so they were judged by name" in it.keel("install", *options).stderr
    assert not any(f"/{it.name}/" in f"{path}/" for path in site.upstream.hits)
    it.keel("check", ".", code=3)
    assert f"took out {it.victim}" in it.keel("install", *options).stderr
    assert not (it.site / it.name).exists()


@pytest.mark.parametrize("where", ["variable", "include", "another list"])
def test_the_name_of_a_private_package_that_stays_does_not_go_upstream(site, it, where):
    with_environment(it)
    unpack(wheel(it.dist, private := f"{it.name}private"), it.site)
    index = f"{it.serve(it.dist)}/simple"
    if where == "variable":
        it.env["PIP_EXTRA_INDEX_URL"] = index
    elif where == "another list":
        it.write("requirements-dev.txt", f"--index-url {index}\n")
        it.keel("check", ".venv", "--allow-unknown-files")
    else:
        it.write("lists/index.txt", f"--extra-index-url {index}\n")
        it.require("-r lists/index.txt", (it.project / "requirements.txt").read_text())
    assert private in it.keel("install", code=5).stderr
    assert private in it.keel("install", "--allow-unknown-files").stderr
    assert not any(private in path for path in site.upstream.hits)


@pytest.mark.parametrize("record", ["~{tail}-1.0.0.dist-info", "{name}.egg-info"])
def test_a_revoked_package_whose_record_is_misnamed_does_not_pass(it, record):
    with_environment(it)
    it.publish(bad := wheel(it.dist, it.name, "1.0.0"))
    unpack(bad, it.site)
    info = it.site / record.format(name=it.name, tail=it.name[1:])
    (it.site / f"{it.name}-1.0.0.dist-info").rename(info)
    (info / "PKG-INFO").write_bytes((info / "METADATA").read_bytes())
    it.revoke()
    assert it.victim in it.keel("install", code=3).stderr
    it.keel("check", ".", code=3)
    if record.startswith("~"):  # pip's next step
        (it.site / it.name).rename(it.site / f"~{it.name[1:]}")
        it.keel("install")
        it.keel("check", ".")


def test_a_staging_folder_that_an_earlier_release_has_left_is_removed(it):
    it.write(".keel-staging-venv/tree/pyvenv.cfg", "")
    with_environment(it)
    assert not [*it.project.glob(".keel-staging*")]


@pytest.mark.parametrize(
    ("installer", "files", "question"),
    [
        ("pdm", ["pdm.lock", "pyproject.toml"], "info --python"),
        ("pipenv", ["Pipfile.lock", "Pipfile"], "--py"),
    ],
)
def test_a_revoked_package_that_another_installer_keeps_does_not_pass(
    it, installer, files, question
):
    """Like the real ones, this stand-in opens no file of a package that is up to date."""
    it.publish(bad := wheel(it.dist, it.name, "1.0.0"))
    it.plain(sys.executable, "-m", "venv", "--without-pip", root := it.dist / "elsewhere")
    unpack(bad, root / SITE)
    for name in files:
        it.write(name, "")
    it.write(f"bin/{installer}", f'#!/bin/sh\n[ "$*" != "{question}" ] || echo {root}/bin/python\n')
    (it.project / "bin" / installer).chmod(0o755)
    it.env["PATH"] = f"{it.project}/bin:{it.env['PATH']}"
    it.keel("install")
    it.revoke()
    with (it.project / "bin" / installer).open("a") as script:
        script.write(f"[ -e unneeded ] || [ -e {root / SITE / it.name} ]\n")
    assert it.victim in it.keel("install", code=3).stderr
    it.write("unneeded", "")
    assert f"took out {it.victim}" in it.keel("install").stderr
    assert not (root / SITE / it.name).exists()


def test_a_revoked_package_that_pdm_keeps_outside_of_an_environment_does_not_pass(it):
    it.publish(bad := wheel(it.dist, it.name, "1.0.0"))
    unpack(bad, it.project / "__pypackages__/3.11/lib")
    for name in ("pdm.lock", "pyproject.toml", "system/bin/python"):
        it.write(name, "")
    it.write("bin/pdm", f"#!/bin/sh\necho {it.project}/system/bin/python\n")
    (it.project / "bin/pdm").chmod(0o755)
    it.env["PATH"] = f"{it.project}/bin:{it.env['PATH']}"
    it.keel("install")
    it.revoke()
    assert it.victim in it.keel("install", code=3).stderr


@pytest.mark.parametrize(
    ("stopped", "code", "left"),
    [("new", 3, ["old"]), ("old", 0, ["new"]), ("other", 0, ["new", "old"])],
)
def test_a_stop_counts_that_comes_while_what_stays_is_compared(it, stopped, code, left):
    it.publish(*(wheel(it.dist, it.name + name) for name in ("new", "old", "other")))
    it.plain(sys.executable, "-m", "venv", "--without-pip", it.venv)
    it.plain("pip", "--python", it.venv, "install", "--no-index", "-f", it.dist, f"{it.name}old")
    it.require(f"{it.name}new==1.0")
    ended, said = revoke_during("comparing", it, f"pkg:pypi/{it.name}{stopped}@1.0")
    assert (ended, it.installed()) == (code, [f"{it.name}{name}-1.0" for name in left]), said
