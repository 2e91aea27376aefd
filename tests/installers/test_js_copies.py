"""Copies that the catalog never saw: in a project's Yarn cache, or behind Corepack."""

import hashlib
import json
import shutil
import tarfile

import pytest

from tests.support.nodes import YARNS, Js, column
from tests.support.packages import npm_tarball
from tests.support.paths import REASON
from tests.support.tools import JS_INSTALLERS, MODULES


def with_own_cache(trial, installer):
    js = Js(trial, installer)
    js.write(".yarnrc", 'yarn-offline-mirror "./mirror"\n')
    js.write(".yarnrc.yml", "enableGlobalCache: false\n")
    return js


def fill(js, dependencies):
    """Without keel, and so that the project's cache has the only copies."""
    js.manifest(dependencies)
    js.trial.plain(*js.install)
    js.delete(js.trial.user / "cache", js.trial.user / "data")
    kept = js.trial.folder / "kept"
    js.trial.dist.rename(kept)
    js.publish(f"{js.name}-unrelated")
    js.clean()
    js.trial.plain(*js.frozen)
    assert js.versions() == {"1.0.0"}, "the control did not leak"
    js.clean()
    return kept


def revoke_bytes(trial, file):
    trial.victim = f"sha256:{hashlib.sha256(file.read_bytes()).hexdigest()}"
    trial.revoke()


@pytest.mark.parametrize("installer", YARNS)
@pytest.mark.parametrize("by_url", [False, True])
def test_a_projects_cache_gives_a_package_only_once_it_is_listed(trial, installer, by_url):
    js = with_own_cache(trial, installer)
    file = npm_tarball(trial.dist, js.name)
    kept = fill(js, {js.name: f"{js.registry}{js.name}/-/{file.name}" if by_url else "1.0.0"})
    refused = trial.run(*js.frozen, code=5).stderr
    assert f"pkg:npm/{js.name}@1.0.0: unlisted" in refused and not js.versions()
    trial.publish(kept / file.name)
    trial.run(*js.frozen)
    assert js.versions() == {"1.0.0"}


@pytest.mark.parametrize("installer", YARNS)
def test_revoked_bytes_that_were_never_listed_can_only_be_removed(trial, installer):
    js = with_own_cache(trial, installer)
    file, good = npm_tarball(trial.dist, js.name), f"{js.name}-good"
    js.publish(good)
    revoke_bytes(trial, fill(js, {js.name: "1.0.0", good: "1.0.0"}) / file.name)
    # Yarn 4 keeps a zip, from which the tarball's digest cannot be had.
    code, why = (3, REASON) if installer == "yarn1" else (5, "unlisted")
    assert why in trial.run(*js.frozen, code=code).stderr and not js.versions()
    trial.run(*js.remove, js.name)
    js.clean()
    trial.run(*js.frozen)
    assert not js.versions() and js.versions(good) == {"1.0.0"}


def test_a_mirror_gives_no_other_bytes_under_a_listed_name(trial):
    js = with_own_cache(trial, "yarn1")
    trial.publish(npm_tarball(trial.folder, js.name))
    file = npm_tarball(trial.dist, js.name, files={"other.js": ""})
    kept = fill(js, {js.name: "1.0.0"})
    assert "unlisted" in trial.run(*js.frozen, code=5).stderr
    shutil.copy(kept / file.name, js.project / "mirror")  # Yarn has put its download there
    revoke_bytes(trial, kept / file.name)
    assert REASON in trial.run(*js.frozen, code=3).stderr and not js.versions()


def test_a_carried_tarball_is_judged_by_its_digest_too(trial):
    js = Js(trial, "yarn4")
    inner = npm_tarball(trial.folder, js.name)
    files, needs = {"inner.tgz": inner.read_bytes()}, {js.name: "file:inner.tgz"}
    js.publish(f"{js.name}-app", dependencies=needs, files=files)
    trial.run(*js.add, f"{js.name}-app")
    assert js.versions() == {"1.0.0"}
    revoke_bytes(trial, inner)
    js.clean()
    assert REASON in trial.run(*js.frozen, code=3).stderr
    js.start_afresh()
    assert REASON in trial.run(*js.add, f"{js.name}-app", code=3).stderr and not js.versions()


