"""`keel check` clears only what it has judged, and nothing that an install refuses as stopped."""

import json
import random
import signal
import sys
import tempfile
import zipfile
from hashlib import sha256

import pytest

from tests.intake.test_check_origins import install
from tests.support.packages import npm_tarball, sdist, tar_bytes, wheel
from tests.support.python_projects import LINUX, SITE, PythonProject
from tests.support.upstream import as_json

GETS_A_SIGNAL = """
import os, sys
from keelmirror.cli import main
number = int(sys.argv.pop(1))
def hook(event, arguments):
    if event == "open" and "/.keel-" in str(arguments[0]) and "-2.0-" in str(arguments[0]):
        os.kill(os.getpid(), number)
sys.addaudithook(hook)
main()
"""


@pytest.fixture
def it(site, tmp_path):
    project = PythonProject(site.cluster, tmp_path)
    with project.stack:
        yield project


def unpack(path, folder):
    with zipfile.ZipFile(path) as archive:
        archive.extractall(folder)


@pytest.mark.parametrize("seed", range(16))
def test_it_never_clears_a_pin_that_the_install_refuses(site, it, seed):
    chance = random.Random(seed)
    version = chance.choice(["1.0", "1.0+cpu"])
    tags = chance.sample(["py3-none-any", f"py3-none-{LINUX}", "sdist"], chance.choice([1, 1, 2]))
    files = [
        site.upstream.add_python(it.name, version, build=sdist)
        if tag == "sdist"
        else site.upstream.add_python(it.name, version, tag=tag)
        for tag in (*tags, *["py3-none-win_amd64"] * chance.randint(0, 1))
    ]
    digest = files[0]["hashes"]["sha256"]
    hashes = chance.choice(["", "", f" --hash=sha256:{digest}"])
    it.require(f"{it.name}=={chance.choice(['1.0', '1.0.0'])}{hashes}")
    release = f"pkg:pypi/{it.name}@{version}"
    if is_fetched := chance.random() < 0.5:
        it.keel("fetch", release, "--to", it.dist)
        it.keel("check", ".")
    site.cluster.revoke(release if is_fetched and chance.random() < 0.5 else f"sha256:{digest}")
    code = it.keel("check", ".", code=None).returncode
    installed = it.keel("install", "--no-agent", code=None)
    assert code == 3 or installed.returncode == 0, installed.output


@pytest.mark.parametrize("taken_down", ["the version", "the project"])
def test_an_installed_wheel_that_upstream_lacks_is_not_called_clean(site, it, taken_down):
    if taken_down == "the version":
        site.upstream.add_python(it.name, "0.9")
    unpack(wheel(it.dist, it.name), it.site)
    assert it.name in it.keel("check", ".", code=1).stderr
    assert it.name in it.keel("check", ".", "--allow-unknown-files").stdout


@pytest.mark.parametrize("where", ["lists/base.txt", "lists/production.txt", "tools.txt"])
def test_no_requirement_goes_upstream_if_a_list_nearby_names_another_index(site, it, where):
    it.write("lists/base.txt", f"{it.name}==1.0\n")
    with (it.project / where).open("a") as file:
        file.write(f"--extra-index-url {it.serve(it.dist)}/simple\nother==1.0\n")
    assert it.name in it.keel("check", ".", code=1).stderr
    it.keel("check", ".", "--allow-unknown-files")
    assert not any(it.name in path for path in site.upstream.hits)


def test_an_environment_in_memory_is_searched(it):
    it.publish(path := wheel(it.dist, it.name, "1.0.0"))
    it.revoke()
    it.require("")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        it.venv.symlink_to(memory)
        unpack(path, it.site)
        it.keel("check", ".", code=3)


@pytest.mark.parametrize("filename", ["layer.tar.gz", "app-1.0.tar.gz"])
def test_an_environment_in_an_unpacked_sdist_is_searched_in_an_archive_too(it, filename):
    it.publish(path := wheel(it.dist, it.name, "1.0.0"))
    with zipfile.ZipFile(path) as archive:
        files = {f"app/.venv/{SITE}/{name}": archive.read(name) for name in archive.namelist()}
    files["app/PKG-INFO"] = "Name: app\nVersion: 1.0\n"
    (it.project / filename).write_bytes(tar_bytes(files))
    it.keel("check", filename)
    it.revoke()
    it.keel("check", filename, code=3)


