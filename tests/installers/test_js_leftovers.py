"""What a JavaScript installer has left is judged, wherever keel's reading of the project errs."""

import shutil

import pytest

from tests.support.nodes import INSTALLERS, Js
from tests.support.packages import npm_tarball
from tests.support.paths import REASON
from tests.support.pythons import BIN

ALL = (*INSTALLERS, "bun")


@pytest.fixture
def js(trial, request):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    return Js(trial, request.param)


def using(*installers):
    return pytest.mark.parametrize("js", installers, indirect=True)


def workspace(js, pattern, needs, settings="", **more):
    js.manifest(private=True, workspaces={"packages": [pattern], **more})
    js.write("pnpm-workspace.yaml", f'packages: ["{pattern}"]\n{settings}')
    js.write("apps/web/package.json", {"name": "web", "version": "1.0.0", "dependencies": needs})
    return js.write("apps/docs/package.json", {"name": "docs", "version": "1.0.0"}).parent


@using("npm", "pnpm", "pnpm10", "yarn1")
def test_a_nested_release_is_not_excused_by_a_newer_one_or_by_another_edit(js):
    needs = {js.publish_with_parent(): "1.0.0", js.name: "^2.0.0"}
    js.publish(version="2.0.0")
    js.manifest(needs)
    js.trial.run(*js.install)
    js.trial.revoke()
    assert REASON in js.trial.run(*js.install, code=3).stderr
    js.manifest(needs, description="an edit that changes nothing")
    assert REASON in js.trial.run(*js.install, code=3).stderr
    assert js.versions() == {"1.0.0", "2.0.0"}, "what was there before is not keel's to remove"


@using(*ALL)
@pytest.mark.parametrize("edit", ["pin an older one", "upgrade its parent"])
def test_an_edit_of_the_manifest_leads_away_from_a_stop(js, edit):
    parent = js.publish_with_parent()
    js.publish(version="0.9.0"), js.publish(parent, "2.0.0")
    pins = edit == "pin an older one"
    js.manifest({js.name: "1.0.0"} if pins else {parent: "1.0.0"})
    js.trial.run(*js.install)
    js.trial.revoke()
    js.manifest({js.name: "<1"} if pins else {parent: "2.0.0"})
    js.trial.run(*js.install)
    js.trial.run(*js.frozen)
    loads = js.trial.plain("node", "-p", f"require('{js.name}').version", code=None).stdout
    assert loads == ("0.9.0\n" if pins else "")


@using("pnpm")
@pytest.mark.parametrize("words", ["add {}@0.9.0", "install --prod --frozen-lockfile"])
def test_pnpm_leaves_a_release_that_the_listing_no_longer_has(js, words):
    js.publish(version="0.9.0"), js.publish()
    js.manifest(devDependencies={js.name: "1.0.0"})
    js.trial.run(*js.install, "--lockfile-only")
    js.trial.revoke()
    js.write("pnpm-workspace.yaml", "minimumReleaseAge: 1\nminimumReleaseAgeStrict: false\n")
    del js.trial.env["pnpm_config_minimum_release_age"]
    js.trial.run("pnpm", *words.format(js.name).split())
    assert "1.0.0" not in js.versions()


@pytest.mark.parametrize(
    ("js", "case"),
    [("npm", "braces"), ("pnpm", "braces"), ("pnpm", "lockfileDir"), ("npm", "shrinkwrap")],
    indirect=["js"],
)
def test_a_tree_is_judged_whichever_lockfile_the_installer_reads(js, case):
    js.publish()
    pattern = "{apps,packages}/*" if case == "braces" else "apps/*"
    member = workspace(js, pattern, {js.name: "1.0.0"}, "lockfileDir: locks\n" * (case[0] == "l"))
    js.trial.run(*js.install)
    if case == "shrinkwrap":
        js.write("npm-shrinkwrap.json", {"lockfileVersion": 3, "packages": {"": {"name": "app"}}})
    js.trial.revoke()
    folder = member if case == "braces" else js.project
    assert REASON in js.trial.run(*js.install, cwd=folder, code=3).stderr