def test_the_vetted_cache_does_not_keep_a_local_tarball_past_its_revocation(trial):
    trial.allow_unknown_files()
    js = Js(trial, "yarn1")
    file = shutil.copy(npm_tarball(trial.folder, js.name), js.project)
    trial.run(*js.add, f"file:{file}")
    js.start_afresh()
    trial.run(*js.add, "--offline", js.name)
    assert js.versions() == {"1.0.0"}
    revoke_bytes(trial, js.project / file)
    js.start_afresh()
    trial.run(*js.add, "--offline", js.name, code=1)
    assert not js.versions()


def test_a_cache_that_yarns_settings_name_by_a_variable_is_judged_too(trial):
    js = Js(trial, "yarn4")
    js.write(".yarnrc.yml", "enableGlobalCache: false\ncacheFolder: ${HOME}/mine\n")
    npm_tarball(trial.dist, js.name)
    fill(js, {js.name: "1.0.0"})
    assert "unlisted" in trial.run(*js.frozen, code=5).stderr and not js.versions()


def test_pnpm_does_not_switch_to_a_revoked_version_of_itself(trial):
    js, version = Js(trial, "pnpm10"), f"10.0.0-{trial.name}"
    trial.env["PNPM_HOME"] = str(trial.user)
    tools = trial.user / f".tools/pnpm/{version}"  # laid out as pnpm does
    js.write(tools / "node_modules/pnpm/package.json", {"name": "pnpm", "version": version})
    js.write(tools / "node_modules/pnpm/bin/pnpm", "#!/bin/sh\necho it ran\n").chmod(0o755)
    (tools / "bin").symlink_to("node_modules/pnpm/bin")
    js.manifest(packageManager=f"pnpm@{version}")
    js.publish("pnpm", version)
    assert "it ran" in trial.run(*js.install).stdout
    trial.victim = f"pkg:npm/pnpm@{version}"
    trial.revoke()
    assert "it ran" in trial.plain(*js.install).stdout, "the control did not leak"
    assert REASON in trial.run(*js.install, code=3).stderr


def repack(trial, program):
    """The package of an installed program, as a tarball again. Gives its package.json."""
    folder = next(it for it in program.parents if (it / "package.json").exists())
    file = trial.dist / f"{folder.name}.tgz"
    with tarfile.open(file, "w:gz", compresslevel=1) as archive:
        archive.add(folder, "package")
    return json.loads((folder / "package.json").read_text())


@pytest.mark.parametrize("installer", ["npm", "pnpm", "pnpm10", *YARNS])
def test_corepack_gets_its_installer_from_the_catalog_and_that_is_vetted(trial, installer):
    js = Js(trial, installer)
    package = repack(trial, JS_INSTALLERS[installer][js.program])
    if installer == "pnpm":  # that was the native program. Its wrapper locks all platforms'
        for name, version in repack(trial, MODULES / "pnpm/pnpm")["optionalDependencies"].items():
            if name != package["name"]:
                npm_tarball(trial.dist, name, version, fields={"os": ["other"]})
    trial.publish(trial.dist)
    js.delete(trial.dist)
    js.enable_corepack()
    del trial.env["COREPACK_NPM_REGISTRY"]
    trial.env["NODE_USE_ENV_PROXY"] = "1"  # so that a download past the agent meets the closed port
    trial.victim = f"pkg:npm/{js.name}@1.0.0"
    manager = column(installer).replace(" ", "@")
    js.manifest({js.publish_with_parent(): "1.0.0"}, packageManager=manager)
    trial.run(*js.install)
    assert js.versions() == {"1.0.0"} and not js.other.requests
    trial.revoke()
    js.clean()
    for command in (js.frozen, ["corepack", *js.frozen]):
        assert REASON in trial.run(*command, code=3).stderr and not js.versions()
    trial.plain("corepack", *js.frozen, env={"COREPACK_ENABLE_NETWORK": "0"})
    assert js.versions() == {"1.0.0"}, "the control did not leak"
