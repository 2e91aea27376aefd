"""A stranger's file is not admitted for a package that is locked or installed with other bytes."""

import base64
import hashlib
import json
import random
import shutil
import sys
import tarfile
import zipfile

import pytest

from keelmirror.install.conditions import of_files
from keelmirror.intake.conditions import meets
from keelmirror.toolchains.scan.installed_files import hash_of_bytes
from tests.support.cluster import run
from tests.support.packages import npm_tarball, wheel
from tests.support.tools import VENV, js_path

OURS = {"files": {"ours.txt": "ours"}}


def unpacked(archive, folder):
    if archive.suffix == ".whl":
        with zipfile.ZipFile(archive) as file:
            file.extractall(folder / "site-packages")
        return folder / "site-packages"
    with tarfile.open(archive) as file:
        file.extractall(folder / "node_modules", filter="data")
    (folder / "node_modules/package").rename(folder / "node_modules" / archive.name.split("-")[0])
    return folder / "node_modules"


@pytest.mark.parametrize("kind", ["npm", "pypi", "unhashed"])
def test_a_check_admits_only_what_is_installed(site, upstream, tmp_path, kind):
    build = npm_tarball if kind == "npm" else wheel
    for name in (ours := f"ours{kind}", public := f"public{kind}"):
        if kind == "npm":
            upstream.add_npm(name)
        else:
            upstream.add_python(name, listed={"hashes": {}} if kind == "unhashed" else {})
    version = "1.0.0" if kind == "npm" else "1.0"
    site.keel("check", unpacked(build(tmp_path, public, version), tmp_path / "a"))
    site.keel(
        "check", unpacked(own := build(tmp_path, ours, version, **OURS), tmp_path / "b"), code=1
    )
    site.keel("publish", own)


@pytest.mark.parametrize("command", ["install", "npm", "pip", "uv"])
def test_an_install_admits_only_what_is_locked(site, upstream, tmp_path, command):
    name, project = f"locked{command}", site.folder()
    if command in ("pip", "uv"):
        upstream.add_python(name)
        digest = hashlib.sha256((own := wheel(tmp_path, name, **OURS)).read_bytes()).hexdigest()
        (project / "needs.txt").write_text(f"{name}==1.0 --hash=sha256:{digest}")
        program = (sys.executable, "-m") if command == "pip" else (VENV / "bin/uv",)
        python = ("--python", sys.executable) * (command == "uv")
        words = "run", "--", *program, "pip", "install", *python, "--target=out", "-r", "needs.txt"
    else:
        upstream.add_npm(name)
        digest = hashlib.sha512((own := npm_tarball(tmp_path, name, **OURS)).read_bytes()).digest()
        top = {"dependencies": {name: "1.0.0"}}
        locked = {"version": "1.0.0", "integrity": f"sha512-{base64.b64encode(digest).decode()}"}
        locked["resolved"] = f"{upstream.url}/npm/{name}/-/{name}-1.0.0.tgz"
        lock = {"lockfileVersion": 3, "packages": {"": top, f"node_modules/{name}": locked}}
        (project / "package.json").write_text(json.dumps(top))
        (project / "package-lock.json").write_text(json.dumps(lock))
        words = ("install",) if command == "install" else ("run", "--", "npm", "ci")
    options = {"cwd": project, "env": {"PATH": js_path(tmp_path / "js"), "HOME": str(tmp_path)}}
    options["env"]["npm_config_registry"] = f"{upstream.url}/npm/"
    failed = site.keel(*words, code=None, **options)
    assert failed.returncode and (command != "install" or "lockfile's hash" in failed.stderr)
    site.keel("publish", own)
    site.agent.catch_up()
    site.keel(*words, **options)


def test_uv_goes_back_from_a_patched_wheel_to_the_public_release(site, upstream, tmp_path):
    upstream.add_python("unpatched")
    project, own = site.folder(), wheel(tmp_path, "unpatched", **OURS)
    plain = '[project]\nname = "app"\nversion = "1"\ndependencies = ["unpatched==1.0"]\n'
    source = f'[tool.uv.sources]\nunpatched = {{path = "{own}"}}\n'
    uv, env = VENV / "bin/uv", {"HOME": str(tmp_path), "UV_PYTHON": sys.executable}
    env["UV_DEFAULT_INDEX"] = f"{upstream.url}/simple"
    (project / "pyproject.toml").write_text(plain + source)
    run([uv, "lock", "--offline"], cwd=project, env=env)
    (project / "pyproject.toml").write_text(plain)
    own.unlink()
    site.keel("run", "--", uv, "sync", cwd=project, env=env)


@pytest.mark.parametrize("seed", range(20))
def test_installed_files_meet_an_archive_exactly_if_it_has_them(tmp_path, seed):
    rng = random.Random(seed)
    packed, installed = (
        {name: rng.choice("xyz") for name in rng.sample("abcd", count)} for count in (3, 2)
    )
    may_add, archive = rng.random() < 0.5, npm_tarball(tmp_path, "lib", files=packed)
    files = {name: [hash_of_bytes(text.encode())] for name, text in installed.items()}
    counted = {text for name, text in installed.items() if name in packed or not may_add}
    assert meets(of_files(files, may_add=may_add), archive, archive.name) == (
        counted <= {*packed.values()}
    )


@pytest.mark.parametrize("behavior", ["throw", "ignore"])
def test_yarn_4_needs_no_locked_address_while_it_checks_its_checksums(
    site, team, tmp_path, behavior
):
    name, project = f"@moved/{behavior}", site.folder()
    team.add_npm(name, at=f"/npm/{name}/-/{name}-1.0.0.tgz")
    (project / "package.json").write_text(
        json.dumps({"name": "app", "dependencies": {name: "1.0.0"}})
    )
    (project / "yarn.lock").touch()
    (project / ".yarnrc.yml").write_text(
        "nodeLinker: node-modules\nunsafeHttpWhitelist: [127.0.0.1]\nenableTelemetry: false\n"
        f"npmMinimalAgeGate: 0\nchecksumBehavior: {behavior}\nhttpRetry: 0\n"
    )
    env = {"PATH": js_path(tmp_path / "js", "yarn4"), "HOME": str(tmp_path)}
    old = {"YARN_NPM_REGISTRY_SERVER": f"{team.url}/npm", "YARN_ENABLE_IMMUTABLE_INSTALLS": "false"}
    run(["yarn", "install", "--mode=update-lockfile"], env=env | old, cwd=project)
    assert "__archiveUrl" in (project / "yarn.lock").read_text()
    site.upstream.add_npm(name)
    site.fetch(f"pkg:npm/{name}@1.0.0")
    team.server.shutdown(), team.server.server_close()
    env["HOME"] = str(site.folder())
    done = site.keel("install", cwd=project, env=env, code=None)
    is_installed = (project / "node_modules" / name / "package.json").exists()
    assert (done.returncode == 0) == is_installed == (behavior == "throw"), done.output


def test_an_installed_name_goes_upstream_only_if_that_lists_it(site, upstream, tmp_path):
    upstream.add_python("listed")
    for name in ("listed", "secret"):
        folder = unpacked(wheel(tmp_path, name), tmp_path / "layer")
    (tmp_path / "layer/pyvenv.cfg").write_text("home = /usr/bin")
    layer = shutil.make_archive(tmp_path / "image-layer", "tar", folder.parent)
    for path in (folder, layer):
        said = site.keel("check", path, code=1).stderr
        assert "pkg:pypi/secret" in said and "pkg:pypi/listed" not in said
    assert not [it for it in upstream.hits if "secret" in it]
