"""Random projects get the same tree from keel as from their installer.

KEEL_TEST_SEEDS=N tries the first N seeds.
"""

import json
import os
import random
import re

import click
import pytest

from bench import python_trees
from tests.install.test_what_stays import it, site
from tests.support.js_projects import edited, faults, lock, write_files
from tests.support.python_projects import LINUX, OWN_ABI

__all__ = ["it", "site"]
SEEDS = range(int(os.environ.get("KEEL_TEST_SEEDS", "6")))
COMMANDS = ("build", "lint")
HARMLESS = (
    "cold: it was left to the installer",
    "cold: node_modules/.pnpm/node_modules: expected nothing, found folder",
)
NOTES = ("", ".modules.yaml", ".pnpm", ".pnpm/lock.yaml", ".pnpm/node_modules")
# pnpm makes these for a command whose file is missing. Anything in them would be listed too.
EMPTY_BIN = re.compile(r".*node_modules(/\.bin)?: expected folder \d+, found nothing")


def js_packages(upstream, names, chance):
    """Each needs only later ones, but for a rare cycle."""

    def some(among, most):
        chosen = chance.sample(among, min(len(among), chance.randint(0, most)))
        return {name: chance.choice("12") for name in chosen}

    for at, name in enumerate(names):
        for version in ("1.0.0", "2.0.0"):
            later = names[at + 1 :] + names[:at] * (chance.random() < 0.1)
            needs, fields = some(later, 3), {}
            later = [it for it in later if it not in needs]
            if chance.random() < 0.3:
                fields["optionalDependencies"] = some(later, 1) | {"not-linux": "1"}
            elif chance.random() < 0.4:
                fields["peerDependencies"] = peers = dict.fromkeys(some(later, 2), "*")
                if chance.random() < 0.3:
                    fields["peerDependenciesMeta"] = {it: {"optional": True} for it in peers}
            if later and chance.random() < 0.15:
                needs["alias"] = f"npm:{chance.choice(later)}@1"
            if chance.random() < 0.5:
                command = chance.choice([*COMMANDS, *[name.rpartition("/")[2]] * 2])
                fields["bin"] = {command: "cli.js"}
            if chance.random() < 0.15:
                fields["scripts"] = {"postinstall": "echo built > built"}
            files = {"cli.js": f"#!/usr/bin/env node\nconsole.log('{name} {version}')\n"}
            listed = upstream.add_npm(name, version, dependencies=needs, fields=fields, files=files)
            listed.update(fields)
    return some


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("installer", ["npm", "pnpm", "pnpm11", "pnpm10"])
def test_a_javascript_project(site, tmp_path, installer, seed):
    chance = random.Random(seed)
    names = [f"{'@team/' * (chance.random() < 0.2)}{it}-{installer}-{seed}" for it in "abcdefgh"]
    chance.shuffle(names)
    some = js_packages(site.upstream, names, chance)
    members = ["packages/one", "packages/two"][: chance.choice([0, 0, 1, 2])]
    with site.project(tmp_path, installer) as app:
        app.project = tmp_path / "random"
        for folder in (".", *members):
            needs = some(names, 3) | {names[0]: "1"}
            manifest = {"name": os.path.basename(folder).strip(".") or "app", "version": "1.0.0"}
            manifest["dependencies"] = needs
            manifest["devDependencies"] = some([it for it in names if it not in needs], 2)
            if folder == "." and installer == "npm":
                manifest |= {"workspaces": members, "allowScripts": dict.fromkeys(names, True)}
            (app.project / folder).mkdir(parents=True, exist_ok=True)
            (app.project / folder / "package.json").write_text(json.dumps(manifest))
        settings = {"packages": members, "allowBuilds": dict.fromkeys(names, True)}
        settings |= chance.choice([{}, {}, {"shamefullyHoist": True}, {"hoist": False}])
        if installer != "npm":
            (app.project / "pnpm-workspace.yaml").write_text(json.dumps(settings))
        lock(app)
        options = [it for it in ("--ignore-scripts", "--omit=dev") if chance.random() < 0.4]
        # With more threads, pnpm 10 takes the members in any order, and hoists accordingly.
        found = faults(app, *options, env={"UV_THREADPOOL_SIZE": "1"})
        found = [it for it in found if not it.startswith(HARMLESS)]
        # Their second run hoists anew in their own tree too, pnpm 11's if it lacks its own note.
        if installer in ("pnpm10", "pnpm11"):
            found = [it for it in found if not it.startswith("cold: pnpm changed")]
        assert not found, "\n".join([str(options), *found])


