"""Install scripts run over keel's tree as they do in the installer's own install.

KEEL_TEST_SEEDS=N tries the first N seeds.
"""

import json
import os
import random
import re
import shutil
import time
from functools import partial
from pathlib import Path

import pytest

from keelmirror.install.trees.layout import InstallRequest
from keelmirror.install.trees.npm.staying import in_workspace, note_judged
from tests.install.test_js_trees import app, installer, site
from tests.support.js_projects import edited, faults, lock, write_files

__all__ = ["app", "installer", "site"]
SEEDS = range(int(os.environ.get("KEEL_TEST_SEEDS", "3")))
EVENTS = "preinstall", "install", "postinstall"
OWN_EVENTS = "pnpm:devPreinstall", *EVENTS, "prepublish", "preprepare", "prepare", "postprepare"
# Its arguments are the folders of the packages that must be built by now.
RECORDER = r"""
mkdir -p "$INIT_CWD/records"
exec > "$INIT_CWD/records/$(basename "$PWD").$npm_lifecycle_event"
pwd
echo "$PATH" | tr : '\n' | grep -e node_modules/.bin -e node-gyp
env | grep -E '^(npm_|NODE=|NODE_OPTIONS|INIT_CWD|PNPM_|TMPDIR|pnpm_config_verify|//|@)' |
    grep -vE '^npm_config_(cache|.*proxy|cafile|store_dir|package_import_method)=|devdir=' | sort
for it; do ls -d $INIT_CWD/$it/built 2>&1; done
sleep 0.05
"""
# As esbuild does, and as a package that compiles its command.
BUILDS = "", "rm cli.js && cp /bin/true cli.js", "echo '#!/bin/sh' > made && chmod +x made"
HARMLESS = re.compile(  # pnpm makes empty folders, and keeps the command of a failed package
    r".*/(\.bin|node_modules): expected folder \d+, found nothing"
    r"|.*/\.bin/rare: expected program .*, found nothing"
    r"|.*/\.pnpm/node_modules: expected nothing, found folder"
)
NOT_LINKED_BY_10 = re.compile(r".*\.pnpm/.*\.bin(/tool-\d)?: expected nothing")  # once it is built


def reached(needs, name):
    found = [*needs[name]]
    for it in found:
        found += (other for other in needs[it] if other not in found)
    return found


