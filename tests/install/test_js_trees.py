"""`keel install` makes the trees of npm and pnpm, or leaves the work to them."""

import base64
import hashlib
import json
import os
import random
import shutil
from collections import Counter
from unittest.mock import Mock

import pytest

from bench.trees import differences, snapshot
from keelmirror.ecosystems.documents import yaml_documents
from keelmirror.errors import KeelError
from keelmirror.install.trees.layout import InstallRequest, OutOfDate, Unsupported
from keelmirror.install.trees.npm import NpmLockfiles
from tests.support.js_projects import edited, faults, lock, running_site
from tests.support.packages import npm_tarball

INSTALLERS = ["npm", "npm11", "pnpm", "pnpm10"]
NEWEST = ["npm", "pnpm"]
NO_SCRIPTS = "--ignore-scripts"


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


def _without_state(path, content):
    return None if path.endswith(".yaml") or path.startswith(".pnpm-") else content


def install(app, *options, **more):
    return app.keel("install", NO_SCRIPTS, *options, **more)


@pytest.mark.option("install --ignore-scripts")
@pytest.mark.parametrize("installer", INSTALLERS)
def test_the_tree_is_the_installers_own(app):
    assert faults(app, NO_SCRIPTS) == []


@pytest.mark.option("install --omit")
@pytest.mark.parametrize("installer", NEWEST)
@pytest.mark.parametrize("kind", ["dev", "optional"])
def test_kinds_of_dependencies_can_be_left_out(app, kind):
    assert faults(app, NO_SCRIPTS, f"--omit={kind}") == []


@pytest.mark.parametrize(
    ("npmrc", "env"),
    [
        ("", {"NODE_ENV": "production"}),
        ("\ufeff; a comment\r\n\r\nomit[] = dev\r\nomit[]=peer # too\r\n", {}),
        ("include=dev\nlegacy-peer-deps", {"NODE_ENV": "production"}),
        ("omit=dev", {"NPM_CONFIG_OMIT": "optional"}),
        ("libc=${WANTED}", {"WANTED": "musl"}),
        ('"omit" = "dev"', {}),
        ("[todo] look again\n  [indented]\nomit=dev\n[section]\ninclude=dev", {}),
        ("\ufeff[no-section]\nomit=dev", {}),
        ("\ufeffomit=dev", {}),
    ],
)
def test_npms_settings_count(app, npmrc, env):
    (app.project / ".npmrc").write_text(npmrc)
    assert faults(app, NO_SCRIPTS, env=env) == []


def test_a_path_in_npms_settings_may_have_escaped_signs(app):
    (app.folder / "C#;x\\").write_text("omit=dev")
    (app.project / ".npmrc").write_text(rf"userconfig={app.folder}/C\#\;x\\; a comment")
    app.keel("install", NO_SCRIPTS)
    assert not (app.project / "node_modules/only-dev").exists()
    assert faults(app, NO_SCRIPTS) == []


def test_a_description_may_end_in_half_an_emoji(app):
    with edited(app.project / "package.json") as manifest:
        manifest["description"] = "cut \ud83d"
    assert faults(app, NO_SCRIPTS) == []


def test_a_dependency_that_was_dropped_or_moved_needs_no_new_lockfile(app):
    with edited(app.project / "package.json") as manifest:
        del manifest["dependencies"]["express"]
        manifest["devDependencies"]["plugin"] = manifest["dependencies"].pop("plugin")
    assert faults(app, NO_SCRIPTS) == []


@pytest.mark.parametrize("installer", ["npm11"])
def test_a_shrinkwrap_outranks_the_lockfile_where_npm_says_so(app):
    (app.project / "package-lock.json").rename(app.project / "npm-shrinkwrap.json")
    (app.project / "package-lock.json").write_text("{}")
    assert faults(app, NO_SCRIPTS) == []


@pytest.mark.parametrize("installer", ["npm11"])
def test_npm_11_links_no_command_of_a_denied_package(app):
    with edited(app.project / "package.json") as manifest:
        manifest["allowScripts"]["allowed"] = False
    replaced, work = faults(app, NO_SCRIPTS)
    assert replaced.startswith("cold: npm replaced")
    assert "/node_modules/allowed/package.json" in replaced
    assert work.startswith("cold: npm found work to do: \nchanged 1 package")
    # It installs that package again each time, after its own clean install too.
    app.plain("npm", "ci", NO_SCRIPTS)
    assert "changed 1 package" in app.plain("npm", "install", "--no-save", NO_SCRIPTS).stdout


