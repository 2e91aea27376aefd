"""keel applies pnpm's patches as pnpm does, or leaves them to it.

KEEL_TEST_SEEDS=N tries the first N seeds.
"""

import os
import random
import subprocess
from contextlib import suppress

import pytest

from keelmirror.install.trees.npm.commands import PackageFolder
from keelmirror.install.trees.npm.patches import parse_patch
from keelmirror.install.trees.npm.project import NotUnderstood
from tests.install.test_js_scripts import HARMLESS, app, installer, site
from tests.support.js_projects import faults, lock, write_files

__all__ = ["app", "installer", "site"]
SEEDS = range(int(os.environ.get("KEEL_TEST_SEEDS", "2")))


def text(chance, lines):
    return "\n".join(lines) + "\n" * (chance.random() < 0.7)


def versions(chance):
    """Of a package's files, before and after."""
    old, new = {}, {}
    for path in ("index.js", "lib/a.js", "lib/b.js", "lib/c.js"):
        lines = [f"{chance.choice(['', 'a', '--', '++', '@@ é'])} {at}" for at in range(30)]
        old[path] = text(chance, lines)
        for _ in range(chance.randrange(4)):
            at = chance.choice([0, len(lines) - 1, len(lines), chance.randrange(len(lines))])
            lines[at : at + chance.randrange(3)] = ["", "new"][: chance.randrange(3)]
        new[path] = text(chance, lines)
    del chance.choice([old, new])["lib/b.js"]
    return old, new


def diff(folder, old, new):
    write_files(folder / "a", old), write_files(folder / "b", new)
    command = "git", "diff", "--no-index", "--no-prefix", "--no-renames", "a", "b"
    patch = subprocess.run(command, cwd=folder, capture_output=True).stdout
    return patch.replace(b"--git b/", b"--git a/").replace(b".js a/", b".js b/")


@pytest.mark.parametrize("seed", range(40))
def test_a_diff_of_gits_gives_the_new_files_and_a_damaged_one_no_crash(tmp_path, seed):
    old, new = versions(chance := random.Random(seed))
    patch, files = diff(tmp_path, old, new), PackageFolder(tmp_path / "a")
    changed = {it.path: it.applied_to(files) for it in parse_patch(patch)}
    result = {path: it.encode() for path, it in old.items()} | changed
    assert {path: it.decode() for path, it in result.items() if it is not None} == new
    for _ in range(50):
        at = chance.randrange(len(patch))
        damaged = patch[:at] + chance.choice([b"", b"\n", b"9", b"../"]) + patch[at + 1 :]
        for change in parse_patch(damaged) or ():
            assert ".." not in change.path.split("/")
            with suppress(NotUnderstood):
                change.applied_to(files)


def patched(site, app, files, patch, fields):
    site.upstream.add_npm(app.name, files=files, fields=fields, dependencies={"host": "1"}).update(
        fields
    )
    site.upstream.add_npm(user := f"{app.name}-user", dependencies={app.name: "1"})
    settings = {"patchedDependencies": {app.name: "a.patch"}, "allowBuilds": {app.name: True}}
    manifest = {"dependencies": {app.name: "1", user: "1"}}
    write_files(app.project, {"package.json": manifest, "pnpm-workspace.yaml": settings})
    (app.project / "a.patch").write_bytes(patch)
    lock(app)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("installer", ["pnpm", "pnpm11", "pnpm10"])
def test_a_patched_package_is_as_under_pnpm(site, app, installer, seed):
    old, new = versions(chance := random.Random(f"{installer} {seed}"))
    old["cli.js"], new["cli.js"] = (f"#!/usr/bin/env node\n{it}\n" for it in "12")
    patch, fields = diff(app.folder, old, new), {"bin": {"tool": "cli.js"}}
    fields |= {"scripts": {"install": "cp index.js built"}} if seed % 2 else {}
    shifted = "a later version\n" * chance.randrange(3)
    patched(
        site,
        app,
        old | {"cli.js": old["cli.js"], "lib/c.js": shifted + old["lib/c.js"]},
        patch,
        fields,
    )
    found = [it for it in faults(app) if not HARMLESS.match(it)]
    assert not found, "\n".join(found)
    del app.env["pnpm_config_verify_deps_before_run"]
    assert "so running `" not in app.keel("install").stderr
    if installer != "pnpm10":
        app.plain("pnpm", "--config.verify-deps-before-run=error", "exec", "true")


@pytest.mark.parametrize("installer", ["pnpm"])
@pytest.mark.parametrize("new", [{"index.js": "2\n"}, {"index.js": "1\n", "binding.gyp": "{}\n"}])
def test_a_patch_that_does_not_fit_or_adds_a_build_goes_to_pnpm(site, app, new):
    patch = diff(app.folder, {"index.js": "1\n"}, new)
    patched(site, app, {"index.js": "other\n"}, patch, {"gypfile": False})
    said = app.keel("install", code=None)
    assert "keel: a patch" in said.stderr and bool(said.returncode) == (len(new) == 1)