def workspace(upstream, prefix, chance):
    """The files to lock, and those of the members that are added afterwards."""

    def commands():
        files = chance.sample(["cli.js", "built.js", "dist/cli.js", "dist/cli"], 2)
        return {"bin": {f"{prefix}-{chance.randrange(999)}": it for it in files}}

    def manifest(name, needs):
        fields = commands() if chance.random() < 0.6 else {}
        return {"name": name, "version": "1.0.0", "dependencies": needs, **fields}

    cli = {"cli.js": "#!/usr/bin/env node\n"}
    tool, user, nested = (f"{prefix}-{it}" for it in ("tool", "user", "nested"))
    upstream.add_npm(tool, fields=(fields := commands()), files=cli).update(fields)
    upstream.add_npm(user, dependencies={tool: "1"})
    upstream.add_npm(nested, "1.0.0")
    upstream.add_npm(nested, "2.0.0", dependencies={nested: "1"})
    offered = [(tool, "1"), (user, "1"), (nested, "2")] * (chance.random() < 0.75)
    locked, later = {}, {}
    for name in ("one", "two", "app"):
        needs = dict(it for it in offered if chance.random() < 0.5)
        folder = "." if name == "app" else f"packages/{name}"
        locked[f"{folder}/package.json"] = manifest(name, needs)
        locked[f"{folder}/cli.js"] = cli["cli.js"]
        offered.append((name, f"workspace:{chance.choice(['*', '^1.0.0', '~'])}"))
    if chance.random() < 0.4:
        later["packages/new/package.json"] = manifest("new", {})
    settings = chance.choice([{}, {}, {"shamefullyHoist": True}, {"hoistWorkspacePackages": False}])
    return locked | {"pnpm-workspace.yaml": {"packages": ["packages/*"], **settings}}, later


def is_bookkeeping(fault, installer, has_new_member):
    """pnpm 10 and 11 add a new member to the lockfile, and none notes a tree without packages."""
    path, _, what = fault.removeprefix("cold: ").partition(": ")
    if path in ("pnpm-lock.yaml", "node_modules/.pnpm/lock.yaml") and has_new_member:
        return installer != "pnpm" or what.startswith("expected nothing")
    if what.startswith("expected nothing"):
        return path.removeprefix("node_modules").lstrip("/") in NOTES
    return EMPTY_BIN.match(f"{path}: {what}")


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("installer", ["pnpm", "pnpm11", "pnpm10"])
def test_a_workspace_of_pnpms(site, tmp_path, installer, seed):
    chance = random.Random(seed)
    locked, later = workspace(site.upstream, f"w-{installer}-{seed}", chance)
    with site.project(tmp_path, installer) as app:
        app.project = write_files(tmp_path / "random", locked)
        lock(app)
        write_files(app.project, later)
        with edited(app.project / "packages/one/package.json") as member:
            member |= chance.choice(
                [{}, {}, {"version": "1.1.0"}, {"version": "2.0.0"}, {"name": "other"}]
            )
        try:
            found = faults(app, env={"UV_THREADPOOL_SIZE": "1"})
        except click.ClickException as error:
            assert error.message.startswith("pnpm install") and "OUTDATED" in error.message
            assert "OUTDATED" in app.keel("install", code=1).stderr
            return
        found = [it for it in found if not is_bookkeeping(it, installer, bool(later))]
        if member["name"] == "other" and installer == "pnpm11":  # which does not always mind
            found = [it for it in found if not it.startswith(HARMLESS[0])]
        assert not found, "\n".join(found)


def test_a_project_that_goes_to_pnpm_whole_names_the_users_store(site, tmp_path):
    test_a_javascript_project(site, tmp_path, "pnpm", 1012)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_project_of_uv(site, it, seed):
    chance = random.Random(seed)
    names = [f"{letter}-uv-{seed}" for letter in "abcdefg"]
    markers = ["", "", "; sys_platform == 'win32'", "; python_version >= '3.10'"]
    tags = ["py3-none-any", f"cp38-abi3-{LINUX}", f"{OWN_ABI}-{LINUX}", "py2.py3-none-any"]

    def some(among, markers):
        chosen = chance.sample(among, min(len(among), chance.randint(1, 3)))
        return [
            name + chance.choice(["", "<2", "[more]"]) + chance.choice(markers) for name in chosen
        ]

    for at, name in enumerate(names):
        for version in ("1.0", "2.0"):
            needs = some(names[at + 1 :], [*markers, "; extra == 'more'\nProvides-Extra: more"])
            data = f"{name.replace('-', '_')}-{version}.data"
            places = [f"space/{at}.py", f"{data}/scripts/s{at}", f"{data}/data/share/{at}"]
            for tag in ["py3-none-any", *chance.sample(tags[1:], chance.randint(0, 2))]:
                files = dict.fromkeys(chance.sample(places, 2), f"#!python\n# {tag}\n")
                script = chance.choice([None, name])
                site.upstream.add_python(
                    name, version, dependencies=needs, files=files, script=script, tag=tag
                )
    more = f"optional-dependencies.all = {some(names, markers)}\n"
    it.lock(
        *some(names, markers), more=f"{more}[dependency-groups]\ndev = {some(names, markers)}\n"
    )
    options = [word for word in ("--no-dev", "--all-extras") if chance.random() < 0.4]
    _, found = python_trees.compare_trees(it.project, it.folder / "work", it.env, options)
    assert not found, "\n".join(found)