@pytest.mark.parametrize("installer", NEWEST)
def test_commands_run(app):
    install(app)
    for command in ("crlf", "lib"):
        assert app.plain(app.project / "node_modules/.bin" / command).stdout == f"{command}\n"


@pytest.mark.parametrize("installer", INSTALLERS)
def test_scripts_run_by_the_installers_policy_and_anew_each_time(app, installer):
    install(app)
    assert not (app.project / "ran").exists()
    app.keel("install")
    assert (app.project / "ran").read_text() == "allowed app "
    assert app.plain(app.project / "node_modules/.bin/allowed").stdout == "allowed 1.0.0\n"
    assert (app.project / "node_modules/denied/index.js").exists()
    before = (app.project / "node_modules/express/package.json").stat().st_ino
    app.keel("install")
    assert (app.project / "ran").read_text() == "allowed app " * 2
    said = app.plain(installer.rstrip("0123456789"), "install", NO_SCRIPTS).output
    assert "up to date" in said and "Packages: " not in said
    assert (app.project / "node_modules/express/package.json").stat().st_ino == before


@pytest.mark.parametrize("installer", INSTALLERS)
def test_the_tree_is_the_installers_own_after_scripts_too(app):
    assert [it for it in faults(app) if " changed ran: " not in it] == []  # each run adds to that


@pytest.mark.parametrize("installer", INSTALLERS)
def test_the_scripts_of_an_indirect_dependency_run(site, app):
    site.upstream.add_npm(f"{app.name}-inner", dependencies={"allowed": "1"})
    site.upstream.add_npm(app.name, dependencies={f"{app.name}-inner": "1"})
    with edited(app.project / "package.json") as manifest:
        manifest["dependencies"] = {app.name: "1"}
        del manifest["scripts"]
    lock(app)
    assert [it for it in faults(app) if "keel again changed ran: " not in it] == []
    assert (app.folder / "compared/project/ran").read_text() == "allowed " * 2  # keel ran twice


@pytest.mark.parametrize("installer", NEWEST)
def test_a_second_run_changes_only_what_differs(app):
    modules = app.project / "node_modules"
    install(app)
    untouched = (modules / "express/package.json").stat()
    (modules / "Capital/index.js").write_text("edited")
    (modules / "untidy/run.sh").unlink()
    (modules / "plugin/planted.js").touch()
    (modules / "@scope/stray").mkdir()
    (modules / ".bin/lib").unlink()
    with edited(app.project / "package.json") as manifest:
        manifest["dependencies"] |= {"shared": "1.1.0"}
        del manifest["dependencies"]["bundler"]
    aside = modules.rename(app.folder / "aside")
    lock(app)
    aside.rename(modules)
    install(app)
    now = (modules / "express/package.json").stat()  # which is read for its commands
    assert (now[:7], now.st_mtime_ns) == (untouched[:7], untouched.st_mtime_ns)
    updated = snapshot(modules, _without_state)
    modules.rename(aside)
    install(app)
    fresh = snapshot(modules, _without_state)
    assert differences(fresh, updated) == []


def _unlike_fresh(app, *options):
    """How an install over the tree that is there differs from one in an empty folder."""
    modules = app.project / "node_modules"
    install(app, *options)
    updated = snapshot(modules, _without_state)
    shutil.rmtree(modules)
    install(app, *options)
    return differences(snapshot(modules, _without_state), updated)


@pytest.mark.parametrize("installer", NEWEST)
def test_another_branchs_tree_that_is_moved_in_is_not_taken_for_this_ones(app):
    install(app)
    aside = (modules := app.project / "node_modules").rename(app.folder / "aside")
    with edited(app.project / "package.json") as manifest:
        manifest["dependencies"] |= {"shared": "1.1.0", "old-user": "1.0.0"}
    lock(app)
    install(app)
    shutil.rmtree(modules)
    aside.rename(modules)
    assert _unlike_fresh(app) == []


