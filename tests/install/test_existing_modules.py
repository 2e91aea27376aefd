"""`keel install` over a node_modules that is there: what may stay, and what it may delete."""

import json
import os
import shutil
from hashlib import sha256

import pytest

from tests.support.cluster import running_cluster
from tests.support.installing import installed, keel_install
from tests.support.installing import lock as lock_tarballs
from tests.support.js_projects import edited, lock, running_site
from tests.support.packages import npm_tarball

NO_SCRIPTS = "--ignore-scripts"
WORK = "the only copy"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("site")) as site:
        yield site


@pytest.fixture
def installer():
    return "npm"


@pytest.fixture
def app(site, tmp_path, installer):
    with site.project(tmp_path, installer) as trial:
        yield trial


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def depend_on(app, **needs):
    with edited(app.project / "package.json") as manifest:
        manifest["dependencies"] |= needs
    lock(app)


@pytest.mark.parametrize(
    ("installer", "place"),
    [
        ("npm", "vendor/node_modules/mine"),
        ("pnpm", "node_modules/mine"),
        ("pnpm", "node_modules/@scope/mine"),
        ("pnpm", "node_modules/express"),
        ("pnpm", "node_modules/.bin"),
        ("pnpm10", "packages/lib/node_modules/shared"),
        ("pnpm10", "packages/lib/node_modules/mine"),
    ],
)
def test_what_the_installer_keeps_of_the_users_is_kept(app, place):
    write(app.project / "vendor/package.json", '{"name": "vendor", "version": "1.0.0"}')
    depend_on(app, vendor="file:vendor")
    app.keel("install", NO_SCRIPTS)
    if (folder := app.project / place).is_symlink():
        folder.unlink()
    write(folder / "work.js", WORK)
    app.keel("install", NO_SCRIPTS)
    assert [it.read_text() for it in app.project.rglob("work.js")] == [WORK]


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_a_linked_node_modules_gives_a_tree_that_works(app):
    (shared := app.folder / "shared/node_modules").mkdir(parents=True)
    (app.project / "node_modules").symlink_to(shared)
    app.keel("install", NO_SCRIPTS)
    assert (app.project / "node_modules/@app/lib/cli.js").exists()


@pytest.mark.parametrize("damage", ["an edit with the old date", "a power cut", "a mode"])
@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_a_damaged_package_is_laid_again(app, damage):
    app.keel("install", NO_SCRIPTS)
    path = app.project / "node_modules/shared/cli.js"
    content, status = path.read_bytes(), path.stat()
    if damage == "a mode":
        path.chmod(0o644)
    else:
        path.write_bytes(b"" if damage == "a power cut" else b"/" * len(content))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    app.keel("install", NO_SCRIPTS)
    assert (path.read_bytes(), path.stat().st_mode) == (content, status.st_mode)


def test_a_package_in_place_is_compared_with_the_catalogs_file(site, tmp_path):
    trial, final = (
        npm_tarball(tmp_path / it, "acme", files={"build": it}) for it in ("trial", "final")
    )
    site.cluster.publish(trial)
    keel_install(site.cluster, project := lock_tarballs(tmp_path / "project", trial), "--no-agent")
    with running_cluster(tmp_path / "production", mirrors=1) as production:
        production.publish(final)
        production.revoke(f"sha256:{sha256(trial.read_bytes()).hexdigest()}")
        said = keel_install(production, project, "--no-agent", code=1).stderr
    assert "does not match the lockfile's hash" in said


def test_a_wrong_hash_of_a_package_with_scripts_changes_nothing(app):
    app.keel("install", NO_SCRIPTS)
    before = installed(app.project)
    with edited(app.project / "package-lock.json") as document:
        document["packages"]["node_modules/allowed"]["integrity"] = f"sha512-{'A' * 86}=="
    assert "does not match the lockfile's hash" in app.keel("install", code=1).stderr
    assert installed(app.project) == before