@pytest.mark.parametrize(
    ("js", "case"),
    [
        *(("pnpm", it) for it in ("braces", "package.yaml", "--filter", "another option")),
        *(("bun", it) for it in ("braces", "catalog", "an option first")),
    ],
    indirect=["js"],
)
def test_a_local_tarball_is_refused_to_a_native_installer(js, case):
    shutil.copy(js.publish(), js.project / "vendored.tgz")
    needs, command = {js.name: "file:../../vendored.tgz"}, js.install
    if case == "package.yaml":
        js.delete("package.json")
        js.write(case, f"name: app\ndependencies:\n  {js.name}: file:vendored.tgz\n")
    elif case == "catalog":
        workspace(js, "apps/*", {js.name: "catalog:"}, catalog={js.name: "file:./vendored.tgz"})
    elif case in ("braces", "an option first"):
        workspace(js, "{apps,packages}/*" if case == "braces" else "apps/*", needs)
        command = command if case == "braces" else ["bun", "--silent", "install"]
    else:
        workspace(js, "apps/*", {})
        options = {"--filter": "--filter web"}.get(case, "--workspace-concurrency 1 -C apps/web")
        command = ["pnpm", *options.split(), "add", "../../vendored.tgz"]
    shutil.copytree(js.project, fresh := js.trial.folder / "fresh")
    js.trial.run(*command)
    assert js.versions() == {"1.0.0"}
    js.trial.revoke()
    assert REASON in js.trial.run(*command, cwd=fresh, code=3).stderr
    assert not [*fresh.glob(f"**/{js.name}/index.js")]


@using("bun")
def test_buns_global_packages_are_judged_and_lie_outside_the_vetted_folder(js):
    tool = js.publish_with_parent()
    js.trial.run(*js.add, "--global", tool)
    assert list(js.trial.user.glob(f"**/install/global/node_modules/{js.name}"))
    js.trial.revoke()
    assert REASON in js.trial.run(*js.add, "--global", tool, code=3).stderr


@using("npm", "pnpm", "pnpm10")
def test_what_a_git_dependency_bundles_is_judged_and_taken_out(js):
    js.publish()
    inside = js.trial.folder / "library.git/node_modules" / js.name
    js.write(inside / "package.json", {"name": js.name, "version": "1.0.0"})
    js.write(inside / "index.js", "")
    bundling = {"dependencies": {js.name: "1.0.0"}, "bundleDependencies": [js.name]}
    needs = {"tool": js.repository({"name": "tool", "version": "1.0.0", **bundling})}
    js.manifest(needs)
    js.trial.run(*js.install)
    assert js.versions() == {"1.0.0"}
    js.trial.revoke()
    js.start_afresh(needs)
    for _ in range(2):  # the second must not take the tree for whole
        assert REASON in js.trial.run(*js.install, code=3).stderr and not js.versions()


@using("npm")
def test_what_a_script_installs_with_a_cleared_environment_is_taken_out_when_it_ends(js):
    js.publish(), js.publish(good := f"{js.name}-good")
    # By its own name it could be refused before it installs.
    (js.trial.folder / "bin/installer").symlink_to("npm")
    script = [
        "sh",
        "-c",
        f'env -i KEEL_TRIGGER= HOME="$HOME" PATH="{js.trial.env["PATH"]}" installer install',
    ]
    js.manifest({js.name: "1.0.0", good: "1.0.0"})
    js.trial.run(*script)
    js.trial.revoke()
    js.trial.run("true")
    assert js.versions() == {"1.0.0"}
    js.clean()
    assert REASON in js.trial.run(*script, code=3).stderr and not js.versions()
    js.clean()
    js.trial.env["KEEL_NO_GATE"] = "1"  # so that it gets as far as installing it
    assert REASON in js.trial.run(*script, code=3).stderr
    assert not js.versions() and js.versions(good) == {"1.0.0"}