@pytest.mark.parametrize("installer", NEWEST)
@pytest.mark.parametrize("staying", [{}, {"plain": "1"}], ids=["no package", "no command"])
def test_leaving_out_development_dependencies_removes_the_last_of_them(app, staying):
    shutil.rmtree(app.project / "packages")
    (app.project / "package.json").write_text(
        json.dumps({"dependencies": staying, "devDependencies": {"old-user": "1", "host": "1"}})
    )
    lock(app)
    install(app)
    assert _unlike_fresh(app, "--no-dev") == []


@pytest.mark.parametrize("installer", NEWEST)
@pytest.mark.parametrize(
    ("folder", "needs"), [(".", {"shared": "^3"}), ("packages/lib", {"unheard-of": "1"})]
)
def test_a_lockfile_that_is_out_of_date_is_refused(app, installer, folder, needs):
    install(app)  # so that there is a plan for this lockfile
    shutil.rmtree(app.project / "node_modules")
    with edited(app.project / folder / "package.json") as manifest:
        manifest["dependencies"] |= needs
    assert "out of date" in install(app, code=1).stderr
    assert not (app.project / "node_modules").exists()
    frozen = ["ci"] if installer == "npm" else ["install", "--frozen-lockfile"]
    app.plain(installer, *frozen, code=1)


def test_a_private_registrys_package_is_never_a_namesake(app):
    digest = base64.b64encode(hashlib.sha512(b"private").digest()).decode()
    with edited(app.project / "package-lock.json") as document:
        document["packages"]["node_modules/plain"]["integrity"] = f"sha512-{digest}"
    assert "does not match the lockfile's hash" in install(app, code=1).stderr
    assert not (app.project / "node_modules").exists()


@pytest.mark.parametrize(
    ("place", "fields", "reason"),
    [
        ("plain", {"integrity": None}, "no hash for plain@1.0.0"),
        ("plain", {"os": ["win32"]}, "not made for this machine"),
        ("host", {"version": "2.0.0"}, "plugin needs host@^1"),
        ("@app/lib/node_modules/plain", {"version": "1.0.0"}, "has a package at"),
        ("../../escaped", {"version": "1.0.0"}, "has a package at"),
    ],
)
def test_what_is_not_understood_goes_to_npm(app, place, fields, reason):
    with edited(app.project / "package-lock.json") as document:
        document["packages"].setdefault(f"node_modules/{place}", {}).update(fields)
    said = install(app, code=None).stderr.splitlines()[0]
    assert reason in said and "npm ci --ignore-scripts" in said


def test_a_setting_that_changes_the_tree_goes_to_npm(app):
    (app.user / ".npmrc").write_text("bin-links=false")
    assert "the setting bin-links" in install(app).stderr
    assert "express" in (names := os.listdir(app.project / "node_modules")) and ".bin" not in names


def test_a_command_cannot_lead_out_of_its_package(app):
    with edited(app.project / "package-lock.json") as document:
        commands = {"../../up": "../../../index.js", "absent": "nowhere.js"}
        document["packages"]["node_modules/plain"]["bin"] = commands
    install(app)
    assert "absent" not in os.listdir(app.project / "node_modules/.bin")
    assert os.readlink(app.project / "node_modules/.bin/up") == "../plain/index.js"


@pytest.mark.parametrize("installer", NEWEST)
def test_a_new_workspace_needs_a_new_lockfile(app):
    install(app)
    (app.project / "packages/new").mkdir()
    (app.project / "packages/new/package.json").write_text('{"dependencies": {"plain": "1"}}')
    assert "out of date" in install(app, code=1).stderr


def test_a_damaged_plan_is_made_again(app):
    install(app)
    shutil.rmtree(app.project / "node_modules")
    (plan,) = (app.home / "plans").iterdir()
    plan.write_bytes(plan.read_bytes().replace(b"node_modules/plain", b"node_modules/plane"))
    install(app)
    assert (app.project / "node_modules/plain").exists()


@pytest.mark.parametrize("installer", NEWEST)
def test_crlf_and_a_bom_change_nothing(app):
    install(app)
    modules = app.project / "node_modules"
    clean = snapshot(modules, _without_state)
    shutil.rmtree(modules)
    for path in [*app.project.glob("*.*"), app.project / "packages/lib/package.json"]:
        path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n") + b"\r\n")
    assert "so running" not in install(app).output
    assert differences(clean, snapshot(modules, _without_state)) == []