def test_a_plain_file_is_found_in_a_folder_and_in_an_archive(site, it):
    urls = [f"pkg:generic/{it.name}@{version}" for version in ("1.0", "2.0")]
    for url in urls:
        (it.dist / "tool").write_text(url)
        site.cluster.keel("publish", it.dist / "tool", "--as", url)
    it.keel("fetch", *urls, "--to", "tools")
    it.require("")
    layer = it.dist / "layer.tar.gz"
    layer.write_bytes(tar_bytes({"bin/tool": urls[0], "requirements.txt": "other==1"}))
    assert list(it.keel("check", ".", "--json").json["checked"]) == ["requirements.txt"]
    site.cluster.revoke(urls[0])
    assert f"tools/{it.name}-1.0-tool has" in it.keel("check", ".", code=3).stderr
    it.keel("check", layer, code=3)


@pytest.mark.parametrize(
    "qualifiers", ["", "?repository_url=images.test%2Fteam%2Fweb", "?os=linux"]
)
def test_an_image_in_a_list_is_judged_by_its_digest(site, it, qualifiers):
    digest = sha256(it.name.encode()).hexdigest()
    component = {"type": "container", "purl": f"pkg:oci/web@sha256%3A{digest}{qualifiers}"}
    it.write("bom.json", json.dumps({"bomFormat": "CycloneDX", "components": [component]}))
    it.keel("check", ".")
    site.cluster.revoke(f"sha256:{digest}")
    it.keel("check", ".", code=3)


@pytest.mark.parametrize(
    ("lines", "code"),
    [
        (["-c constraints.txt", "{name}"], 3),
        (["{name}top==1.0"], 3),
        (["{name}==1.0", "{name}top"], 3),
        (["{name}", "{name}top"], 3),
        (["{name}==7", "{name}top"], 1),
        (["{name}", "{name}top==7"], 1),
    ],
)
def test_pip_failing_for_want_of_a_revoked_version_gives_exit_3(site, it, lines, code):
    it.publish(wheel(it.dist, it.name, "0.9"), wheel(it.dist, it.name, "1.0.0"))
    it.publish(wheel(it.dist, f"{it.name}top", dependencies=[f"{it.name}==1.0.0"]))
    it.revoke()
    it.write("constraints.txt", f"{it.name}==1.0.0\n")
    it.require(*(line.format(name=it.name) for line in lines))
    it.keel("install", code=code)


def test_pip_failing_for_want_of_a_revoked_local_build_gives_exit_3(site, it):
    it.publish(wheel(it.dist, it.name, "1.0+cpu"), wheel(it.dist, f"{it.name}other"))
    site.cluster.revoke(f"pkg:pypi/{it.name}@1.0+cpu")
    it.require(f"{it.name}==1", f"{it.name}other")
    it.keel("install", code=3)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_fetch_that_is_ended_leaves_nothing_behind(it, number):
    it.publish(*(paths := [wheel(it.dist, it.name, version) for version in ("1.0", "2.0")]))
    words = ["fetch", *(f"pkg:pypi/{it.name}@{n}.0" for n in (1, 2)), "--to", "."]
    it.plain(sys.executable, "-c", GETS_A_SIGNAL, int(number), *words, code=-number)
    whole = [path.name for path in paths]
    if number == signal.SIGTERM:
        assert sorted(path.name for path in it.project.iterdir()) in ([], whole)
    it.keel(*words)
    assert sorted(path.name for path in it.project.iterdir()) == whole


SCRIPT = '# /// script\n# dependencies = ["{pin}"]\n# [[tool.uv.index]]\n# url = "{url}"\n# ///\n'
PIP_CONF = "[global]\nindex-url = {url}\n"