@using("yarn4")
def test_a_package_whose_folder_yarn_has_backdated_is_taken_out_only_if_it_is_new(js):
    js.publish()
    js.write(".yarnrc.yml", "nodeLinker: pnpm\nenableGlobalCache: false\n")
    js.trial.run(*js.add, js.name)
    js.trial.revoke()
    js.trial.run("chmod", "-R", "g+w", ".", code=None)
    assert (manifest := js.project / "node_modules" / js.name / "package.json").exists()
    script = f"rm -r node_modules; NODE_OPTIONS= {js.trial.folder}/bin/yarn install"
    assert REASON in js.trial.run("sh", "-c", script, code=3).stderr and not manifest.exists()


@using("yarn4")
@pytest.mark.parametrize("version", ["1.0.0", "1.0.0-npm-1"])
def test_what_an_unseen_yarn_has_mapped_from_a_projects_cache_fails_its_script(js, version):
    js.publish(version=version)
    js.trial.victim = f"pkg:npm/{js.name}@{version}"
    js.write(".yarnrc.yml", "nodeLinker: pnp\nenableGlobalCache: false\n")
    js.trial.run(*js.add, f"{js.name}@{version}")
    script = ["sh", "-c", f"rm .pnp.cjs; NODE_OPTIONS= {js.trial.folder}/bin/yarn install"]
    js.trial.run(*script)
    js.trial.revoke()
    assert REASON in js.trial.run(*script, code=3).stderr


@using("npm", "pnpm")
def test_removing_one_stopped_package_works_while_another_stays(js):
    js.publish(), js.publish(other := f"{js.name}-other")
    js.trial.run(*js.add, js.name, other)
    js.trial.cluster.revoke(js.trial.victim, f"pkg:npm/{other}@1.0.0")
    js.trial.run(*js.remove, other)
    assert not (js.project / "node_modules" / other).exists()


@using("npm")
def test_an_install_is_judged_even_if_its_agent_was_stopped(js):
    js.trial.allow_unknown_files()
    packed = npm_tarball(js.trial.folder, "plain")
    js.manifest({"plain": f"file:{packed}"}, scripts={"postinstall": f"{BIN}/keel agent --stop"})
    js.trial.run(*js.install)
    js.publish()
    js.trial.revoke()
    js.write("kept/package.json", {"name": js.name, "version": "1.0.0"})
    script = f"{BIN}/keel agent --stop; cp -r kept node_modules/{js.name}"
    js.manifest({"plain": f"file:{packed}"}, scripts={"postinstall": script})
    assert REASON in js.trial.run(*js.install, code=3).stderr


@using("npm", "pnpm10", "yarn1")
def test_adding_a_global_tool_again_does_not_pass_with_its_revoked_dependency(js):
    tool, trial = js.publish_with_parent(), js.trial
    js.publish(version="1.1.0")
    trial.env |= dict.fromkeys(("PNPM_HOME", "npm_config_prefix", "XDG_DATA_HOME"), str(js.project))
    trial.env["PATH"] += f":{js.project}"
    command = ["yarn", "global", "add"] if js.program == "yarn" else [*js.add, "--global"]
    trial.run(*command, tool)
    trial.victim = f"pkg:npm/{js.name}@1.1.0"
    trial.revoke()
    result = trial.run(*command, tool, code=None)
    folder = next(js.project.glob(f"**/node_modules/{tool}")).resolve()
    loads = trial.plain("node", "-p", f"require('{js.name}').version", cwd=folder).stdout
    assert result.returncode == 3 or loads == "1.0.0\n"