def draw(app, upstream, installer, chance):
    is_pnpms = installer.startswith("pnpm")
    names = [f"{'@team/' * (chance.random() < 0.2)}{app.name}-{it}" for it in "abcdef"]
    needs = {
        name: [it for at, it in enumerate(names) if chance.random() < (0.35, 0.04)[at <= own]]
        for own, name in enumerate(names)
    }
    needs = {name: [it for it in each if it != name] for name, each in needs.items()}
    has_cycle = any(it in reached(needs, it) for it in names)  # pnpm 10 has races without one too
    optional, policy = f"{app.name}-optional", {}

    def scripts(events, before=(), last=""):
        """The last one marks its package as built."""
        chosen = [it for it in events if chance.random() < 0.5] or [events[-1]]
        found = dict.fromkeys(chosen, f'sh "$RECORDER" {" ".join(map(repr, before))}')
        found[chosen[-1]] += " && ".join(filter(None, (" && touch built", last)))
        return found

    for at, name in enumerate(names):
        fields = {"config": {"a-b": [1, None, True, {"c": "d\ne"}], "_f": 1}, "engines": {"x": "1"}}
        build = chance.choice(BUILDS)
        fields["bin"] = {f"tool-{at}": "made" if "made" in build else "cli.js"}
        if chance.random() < 0.7:
            below = reached(needs, name) * (
                installer == "pnpm" or (installer == "pnpm11" and not has_cycle)
            )
            places = (f"node_modules/.pnpm/*/node_modules/{it}" for it in below)
            fields["scripts"] = scripts(EVENTS, [*places] * is_pnpms, build)
            rule = chance.choice([name, name, f"{name}@1.0.0", f"{name}@2.0.0 || 1.0.0"])
            policy[rule] = chance.random() < 0.8
        files, wanted = {"cli.js": "#!/usr/bin/env node\n"}, dict.fromkeys(needs[name], "1")
        upstream.add_npm(name, dependencies=wanted, fields=fields, files=files).update(fields)
    fields = {"scripts": {"install": f"exit {chance.randrange(2)}"}, "bin": {"rare": "index.js"}}
    upstream.add_npm(optional, fields=fields).update(fields)
    policy[optional] = True

    members = ["one", "two"][: chance.choice([0, 1, 2, 2])]
    files = {}
    for folder in (*members, "."):
        wanted = dict.fromkeys(chance.sample(names[:4], 2), "1")
        manifest = {"name": f"own-{folder.strip('.')}", "version": "1.0.0", "dependencies": wanted}
        linked = ["two"] * (folder != "two" and "two" in members)
        wanted |= {f"own-{it}": "workspace:*" if is_pnpms else "1" for it in linked}
        if folder == "two":
            manifest["bin"] = {"two": "made"}
        if chance.random() < 0.7:
            last = BUILDS[2] * (folder == "two")
            manifest["scripts"] = scripts(OWN_EVENTS, linked, last)
        files[f"{folder}/package.json"] = manifest
    manifest["optionalDependencies"] = {optional: "1"}
    manifest["devDependencies"] = {names[-1]: "1"}
    if is_pnpms:
        settings = {"packages": members, "allowBuilds": policy}
        more = [{"hoist": False}, {"unsafePerm": True}, {"nodeOptions": "--no-warnings"}]
        more += [{"scriptShell": "/bin/bash"}, {"childConcurrency": 1}, {"shamefullyHoist": True}]
        more += [{"strictDepBuilds": False}, {"dangerouslyAllowAllBuilds": True}] * 2
        settings |= chance.choice(more)
        if settings.keys() & {"strictDepBuilds", "dangerouslyAllowAllBuilds"}:
            del policy[chance.choice([*policy])]
        if chance.random() < 0.3 and installer == "pnpm":
            rule = chance.choice([*policy])
            settings["permissions"], policy[rule] = (
                {rule: {"build": policy[rule]}},
                not policy[rule],
            )
        if installer == "pnpm10" and "dangerouslyAllowAllBuilds" in settings:
            del settings["allowBuilds"]  # it takes only one of them
        elif installer == "pnpm10" and chance.random() < 0.5:
            allowed = [rule for rule, it in settings.pop("allowBuilds").items() if it]
            manifest["pnpm"] = {"onlyBuiltDependencies": allowed}
        files["pnpm-workspace.yaml"] = settings
    else:
        manifest |= {"workspaces": members, "allowScripts": policy}
        files[".npmrc"] = chance.choice(
            ["", "foreground-scripts=true", "node-options=--no-warnings"]
        )
    write_files(app.project, files)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("installer", ["npm", "npm11", "npm10", "pnpm", "pnpm11", "pnpm10"])
def test_random_scripts_see_and_leave_what_they_do_under_the_installer(site, app, installer, seed):
    app.project = app.folder / "random"
    draw(app, site.upstream, installer, chance := random.Random(f"{installer} {seed}"))
    lock(app)
    env = {"RECORDER": str(write_files(app.folder, {"recorder": RECORDER}) / "recorder")}
    env |= {"npm_config_//host/:_authToken": "secret", "npm_package_stale": "1"}
    own = json.loads((app.project / "package.json").read_text()).get("scripts", ())
    # With both, pnpm is given the whole install.
    options = ["--omit=dev"] * (chance.random() < 0.3 and "pnpm:devPreinstall" not in own)
    found = faults(app, *options, env=env)
    # A second run finds the project's own folders built, and the installer's adds what has failed.
    found = [
        it for it in found if not (HARMLESS.match(it) or re.match("cold: (p?npm|keel again) ", it))
    ]
    found = [it for it in found if not (installer == "pnpm10" and NOT_LINKED_BY_10.match(it))]
    assert not found, "\n".join([str(options), *found])
    said = app.keel("install", "--json", *options, env=env)
    assert "so running `" not in said.stderr, said.stderr


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_the_installer_builds_what_a_failed_script_has_left_unbuilt(site, app, installer):
    fields = {"scripts": {"install": 'echo why >&2; test -e "$INIT_CWD/go" && touch built'}}
    depend_on(site, app, fields, True)
    said = app.keel("install", code=1)
    assert "why" in said.stderr and "Verified" not in said.stdout
    (app.project / "go").touch()
    app.plain(installer, "install")
    assert (app.project / "node_modules" / app.name / "built").exists()