@pytest.mark.parametrize("installer", ["pnpm", "pnpm10"])
@pytest.mark.parametrize(
    "settings",
    [
        "shamefullyHoist: true",
        "hoist: false\nvirtualStoreDirMaxLength: 60",
        "publicHoistPattern: ['*-types', 'ms']\nhoistPattern: ['*', '!body-*']",
    ],
)
def test_pnpms_settings_count(app, settings):
    with open(app.project / "pnpm-workspace.yaml", "a") as file:
        file.write(settings)
    assert faults(app, NO_SCRIPTS) == []


@pytest.mark.parametrize("installer", ["pnpm"])
@pytest.mark.parametrize(
    ("name", "old", "new", "reason"),
    [
        ("pnpm-workspace.yaml", "catalog:", "nodeLinker: hoisted\ncatalog:", "node-linker"),
        ("pnpm-workspace.yaml", "catalog:", "trustPolicy: no-downgrade\ncatalog:", "trust-policy"),
        ("pnpm-workspace.yaml", "inner: 1.0.0", "inner: 1.0.1", "packageExtensions"),
        ("pnpm-workspace.yaml", "plain: 1.0.0", "plain: 1.0.1", "overrides"),
        ("pnpm-lock.yaml", "importers:", "novelty: 1\nimporters:", "it has novelty"),
        ("pnpm-lock.yaml", "{integrity:", "{checksum:", "does not come from a registry"),
        ("pnpm-lock.yaml", "      inner: 1.0.0", "      ../../up: inner@1.0.0", "has the name"),
    ],
)
def test_what_is_not_understood_goes_to_pnpm(app, name, old, new, reason):
    (app.project / name).write_text((app.project / name).read_text().replace(old, new))
    del app.env["pnpm_config_trust_lockfile"]
    said = install(app, code=None).stderr.splitlines()[0]
    assert reason in said and "pnpm install --frozen-lockfile --ignore-scripts" in said


@pytest.mark.parametrize("installer", ["pnpm", "pnpm10"])
def test_a_package_that_is_checked_in_below_a_workspace_stays_as_under_pnpm(app):
    for name in ("fixture", "@scope/fixture"):
        (folder := app.project / "packages/lib/node_modules" / name).mkdir(parents=True)
        (folder / "package.json").write_text("{}")
    assert faults(app, NO_SCRIPTS) == []


@pytest.mark.parametrize("installer", NEWEST)
@pytest.mark.parametrize("folder", [".", "packages/lib"])
def test_a_linked_node_modules_loses_nothing_of_the_users(app, folder):
    (app.user / "thesis").write_text("the only copy")
    (app.project / folder / "node_modules").symlink_to(app.user)
    assert "is a link to" in install(app, code=1).stderr
    assert (app.user / "thesis").exists()


@pytest.mark.parametrize("installer", NEWEST)
def test_a_revoked_package_stops_the_install_though_its_installer_would_add_it(tmp_path, installer):
    with running_site(tmp_path / "site") as site, site.project(tmp_path / "app", installer) as app:
        install(app)
        shutil.rmtree(app.project / "node_modules")
        site.cluster.revoke("pkg:npm/allowed@1.0.0")
        assert "revoked" in app.keel("install", code=3).stderr
        assert not (app.project / "node_modules").exists() and not (app.project / "ran").exists()


@pytest.mark.parametrize("installer", INSTALLERS)
def test_an_optional_package_that_the_catalog_lacks_is_left_out(site, app):
    """With what only it needs. One that is required stops the install."""
    name, upstream = app.name, site.upstream
    upstream.add_npm(f"{name}-leaf")
    upstream.add_npm(name, dependencies={f"{name}-leaf": "1", "plain": "1"})
    with edited(app.project / "package.json") as manifest:
        manifest["optionalDependencies"] = {name: "1"}
    lock(app)
    shutil.copytree(app.project, required := app.folder / "required")
    with edited(required / "package.json") as manifest:
        manifest["dependencies"] |= manifest.pop("optionalDependencies")
    lock(app, required)
    del upstream.npm[name], upstream.files[f"/npm/{name}/-/{name}-1.0.0.tgz"]
    said = install(app, "--json")
    assert said.json["absent"] == [f"pkg:npm/{name}@1.0.0"] and name in said.stderr
    assert said.json["downloaded"]["files"] >= said.json["packages"]
    assert (app.project / "node_modules/express").exists()
    assert not [*app.project.glob(f"node_modules/**/{name}*")]
    app.keel("install")  # the installer completes the tree without it too
    assert (app.project / "ran").read_text() == "allowed app "
    assert name in install(app, cwd=required, code=5).stderr
    assert not (required / "node_modules").exists()