@pytest.mark.parametrize("is_public", [False, True])
@pytest.mark.parametrize(
    "files",
    [
        {"web/requirements.txt": "-r ../common/index\n{pin}\n", "common/index": "-i {url}\n"},
        {"web/requirements.txt": "-i {url}\n-r ../a/base.txt\n", "a/base.txt": "{pin}\n"},
        {
            "web/requirements.txt": "-c ../a/index.txt\n-r ../b/base.txt\n",
            "a/index.txt": "-i {url}\n",
            "b/base.txt": "{pin}\n",
        },
        {"web/requirements.txt": "{pin}\n", ".venv/pip.conf": PIP_CONF},
        {"requirements.txt": "{pin}\n", ".env311/pip.conf": PIP_CONF},
        {"lists/requirements.txt": "{pin}\n", "env/pip.conf": PIP_CONF, "env/pyvenv.cfg": ""},
        {"job.py": SCRIPT},
    ],
)
def test_a_pin_goes_upstream_only_if_its_index_is_public(site, it, files, is_public):
    url = "https://pypi.org/simple" if is_public else f"{it.serve(it.dist)}/simple"
    for path, text in files.items():
        it.write(path, text.format(pin=f"{it.name}==1.0", url=url))
    it.keel("check", ".", code=0 if is_public else 1)
    it.keel("check", ".", "--allow-unknown-files")
    assert any(it.name in path for path in site.upstream.hits) == is_public


def test_a_file_too_large_to_be_published_is_named_as_skipped(it):
    it.require("")
    with (disk := it.project / "disk.raw").open("wb") as file:
        file.truncate((16 << 30) + 1)
    try:
        (skipped,) = it.keel("check", ".", "--json").json["skipped"]
    finally:
        disk.unlink()
    assert skipped["path"] == "disk.raw" and "over 16 GiB" in skipped["cause"]


def test_an_sdist_does_not_excuse_a_revoked_wheel_and_stays_installable(site, it):
    it.publish(bad := wheel(it.dist, it.name, tag=f"py3-none-{LINUX}"), sdist(it.dist, it.name))
    it.require(f"{it.name}==1.0")
    site.cluster.revoke(f"sha256:{sha256(bad.read_bytes()).hexdigest()}")
    it.keel("check", ".", code=3)
    it.keel("install")


@pytest.mark.parametrize("filename", ["app-1.0.tar.gz", "backup-2027.tar.gz"])
@pytest.mark.parametrize("place", ["vendor", SITE, f"backend/.venv/{SITE}", "wheels"])
def test_packages_in_an_archive_that_looks_like_an_sdist_are_found(it, filename, place):
    it.publish(path := wheel(it.dist, it.name, "1.0.0"))
    with zipfile.ZipFile(path) as archive:
        files = {f"app-1.0/{place}/{name}": archive.read(name) for name in archive.namelist()}
    if place == "wheels":
        files = {f"app-1.0/wheels/{path.name}": path.read_bytes()}
    files["app-1.0/PKG-INFO"] = "Name: app\nVersion: 1.0\n"
    (it.project / filename).write_bytes(tar_bytes(files))
    it.keel("check", filename)
    it.revoke()
    it.keel("check", filename, code=3)


def test_a_plain_file_among_installed_packages_is_found(site, it):
    places = ["node_modules", "node_modules/.bin", "node_modules/.cache/a", f".venv/{SITE}/tools"]
    (it.dist / "tool").write_text(url := f"pkg:generic/{it.name}@1.0")
    site.cluster.keel("publish", it.dist / "tool", "--as", url)
    for place in places:
        it.write(f"{place}/tool", url)
    it.keel("check", ".")
    site.cluster.revoke(url)
    said = it.keel("check", ".", code=3).stderr
    assert all(f"{place}/tool has" in said for place in places), said


def lay_unrecorded(it):
    it.write(
        f"node_modules/{it.name}/package.json", json.dumps({"name": it.name, "version": "1.0.0"})
    )


@pytest.mark.parametrize("has_notes", [False, True])
def test_revoked_bytes_in_a_tree_without_hashes_are_found(site, it, has_notes):
    data = npm_tarball(it.dist, it.name).read_bytes()
    url = site.upstream.add_npm(it.name, data=data)["dist"]["tarball"]
    lay_unrecorded(it)
    if has_notes:
        notes = {"lockfileEntries": {f"{it.name}@^1": url}}
        it.write("node_modules/.yarn-integrity", json.dumps(notes))
    site.cluster.revoke(f"sha256:{sha256(data).hexdigest()}")
    it.keel("check", "node_modules", code=3)


