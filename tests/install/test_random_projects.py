"""Random projects get the same tree from keel as from their installer.

KEEL_TEST_SEEDS=N tries the first N seeds.
"""

import json
import os
import random

import pytest

from bench import python_trees
from tests.install.test_what_stays import it, site
from tests.support.js_projects import faults, lock
from tests.support.python_projects import LINUX, OWN_ABI

__all__ = ["it", "site"]
SEEDS = range(int(os.environ.get("KEEL_TEST_SEEDS", "6")))
COMMANDS = ("build", "lint")
HARMLESS = (
    "cold: it was left to the installer",
    "cold: node_modules/.pnpm/node_modules: expected nothing, found folder",
)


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
@pytest.mark.parametrize("installer", ["npm", "pnpm", "pnpm10"])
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
        if installer == "pnpm10":  # whose second run hoists anew in its own tree too
            found = [it for it in found if not it.startswith("cold: pnpm changed")]
        assert not found, "\n".join([str(options), *found])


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