@pytest.mark.parametrize("installer", NEWEST)
@pytest.mark.parametrize("stop", ["revoke", "hold"])
def test_a_stopped_optional_package_is_named_and_stops_the_install(site, app, stop):
    site.upstream.add_npm(app.name)
    with edited(app.project / "package.json") as manifest:
        manifest["optionalDependencies"] = {app.name: "1"}
    lock(app)
    app.keel(
        stop, f"pkg:npm/{app.name}@1.0.0", "--reason", "a test", *["--yes"] * (stop == "revoke")
    )
    assert app.name in install(app, code=3).stderr
    assert not (app.project / "node_modules").exists()


@pytest.mark.parametrize("installer", INSTALLERS)
@pytest.mark.parametrize("script", ["preinstall", "pnpm:devPreinstall", "dependencies"])
def test_the_projects_scripts_see_the_tree_that_they_see_under_the_installer(
    app, installer, script
):
    with edited(app.project / "package.json") as manifest:
        manifest["scripts"] = {script: "ls -d node_modules/express >> seen; echo ran >> seen"}
        manifest["dependencies"] = {"express": "5.1.0"}
    lock(app)
    shutil.copytree(app.project, theirs := app.folder / "theirs")
    frozen = ["npm", "ci"] if installer[0] == "n" else ["pnpm", "install", "--frozen-lockfile"]
    app.plain(*frozen, cwd=theirs)
    app.keel("install")
    ours, theirs = ([it.read_text() for it in at.glob("seen")] for at in (app.project, theirs))
    assert ours == theirs


PATCH = """\
diff --git a/new.js b/new.js
new file mode 100644
--- /dev/null
+++ b/new.js
@@ -0,0 +1 @@
+1
"""


@pytest.mark.parametrize("installer", INSTALLERS)
@pytest.mark.parametrize("options", [(NO_SCRIPTS,), ()])
def test_only_git_local_and_patched_packages_go_to_the_installer(app, installer, options):
    (repository := app.folder / "repository").mkdir()
    manifest = {"name": "from-git", "version": "1.0.0", "dependencies": {"shared": "1.0.0"}}
    (repository / "package.json").write_text(json.dumps(manifest))
    for words in ("init -q", "add .", "-c user.name=a -c user.email=a@b commit -qm first"):
        app.plain("git", *words.split(), cwd=repository)
    local = npm_tarball(app.project, app.name, bin="local", dependencies={"plain": "1"})
    with edited(app.project / "package.json") as manifest:
        del manifest["scripts"]
        manifest["dependencies"]["from-git"] = f"git+file://{repository}"
        manifest["dependencies"][app.name] = f"file:{local.name}"
    (app.project / ".npmrc").write_text("allow-git=all")
    if installer.startswith("pnpm"):
        (app.project / "host.patch").write_text(PATCH)
        with open(app.project / "pnpm-workspace.yaml", "a") as file:
            file.write("patchedDependencies: {host@1.0.0: host.patch}\n")
    lock(app)
    assert app.name in app.keel("install", *options, code=5).stderr
    app.env["KEEL_ALLOW_UNKNOWN_FILES"] = "1"
    assert [it for it in faults(app, *options) if "keel again changed ran: " not in it] == []
    said = app.keel("install", "--json", *options).json
    assert "pkg:npm/express@5.1.0" in said["added"]
    assert "no plain registry packages" in said["commands"][0]["reason"]
    app.cluster.revoke(f"sha256:{hashlib.sha256(local.read_bytes()).hexdigest()}")
    assert "revoked" in app.keel("install", *options, code=3).stderr  # though it is in place