def test_an_unrecorded_package_that_upstream_lacks_is_not_called_clean(it):
    lay_unrecorded(it)
    assert it.name in it.keel("check", "node_modules", code=1).stderr


@pytest.mark.parametrize(
    ("path", "text"),
    [
        (".npmrc", "registry=URL"),
        (".yarnrc.yml", "npmRegistryServer: URL"),
        ("bunfig.toml", '[install]\nregistry = "URL"'),
        (
            "node_modules/.yarn-integrity",
            '{"lockfileEntries": {"NAME@1": "URL/NAME/-/NAME-1.0.0.tgz"}}',
        ),
        (
            "yarn.lock",
            '# yarn lockfile v1\nNAME@1:\n  version "1.0.0"\n'
            '  resolved "URL/NAME/-/NAME-1.0.0.tgz"\n',
        ),
    ],
)
def test_an_unrecorded_package_of_another_registry_does_not_go_upstream(site, it, path, text):
    lay_unrecorded(it)
    it.write(path, text.replace("NAME", it.name).replace("URL", it.serve(it.dist)))
    assert it.name in it.keel("check", "node_modules", code=1).stderr
    assert it.name in it.keel("check", "node_modules", "--allow-unknown-files").stdout
    assert not any(it.name in path for path in site.upstream.hits)


@pytest.mark.parametrize(
    ("index", "value", "is_public"),
    [
        ("${INDEX}", "", False),
        ("${INDEX}", "https://team.test/simple", False),
        ("${INDEX}", "https://pypi.org/simple", True),
        ("https://${INDEX}@pypi.org/simple", "", True),
    ],
)
def test_an_index_in_a_variable_counts_as_its_value_or_as_private(
    site, it, index, value, is_public
):
    it.require(f"--index-url {index}", f"{it.name}==1.0")
    it.keel("check", ".", "--allow-unknown-files", env={"INDEX": value})
    assert any(it.name in path for path in site.upstream.hits) == is_public


@pytest.mark.parametrize(
    "place",
    [
        "packages/a/node_modules",
        "node_modules/outer/test/node_modules",
        "node_modules/outer/node_modules",
        "lib/node_modules",
    ],
)
def test_a_package_that_may_be_no_download_does_not_go_upstream(site, it, place):
    if place.startswith("packages"):
        it.write("package.json", '{"workspaces": ["packages/*"]}')
    it.write(f"{place}/{it.name}/package.json", json.dumps({"name": it.name, "version": "1.0.0"}))
    it.keel("check", ".", code=0 if "/test/" in place else 1)  # test data is no installed package
    assert it.name in it.keel("check", ".", "--allow-unknown-files").stdout
    assert not any(it.name in path for path in site.upstream.hits)


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_an_installed_local_tarball_needs_the_option_and_does_not_go_upstream(site, it, installer):
    needs = {it.name: f"file:{npm_tarball(it.dist, it.name)}"}
    it.keel("check", app := install(it.folder, site.upstream, needs, installer), code=1)
    it.keel("check", app, "--allow-unknown-files")
    assert not any(it.name in path for path in site.upstream.hits)


def test_made_up_packages_in_an_sdist_are_no_fault(site, it):
    files = {f"app-1.0/tests/{it.name}-0.1.dist-info/METADATA": f"Name: {it.name}\nVersion: 0.1\n"}
    files["app-1.0/PKG-INFO"] = "Name: app\nVersion: 1.0\n"
    (it.project / "app-1.0.tar.gz").write_bytes(tar_bytes(files))
    it.keel("check", ".")
    assert not any(it.name in path for path in site.upstream.hits)


def test_a_git_source_or_another_projects_environment_makes_no_pin_private(site, it):
    it.write("work/app/requirements.txt", f"{it.name}==1.0\n")
    it.write("work/app/pyproject.toml", '[tool.uv.sources]\na = { git = "https://team.test/a" }\n')
    it.write("other/pyvenv.cfg", "")
    it.write("other/pip.conf", PIP_CONF.format(url="https://team.test/simple"))
    it.keel("check", "work/app")
    assert any(it.name in path for path in site.upstream.hits)