@pytest.mark.parametrize("installer", ["pnpm"])
def test_pnpm_refuses_a_script_that_is_neither_allowed_nor_denied(site, app):
    depend_on(site, app, {"scripts": {"install": "touch built"}}, None)
    for _ in range(2):
        assert "ERR_PNPM_IGNORED_BUILDS" in app.keel("install", code=1).stderr
    assert not (app.project / "node_modules" / app.name / "built").exists()


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_no_installer_starts_for_a_native_package_that_it_would_not_build(site, app):
    depend_on(site, app, {"scripts": {"install": "exit 1"}}, False, {"binding.gyp": "{}"})
    assert app.keel("install", "--json").json["commands"] == []
    assert app.keel("install", "--json").json["added"] == []
    assert faults(app) == []


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_scripts_run_below_the_gate(site, app):
    site.upstream.add_npm(stopped := f"{app.name}-stopped")
    files = {
        "package.json": {"name": stopped, "version": "1.0.0"},
        "index.js": "console.log('ran')",
    }
    elsewhere = write_files(app.folder / "elsewhere/node_modules" / stopped, files)
    depend_on(site, app, {"scripts": {"install": f"node {elsewhere} > $INIT_CWD/ran"}}, True)
    app.keel("fetch", f"pkg:npm/{stopped}@1.0.0", "--to", app.folder)
    site.cluster.revoke(f"pkg:npm/{stopped}@1.0.0")
    assert stopped in app.keel("install", code=3).stderr
    assert not (app.project / "ran").read_text()


@pytest.mark.parametrize(
    "script",
    [
        "{installer} run build",
        "echo patched > node_modules/{name}/index.js",
        "mkdir -p node_modules/.made && echo '{{}}' > node_modules/.made/package.json",
        "sleep 1 </dev/null >/dev/null 2>&1 &",
    ],
)
@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_what_real_projects_do_after_an_install(site, app, installer, script):
    """Such as a build, patch-package, Prisma's client or a daemon."""
    tool = {"cli.js": "#!/bin/sh\necho ran > $INIT_CWD/ran"}
    depend_on(site, app, {"bin": {"tool": "cli.js"}}, None, tool)
    script = script.format(installer=installer, name=app.name)
    with edited(app.project / "package.json") as manifest:
        manifest["scripts"] = {"postinstall": script, "build": "tool"}
    found = [it for it in faults(app) if not HARMLESS.match(it)]
    assert not found, "\n".join(found)


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_a_preinstall_beside_another_lockfile_is_left_to_the_installer(site, app):
    depend_on(site, app, {}, None)
    with edited(app.project / "package.json") as manifest:
        manifest["scripts"] = {"preinstall": "true"}
    assert "preinstall script, so running it as" in app.keel("install").stderr
    shutil.rmtree(app.project / "node_modules")
    (app.project / "requirements.txt").touch()
    assert "preinstall script, so running `" in app.keel("install", "--only", "npm").stderr


@pytest.mark.parametrize("seed", range(60))
def test_passing_over_what_no_script_has_touched_hides_no_package(tmp_path, seed):
    chance, project = random.Random(seed), tmp_path / "project"
    names = ["a", "@s/b", "@s/c", "d"]
    if seed % 2:
        places = [
            f"node_modules/.pnpm/{it.replace('/', '+')}@1.0.0/node_modules/{it}" for it in names
        ]
    else:
        places = [f"node_modules/{it}" for it in (*names[:3], "@s/c/node_modules/d")]
    for tree, version in ((tmp_path / "older", "2.0.0"), (project, "1.0.0")):
        for place, name in zip(places, names, strict=True):
            write_files(tree, {f"{place}/package.json": {"name": name, "version": version}})
    write_files(project, {"package.json": {}})
    written = (project / "package.json").stat().st_ctime_ns
    while (project / "node_modules").stat().st_ctime_ns <= written:
        (project / "node_modules").touch()
    request = InstallRequest(project, {}, tmp_path / "home", began=1)
    note_judged(request, project, [(*it, "1.0.0") for it in zip(places, names, strict=True)])

    place = Path(chance.choice(places))
    part = chance.choice([place, *place.parents[:-1]])
    match chance.randrange(4):
        case 0:
            (project / place / "package.json").write_text('{"name": "e", "version": "1.0.0"}')
        case 1:
            (project / part).rename(tmp_path / "gone")
            (tmp_path / "older" / part).rename(project / part)
        case kind:
            folder = project / part / ("node_modules" if part == place else "")
            folder.mkdir(exist_ok=True)
            other = tmp_path / "older" / places[0]
            (folder / "new").symlink_to(other) if kind == 2 else other.rename(folder / "new")
    quick, whole = (
        {pin for it in in_workspace(request._replace(began=began)) for pin in it.pins}
        for began in (1, 2)
    )
    assert quick == whole and len(whole) >= len(names)