@pytest.mark.parametrize("installer", INSTALLERS)
def test_only_a_package_from_an_address_goes_to_the_installer(site, app):
    made = site.upstream.add_npm(
        app.name, at=f"/files/{app.name}-1.0.0.tgz", bin="remote", dependencies={"shared": "1.0.0"}
    )
    with edited(app.project / "package.json") as manifest:
        manifest["dependencies"][app.name] = made["dist"]["tarball"]
    (app.project / ".npmrc").write_text("allow-remote=all")
    lock(app)
    assert not (found := faults(app, NO_SCRIPTS)), "\n".join(found)
    assert "pkg:npm/express@5.1.0" in install(app, "--json").json["added"]
    assert app.plain(app.project / "node_modules/.bin/remote").stdout == f"{app.name} 1.0.0\n"
    app.cluster.revoke(f"pkg:npm/{app.name}@1.0.0")
    assert "revoked" in install(app, code=3).stderr  # though it is in place


@pytest.mark.parametrize("installer", INSTALLERS)
def test_commands_that_the_registrys_listing_does_not_name(site, app):
    site.upstream.add_npm(inner := f"{app.name}-inner", bin="inner")
    site.upstream.add_npm(app.name, bin="outer", dependencies={inner: "1"})
    site.upstream.add_npm(user := f"{app.name}-user", dependencies={app.name: "1"})
    with edited(app.project / "package.json") as manifest:
        manifest["dependencies"] |= {app.name: "1", user: "1"}
    lock(app)
    assert not (found := faults(app, NO_SCRIPTS)), "\n".join(found)


def test_another_tarball_than_the_locked_one_is_for_npm_to_refuse(app):
    app.allow_unknown_files()
    first, second = (npm_tarball(app.project, "local", version) for version in ("1.0.0", "2.0.0"))
    for tarball in (first, second):
        with edited(app.project / "package.json") as manifest:
            manifest["dependencies"]["local"] = f"file:{tarball.name}"
        if tarball is first:
            lock(app)
    assert "npm ci" in install(app, code=1).stderr.splitlines()[0]
    assert not (app.project / "node_modules").exists()


def _mutated(rng, value):
    """With one value, at any depth, replaced by one of another shape."""
    odd = [None, True, 7, 1.5, "", "../..", "link:/", "*", "a\0b", [], [None], {}, {"": {"": []}}]
    if not (isinstance(value, dict) and value) or rng.random() < 0.15:
        return rng.choice(odd)
    key = rng.choice(list(value))
    if rng.random() < 0.1:
        return value | {rng.choice(_FIELDS): rng.choice(odd)}
    return value | {key: _mutated(rng, value[key])}


_FIELDS = ["", "..", "bin", "os", "engines", "link", "inBundle", "overrides", "workspaces", "name"]
_FIELDS += ["devEngines", "hoistPattern", "virtualStoreDirMaxLength", "storeDir", "packageManager"]


@pytest.mark.parametrize("installer", NEWEST)
def test_no_shape_of_lockfile_or_manifest_makes_planning_crash(app):
    rng, request = random.Random(1), InstallRequest(app.project, app.env, app.home)
    texts = {it: it.read_text() for it in sorted(app.project.glob("**/p*.*"))}
    documents = {it: yaml_documents(text)[-1] for it, text in texts.items()}
    outcomes = Counter()
    for _ in range(1500):
        path = rng.choice(list(texts))
        path.write_text(json.dumps(_mutated(rng, documents[path])))
        try:
            NpmLockfiles().plan_install(request).finish(Mock())
        except (Unsupported, KeelError) as error:
            outcomes[type(error)] += 1
        else:
            outcomes[None] += 1
        path.write_text(texts[path])
    assert all(outcomes[it] > 10 for it in (None, Unsupported, OutOfDate))


@pytest.mark.parametrize("installer", ["pnpm10"])
def test_a_pnpm_behind_a_version_manager_is_asked_for_its_version(app):
    shim = app.folder / "bin/pnpm"
    program = os.readlink(shim)
    shim.unlink()
    shim.write_text(f'#!/bin/sh\nexec {program} "$@"\n')
    shim.chmod(0o755)
    (app.project / ".npmrc").write_text("shamefully-hoist=true")  # which later ones ignore
    assert faults(app, NO_SCRIPTS) == []