@pytest.mark.parametrize(
    ("environment", "more", "start"),
    [
        ("py311", {}, "."),
        ("env", {}, "services/api"),
        ("py311", {".git/HEAD": "", "services/api/.git": "gitdir: a submodule's"}, "services"),
    ],
)
@pytest.mark.parametrize("is_installed", [False, True])
def test_an_environments_index_holds_for_what_lies_deep_in_its_project(
    site, it, environment, more, start, is_installed
):
    settings = PIP_CONF.format(url=f"{it.serve(it.dist)}/simple")
    files = {f"{environment}/pip.conf": settings, f"{environment}/pyvenv.cfg": ""}
    for path, text in (files | more).items():
        it.write(path, text)
    if is_installed:  # as by `pip install --target`
        unpack(wheel(it.dist, it.name), it.project / "services/api/vendor")
    else:
        it.write("services/api/requirements.txt", f"{it.name}==1.0\n")
    assert it.name in it.keel("check", start, "--allow-unknown-files").stdout
    assert not any(it.name in path for path in site.upstream.hits)


@pytest.mark.parametrize("is_public", [False, True])
@pytest.mark.parametrize(
    "files",
    [
        {"app/requirements.txt": "--index-url {url}\n{pin}\n"},
        {"app/requirements.txt": "{pin}\n", "etc/pip.conf": PIP_CONF},
        {"top/app/requirements.txt": "{pin}\n", "top/root/.config/pip/pip.conf": PIP_CONF},
        {
            f"opt/env/{SITE}/NAME-1.0.dist-info/METADATA": "",
            "app/pyproject.toml": '[[tool.uv.index]]\nurl = "{url}"\n',
        },
        {"app/requirements.txt": "{pin}\n", "root/.config/pip/pip.conf": PIP_CONF},
        {f"opt/env/{SITE}/NAME-1.0.dist-info/METADATA": "", "opt/env/pip.conf": PIP_CONF},
    ],
)
def test_the_settings_in_an_archive_hold_for_its_packages(site, upstream, it, files, is_public):
    url = "https://pypi.org/simple" if is_public else f"{it.serve(it.dist)}/simple"
    members = {
        path.replace("NAME", it.name): text.format(pin=f"{it.name}==1.0", url=url)
        for path, text in files.items()
    }
    (it.project / "layer.tar.gz").write_bytes(tar_bytes(members))
    # Without a list of names, only the settings keep an installed one from upstream.
    upstream.twists["/simple/"] = lambda _: as_json({"projects": []})
    it.keel("check", "layer.tar.gz", code=None if is_public else 1)
    assert any(it.name in path for path in site.upstream.hits) == is_public


@pytest.mark.parametrize(
    ("needed", "code"), [(">=1.0", 3), (">=7", 1), (">=1.0; python_version < '3'", 1)]
)
def test_a_requirement_that_pip_has_read_in_a_wheel_can_give_exit_3(site, it, needed, code):
    site.upstream.add_python(it.name, "0.9")
    site.upstream.add_python(it.name, "1.0.0")
    site.upstream.add_python(
        f"{it.name}top", dependencies=[it.name + needed, *["absent"] * (code == 1)]
    )
    it.keel("fetch", it.victim, "--to", it.dist)
    it.revoke()
    it.require(it.name, f"{it.name}top")
    it.keel("install", code=code)


@pytest.mark.parametrize("rest", ["", "pytest\n"])
def test_the_index_of_a_list_counts_even_if_none_of_that_is_installed(site, it, rest):
    unpack(wheel(it.dist, it.name), it.site)
    it.write(".venv/pyvenv.cfg", "")
    it.require(f"{it.name}==1.0")
    it.write("requirements-dev.txt", f"--extra-index-url {it.serve(it.dist)}/simple\n{rest}")
    it.keel("check", ".venv", code=1)
    assert not any(it.name in path for path in site.upstream.hits)