@pytest.mark.parametrize("installer", ["npm", "npm11", "pnpm", "pnpm10"])
def test_what_a_script_generates_is_there_after_every_run(site, app, installer):
    scripts = {"postinstall": "mkdir ../.generated"}
    site.upstream.add_npm(app.name, fields={"scripts": scripts})["scripts"] = scripts
    policy = app.project / ("package.json" if installer[0] == "n" else "pnpm-workspace.yaml")
    allowed = '"allowed": true' if installer[0] == "n" else "allowed: true"
    both = f"{allowed}, {allowed.replace('allowed', app.name)}"
    policy.write_text(policy.read_text().replace(allowed, both))
    depend_on(app, **{app.name: "1"})
    for _ in range(2):
        app.keel("install")
        assert (app.project / "node_modules" / app.name / "../.generated").exists()


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_a_script_that_is_allowed_later_runs(app, installer):
    with edited(app.project / "package.json") as manifest:
        del manifest["scripts"]  # for which the installer would run anyway
    app.keel("install")
    policy = app.project / ("package.json" if installer == "npm" else "pnpm-workspace.yaml")
    policy.write_text(policy.read_text().replace("false", "true"))
    app.keel("install")
    assert "denied" in (app.project / "ran").read_text()


@pytest.mark.parametrize("installer", ["npm", "pnpm", "pnpm10"])
def test_what_the_projects_script_adds_to_a_package_is_there_after_every_run(app):
    with edited(app.project / "package.json") as manifest:
        manifest["scripts"] = {"postinstall": "mkdir -p node_modules/express/generated"}
        manifest["dependencies"] = {"express": "5.1.0"}
    lock(app)
    for _ in range(2):
        app.keel("install")
        assert (app.project / "node_modules/express/generated").exists()


@pytest.mark.parametrize("patched", ["allowed", "express"])
def test_a_patch_goes_with_the_script_that_made_it(app, patched):
    path = f"node_modules/{patched}/index.js"
    for scripts in ({"postinstall": f"echo //patched >> {path}"}, {}):
        with edited(app.project / "package.json") as manifest:
            manifest["scripts"] = scripts
        app.keel("install")
        assert ("//patched" in (app.project / path).read_text()) == bool(scripts)


@pytest.mark.parametrize("installer", ["pnpm10"])
def test_pnpm_still_knows_the_builds_that_it_has_ignored(app):
    settings = app.project / "pnpm-workspace.yaml"
    settings.write_text(settings.read_text().replace(", denied: false", ""))
    app.keel("install")
    shutil.rmtree(app.project / "node_modules/.pnpm/plain@1.0.0")
    app.keel("install")
    assert "denied" in app.plain("pnpm", "ignored-builds").stdout


@pytest.mark.parametrize(
    ("installer", "case"), [("npm", "contested"), ("npm", "folder"), ("pnpm10", "quoted")]
)
def test_unusual_commands_are_the_installers_own(site, app, case):
    fields, command = {"bin": {"host": "tool"}}, "#!/bin/sh\necho other\n"
    if case == "contested":
        fields["scripts"], name, expected = {"install": "true"}, f"z{app.name}", "host 1.0.0\n"
    elif case == "quoted":
        command = '#!/usr/bin/env -S node --title="a b"\nconsole.log(process.title)\n'
        fields["bin"], name, expected = {"tool": "tool"}, app.name, "a b\n"
    if case == "folder":
        member = {"name": "member", "directories": {"bin": "bin"}}
        write(app.project / "packages/member/package.json", json.dumps(member))
        write(app.project / "packages/member/bin/tool", command)
        lock(app)
        expected = "other\n"
    else:
        site.upstream.add_npm(name, files={"tool": command}, fields=fields).update(fields)
        depend_on(app, host="1", **{name: "1"})
    app.keel("install", *[NO_SCRIPTS] * (case != "contested"))
    link = app.project / "node_modules/.bin" / ("host" if case == "contested" else "tool")
    assert app.plain(link).stdout == expected


def test_a_tree_that_was_given_away_shares_no_file_with_the_next(site, tmp_path):
    """Its inodes carry their owner, their access lists and anybody's open descriptors."""
    site.cluster.publish(tarball := npm_tarball(tmp_path, "given-away"))
    first, second = (lock_tarballs(tmp_path / it, tarball) for it in "ab")
    keel_install(site.cluster, first, "--no-agent")
    with open(first / "node_modules/given-away/index.js", "rb") as held:
        shutil.rmtree(first)
        keel_install(site.cluster, second, "--no-agent")
        later = (second / "node_modules/given-away/index.js").stat()
        assert not os.path.samestat(os.fstat(held.fileno()), later)