@using("npm")
@pytest.mark.parametrize(
    ("place", "edit"),
    [
        (it, edit)
        for it in ("node_modules/lib", "packages/node_modules/lib")
        for edit in ("true", "touch *")
    ],
)
def test_the_sources_around_a_stopped_package_stay_when_it_is_taken_out(js, place, edit):
    js.publish()
    js.trial.run(*js.add, js.name)
    kept = (js.project / "node_modules").rename(js.trial.folder / "kept")
    js.write(f"{place}/package.json", {"name": "lib", "version": "1.0.0"})
    work = js.write(f"{place}/work.js", "the user's")
    js.trial.revoke()
    link = (
        f"mkdir -p node_modules/.cache; test -e node_modules/lib || ln -s ../{place} node_modules"
    )
    script = f"{link}; cd {place}; {edit}; cp -r {kept} node_modules"
    assert REASON in js.trial.run("sh", "-c", script, code=3).stderr
    assert work.exists() and not js.versions()


@pytest.mark.parametrize(
    ("js", "source"),
    [*((it, "git") for it in ALL if it != "yarn4"), ("bun", "a folder")],
    indirect=["js"],
)
def test_a_fork_that_keeps_the_stopped_version_installs(js, source):
    js.publish()
    url = js.repository({"name": js.name, "version": "1.0.0"})
    js.manifest({js.name: url if source == "git" else f"file:{js.trial.folder}/library.git"})
    js.trial.revoke()
    for _ in range(2):
        js.trial.run(*js.install)
        assert js.versions() == {"1.0.0"}


@using("npm")
@pytest.mark.parametrize("line", ["npm add --prefix tools", "cd tools; npm add"])
def test_npm_is_judged_in_a_folder_that_has_no_manifest(js, line):
    (js.project / "tools/node_modules").mkdir(parents=True)
    command = "sh", "-c", f"{line} --no-save {js.publish_with_parent()}"
    js.trial.run(*command)
    assert (js.project / "tools/node_modules" / js.name).exists()
    js.trial.revoke()
    assert REASON in js.trial.run(*command, code=3).stderr


@using("npm")
@pytest.mark.parametrize("named_by", ["an option", "the settings"])
def test_what_a_global_git_package_bundles_is_judged_and_taken_out(js, named_by):
    js.publish()
    inside = js.trial.folder / "library.git/node_modules" / js.name
    js.write(inside / "package.json", {"name": js.name, "version": "1.0.0"})
    js.write(inside / "index.js", "")
    bundling = {"dependencies": {js.name: "1.0.0"}, "bundleDependencies": [js.name]}
    url = js.repository({"name": "tool", "version": "1.0.0", **bundling})
    command, prefix = [*js.add, "--global", "--install-links", url], f"prefix={js.project}/global"
    if named_by == "an option":
        command.append(f"--{prefix}")
    else:
        js.write(settings := js.trial.user / ".npmrc", f"{settings.read_text()}{prefix}\n")
    js.trial.run(*command)
    assert js.versions() == {"1.0.0"}
    js.trial.revoke()
    js.delete("global")
    assert REASON in js.trial.run(*command, code=3).stderr and not js.versions()


@pytest.mark.parametrize("js", ["npm"], indirect=True)
def test_a_change_of_modes_does_not_have_an_installed_package_taken_out(js):
    js.publish()
    js.trial.run(*js.add, js.name)
    edited = js.write(f"node_modules/{js.name}/index.js", "the user's")
    js.trial.revoke()
    js.trial.run("chmod", "-R", "g+w", ".", code=None)
    assert edited.read_text() == "the user's"


@pytest.mark.parametrize("js", ["npm"], indirect=True)
def test_nothing_is_taken_out_of_another_project_that_a_link_leads_to(js):
    js.publish()
    js.trial.run(*js.add, js.name)
    kept = (js.project / "node_modules").rename(js.trial.folder / "kept")
    library = js.trial.folder / "other/node_modules/lib"
    js.write(library / "package.json", {"name": "lib", "version": "1.0.0"})
    js.trial.revoke()
    script = (
        f"mkdir node_modules; ln -s {library} node_modules; cp -r {kept} {library}/node_modules"
    )
    assert REASON in js.trial.run("sh", "-c", script, code=3).stderr
    assert (library / "node_modules" / js.name).exists()
