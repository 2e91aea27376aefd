"""Wherever pnpm's settings are, and however they are written, keel runs the scripts that it would.

KEEL_TEST_SEEDS=N tries the first N seeds.
"""

import json
import os
import random
import re
import shutil
import signal
from subprocess import Popen

import pytest

from bench.trees import differences, snapshot
from tests.install.test_js_trees import app, installer, site
from tests.support.cluster import eventually
from tests.support.js_projects import lock, write_files

__all__ = ["app", "installer", "site"]
SEEDS = range(int(os.environ.get("KEEL_TEST_SEEDS", "2")))
SCRIPT = 'echo "$(basename $0) $NODE_OPTIONS" > "$INIT_CWD/ran"'
ALLOWED = "allowBuilds", {"NAME": True}
SETTINGS = [
    *(ALLOWED, ("allowBuilds", {"NAME": False}), ("ignoreScripts", True)),
    *(("onlyBuiltDependencies", ["NAME"]), ("onlyBuiltDependencies", [])),
    *(("dangerouslyAllowAllBuilds", True), ("ignoredBuiltDependencies", ["other"])),
    *(("scriptShell", "/bin/bash"), ("scriptShell", "${SHELL_OF_BUILDS}")),
    *(("nodeOptions", "--title=a"), ("nodeOptions", "${NOTHING:-} --title=b")),
]
PLACES = "workspace", "workspace", "kebab", "field", "user", "npmrc", "variable"


def with_addon(site, app, script=SCRIPT):
    fields = {"scripts": {"install": script}, "bin": {"own": "index.js"}}
    site.upstream.add_npm(app.name, fields=fields).update(fields)
    files = {"package.json": {"dependencies": {app.name: "1"}}, "pnpm-workspace.yaml": {}}
    app.project = write_files(app.folder / "own", files)
    lock(app)


def outcomes(app, stated):
    """Of pnpm's install and of keel's, and whether keel has done without pnpm."""
    places = {it: {} for it in PLACES}
    for place, name, value in json.loads(json.dumps(stated).replace("NAME", app.name)):
        is_kebab = place in ("kebab", "npmrc", "variable")
        places[place][re.sub("([A-Z])", r"-\1", name).lower() if is_kebab else name] = value
    npmrc, variables = (
        {name: str(it).replace("True", "true") for name, it in each if type(it) in (str, bool)}
        for each in (places["npmrc"].items(), places["variable"].items())
    )
    files = {
        "package.json": {"dependencies": {app.name: "1"}, "pnpm": places["field"]},
        "pnpm-workspace.yaml": {"strictDepBuilds": False} | places["workspace"] | places["kebab"],
        ".npmrc": "".join(f"{name}={it}\n" for name, it in npmrc.items()),
    }
    write_files(app.project, files)
    write_files(app.user, {".config/pnpm/config.yaml": places["user"]})
    env = {"SHELL_OF_BUILDS": "/bin/bash", "XDG_CONFIG_HOME": str(app.user / ".config")}
    for name, value in variables.items():
        env |= {f"{it}_config_{name.replace('-', '_')}": value for it in ("npm", "pnpm")}
    found = []
    own = "pnpm", "install", "--frozen-lockfile", "--config.side-effects-cache=false"
    for words in (own, (*app.cluster.program, "install")):
        for folder in (app.project / "node_modules", *app.home.glob("run/caches/vetted/npm/pnpm*")):
            shutil.rmtree(folder, ignore_errors=True)  # with pnpm's cache of builds
        (ran := app.project / "ran").unlink(missing_ok=True)
        said = app.plain(*words, env=env, code=None)
        found.append((bool(said.returncode), ran.exists() and ran.read_text()))
    return *found, "so running `" not in said.stderr


CASES = {
    "pnpm10": [
        [("workspace", *ALLOWED), ("field", "allowBuilds", {"NAME": False})],
        [("workspace", "onlyBuiltDependencies", ["NAME"]), ("field", "onlyBuiltDependencies", [])],
        [("npmrc", "dangerouslyAllowAllBuilds", True), ("field", "onlyBuiltDependencies", [])],
        [("kebab", "dangerouslyAllowAllBuilds", True)],
        [("workspace", *ALLOWED), ("workspace", "scriptShell", "${SHELL_OF_BUILDS}")],
    ],
    "pnpm": [
        [("user", *ALLOWED)],
        [("kebab", "dangerouslyAllowAllBuilds", True)],
        [("workspace", *ALLOWED), ("workspace", "nodeOptions", "${NOTHING:-} --title=b")],
    ],
}


@pytest.mark.parametrize("installer", CASES)
def test_a_setting_counts_only_where_and_as_pnpm_reads_it(site, app, installer):
    with_addon(site, app)
    for stated in CASES[installer]:
        expected, found, _ = outcomes(app, stated)
        assert found == expected, stated


@pytest.mark.parametrize("installer", ["pnpm", "pnpm11"])
def test_what_pnpm_takes_from_the_users_file_stays_with_keel(site, app, installer):
    with_addon(site, app)
    for stated in (
        [("user", "dangerouslyAllowAllBuilds", True), ("user", "scriptShell", "/bin/bash")],
        [("workspace", *ALLOWED), ("user", "ignoreScripts", True)],
    ):
        expected, found, is_keels = outcomes(app, stated)
        assert found == expected and is_keels, stated


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("installer", ["pnpm", "pnpm11", "pnpm10"])
def test_random_settings_in_random_places(site, app, installer, seed):
    with_addon(site, app)
    chance = random.Random(f"{installer} {seed}")
    for _ in range(4):
        stated = [("workspace", *ALLOWED)] * (chance.random() < 0.5)
        stated += [(chance.choice(PLACES), *it) for it in chance.sample(SETTINGS, 2)]
        expected, found, _ = outcomes(app, stated)
        assert found == expected, stated