@pytest.mark.parametrize("installer", ["pnpm", "pnpm11"])
@pytest.mark.parametrize(
    ("settings", "options"),
    [
        ({}, []),
        (
            {"minimumReleaseAge": 60, "minimumReleaseAgeExclude": ["a"], "hoist": False},
            ["--no-dev"],
        ),
        ({"publicHoistPattern": ["@*"], "linkWorkspacePackages": True}, ["--omit=optional"]),
        ({"trustLockfile": True, "trustPolicy": "no-downgrade", "shamefullyHoist": True}, []),
    ],
)
@pytest.mark.parametrize("in_ci", ["true", "false"])
def test_keels_note_has_the_settings_of_pnpms_own(app, settings, options, in_ci):
    app.env["CI"] = in_ci
    del app.env["pnpm_config_trust_lockfile"], app.env["pnpm_config_verify_deps_before_run"]
    with open(app.project / "pnpm-workspace.yaml", "a") as file:
        file.writelines(f"{name}: {json.dumps(it)}\n" for name, it in settings.items())
    note = app.project / "node_modules/.pnpm-workspace-state-v1.json"
    assert "running them" in app.keel("install", *options).stderr
    ours = json.loads(note.read_text())
    app.plain("pnpm", "--config.verify-deps-before-run=error", "exec", "true")
    shutil.rmtree(note.parent)
    own = [{"--no-dev": "--prod", "--omit=optional": "--no-optional"}[it] for it in options]
    app.plain("pnpm", "install", "--frozen-lockfile", *own)
    theirs = json.loads(note.read_text())
    assert (ours["settings"], ours["projects"]) == (theirs["settings"], theirs["projects"])


@pytest.mark.parametrize("installer", ["pnpm"])
def test_a_minimum_age_is_checked_by_the_catalogs_dates(site, app):
    uploaded = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(time.time() - 3 * 24 * 3600))
    site.upstream.add_npm(name := f"@young/{app.name}", uploaded=uploaded)
    write_files(app.project, {"package.json": {"dependencies": {name: "1"}}})
    write_files(app.project, {"pnpm-workspace.yaml": {}})
    lock(app)
    del app.env["pnpm_config_trust_lockfile"]
    for days, spared, code in (
        (2, [], 0),
        (4, [], 1),
        (4, ["@young/*"], 0),
        (4, [f"{name}@2.0.0 || 1.0.0"], 0),
        (4, [f"{name}@2.0.0", "young"], 1),
        (4, ["@young/*", f"!{name}"], 1),
    ):
        settings = {"minimumReleaseAge": days * 24 * 60, "minimumReleaseAgeExclude": spared}
        write_files(app.project, {"pnpm-workspace.yaml": settings})
        for install in (app.keel, partial(app.plain, "pnpm", "--frozen-lockfile")):
            shutil.rmtree(app.project / "node_modules", ignore_errors=True)
            said = install("install", code=code).output
            assert "MINIMUM_RELEASE_AGE" in said if code else "so running" not in said


def depend_on(site, app, fields, allowed, files=None):
    site.upstream.add_npm(app.name, fields=fields, files=files or {}).update(fields)
    policy = {} if allowed is None else {app.name: allowed}
    manifest = {"name": "app", "version": "1.0.0", "dependencies": {app.name: "1"}}
    manifest["allowScripts"] = policy
    write_files(app.project, {"package.json": manifest})
    if (app.project / "pnpm-workspace.yaml").exists():
        write_files(app.project, {"pnpm-workspace.yaml": {"allowBuilds": policy}})
    lock(app)