@pytest.mark.parametrize("installer", ["pnpm"])
def test_a_kill_while_pnpm_runs_loses_no_command_of_the_users(site, app, installer):
    waits = 'touch "$INIT_CWD/ran"; until test -e "$INIT_CWD/go"; do sleep 0.1; done'
    with_addon(site, app, waits)
    write_files(app.project, {"pnpm-workspace.yaml": {"allowBuilds": {app.name: True}}})
    app.keel("install", "--ignore-scripts")
    commands = app.project / "node_modules/.bin"
    (commands / "deploy").write_text("the user's")
    (commands / "linked").symlink_to("../../not-built-yet")
    words = *app.cluster.program, "install"
    with Popen(words, cwd=app.project, env=app.env, start_new_session=True) as install:
        try:
            eventually((app.project / "ran").exists, 240)
        finally:
            os.killpg(install.pid, signal.SIGKILL)
            (app.project / "go").touch()
    app.keel("install")
    assert (commands / "deploy").read_text() == "the user's" and (commands / "linked").is_symlink()
    assert not (app.project / "node_modules/.keel-commands").exists()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("installer", ["pnpm", "pnpm11", "pnpm10"])
def test_no_members_script_starts_before_one_that_pnpm_ends_first(app, installer, seed):
    """The first is slow, so every script that does not wait for it shows."""
    chance, names = random.Random(seed), ["slow", "a", "b", "c", "."]
    kinds = "devDependencies", "dependencies", "peerDependencies", "optionalDependencies"
    files = {"pnpm-workspace.yaml": {"packages": names[:-1]}}
    for at, name in enumerate(names):
        script = f'test ! -e "$INIT_CWD/slow/done" || echo {name} >> "$INIT_CWD/later"'
        if name == "slow":
            script = "until test $((n += 1)) -gt 4; do sleep 1; done; touch done"
        manifest = {"name": name.strip(".") or "app", "version": "1.0.0"}
        manifest["scripts"] = {"postinstall": script}
        needs = {"a": ["slow"], "b": [], "c": ["b"]}.get(name, chance.sample(names[:at], at // 3))
        for other in needs:
            spec = chance.choice(["workspace:*", "workspace:^1.0.0"])
            kind = kinds[seed % 4] if name == "a" else chance.choice(kinds)
            manifest[kind] = {other: spec}
        files[f"{name}/package.json"] = manifest
    app.project = write_files(app.folder / "own", files)
    lock(app)
    later = []
    for words in (
        ("pnpm", "install", "--frozen-lockfile", "--prod"),
        (*app.cluster.program, "install", "--no-dev"),
    ):
        said = app.plain(*words)
        later.append({*(app.project / "later").read_text().split()})
        for path in (app.project / "later", app.project / "slow/done"):
            path.unlink()
        for folder in [*app.project.glob("**/node_modules")]:
            shutil.rmtree(folder, ignore_errors=True)
    expected = {"a", "c"} if installer == "pnpm10" else {"a"}
    assert expected <= later[0] and expected <= later[1] and "so running `" not in said.stderr


@pytest.mark.parametrize("fields", [{"gypfile": False}, {"scripts": {"install": ""}}])
@pytest.mark.parametrize("installer", ["pnpm", "pnpm11", "pnpm10"])
def test_a_binding_gyp_is_built_where_pnpm_builds_it(site, app, installer, fields):
    tool, gyp = f"{app.name}-tool", {"bin": {"node-gyp": "gyp"}}
    script = '#!/bin/sh\necho built > "$INIT_CWD/ran"\n'
    site.upstream.add_npm(tool, files={"gyp": script}, fields=gyp).update(gyp)
    options = {"files": {"binding.gyp": "{}"}, "dependencies": {tool: "1"}}
    site.upstream.add_npm(app.name, fields=fields, **options).update(fields)
    files = {"package.json": {"dependencies": {app.name: "1"}}, "pnpm-workspace.yaml": {}}
    app.project = write_files(app.folder / "own", files)
    lock(app)
    expected, found, _ = outcomes(app, [("workspace", *ALLOWED)])
    assert found == expected and (found[1] or installer != "pnpm10")


@pytest.mark.parametrize("installer", ["pnpm", "pnpm10"])
def test_a_stop_during_the_scripts_leaves_pnpms_tree_as_it_was(site, app, installer):
    waits = 'touch "$INIT_CWD/ran"; until test -e "$INIT_CWD/go"; do sleep 0.1; done'
    with_addon(site, app, "touch built")
    write_files(app.project, {"pnpm-workspace.yaml": {"allowBuilds": {app.name: True}}})
    app.keel("install")
    fields = {"scripts": {"install": waits}, "bin": {"other": "index.js"}}
    site.upstream.add_npm(other := f"{app.name}-other", fields=fields).update(fields)
    files = {"package.json": {"dependencies": {other: "1"}}}
    write_files(app.project, files | {"pnpm-workspace.yaml": {"allowBuilds": {other: True}}})
    lock(app)
    before = snapshot(app.project / "node_modules")
    with Popen([*app.cluster.program, "install"], cwd=app.project, env=app.env) as install:
        try:
            eventually((app.project / "ran").exists, 240)
            site.cluster.revoke(victim := f"pkg:npm/{other}@1.0.0", "--wait")
            fetch = "fetch", victim, "--to", app.dist
            eventually(lambda: app.keel(*fetch, code=None).returncode == 3)
        finally:
            (app.project / "go").touch()
    assert install.returncode == 3 and (app.project / "node_modules" / app.name / "built").exists()
    assert not differences(before, snapshot(app.project / "node_modules"))
