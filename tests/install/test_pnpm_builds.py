"""`keel install` over what scripts and tools have made in pnpm's tree."""

import json
import re
import shutil
from base64 import b64encode
from hashlib import sha256, sha512

import pytest

from tests.support.js_projects import edited, lock, running_site
from tests.support.packages import tar_bytes

NO_SCRIPTS = "--ignore-scripts"
both_pnpms = pytest.mark.parametrize("installer", ["pnpm", "pnpm10"])
# As esbuild does, it also puts another kind of program in its command's place.
BUILD = "echo built > built.js && rm tool && cp /bin/echo tool"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("site")) as site:
        yield site


@pytest.fixture
def installer():
    return "pnpm"


@pytest.fixture
def app(site, tmp_path, installer):
    with site.project(tmp_path, installer) as trial:
        yield trial


def with_script(site, app, script, settings=""):
    """The project needs one package, whose script is allowed. Gives that one's folder."""
    fields = {"scripts": {"postinstall": script}, "bin": {"tool": "tool"}}
    files = {"tool": "#!/usr/bin/env node\nconsole.log('unbuilt')\n"}
    needs = {"plain": "1", "@scope/tool": "1"}
    site.upstream.add_npm(app.name, files=files, fields=fields, dependencies=needs).update(fields)
    with edited(app.project / "package.json") as manifest:
        manifest.clear()
        manifest["dependencies"] = {app.name: "1"}
    policy = f"allowBuilds: {{{app.name}: true}}\n{settings}"
    (app.project / "pnpm-workspace.yaml").write_text(policy)
    (app.project / "pnpm-lock.yaml").unlink()
    lock(app)
    return app.project / "node_modules" / app.name


def restart(app):
    shutil.rmtree(app.home / "trees")  # which voids the receipts


@both_pnpms
def test_what_the_user_has_generated_stays_when_a_script_runs_again(site, app):
    script = "mkdir ../.scripts && mkdir -p ../.both && touch ../.both/client"
    around = with_script(site, app, script) / ".."
    app.keel("install")
    (around / ".both/client").write_text("work")
    (around / ".users").write_text("work")
    for _ in range(2):
        app.keel("install")
        assert [(around / it).read_text() for it in (".both/client", ".users")] == ["work"] * 2
        restart(app)


def test_what_a_failed_script_has_made_is_not_in_the_way_of_the_next(site, app):
    package = with_script(site, app, 'mkdir ../.generated && test -e "$INIT_CWD/go"')
    app.keel("install", code=1)
    (app.project / "go").touch()
    app.keel("install")
    (work := package.resolve().parent / ".generated/work").touch()
    assert f"{work.parent} exists" in app.keel("install").stderr and work.exists()
    (app.project / "go").unlink()
    app.keel("install", code=1)
    assert work.exists()


@both_pnpms
def test_a_hidden_folder_that_a_script_made_under_pnpm_is_not_in_the_way(site, app):
    package = with_script(site, app, "mkdir ../.generated && echo built > built.js")
    app.plain("pnpm", "install", "--frozen-lockfile")
    assert "Verified" in app.keel("install").stdout and (package / "built.js").exists()
    assert [it.name for it in package.resolve().parent.glob(".g*")] == [".generated"]
    assert "trying again" not in app.keel("install").stderr


@pytest.mark.parametrize(
    ("change", "code"), [("echo >> package.json", 1), ("sed -i s/^// package.json", 0)]
)
def test_a_build_that_touches_its_package_json_is_not_lost(site, app, change, code):
    package = with_script(site, app, f"echo built > built.js && {change}")
    app.keel("install", NO_SCRIPTS)
    app.keel("run", "--", "pnpm", "rebuild", app.name)
    app.keel("install", NO_SCRIPTS, code=code)
    assert (package / "built.js").exists()


@both_pnpms
@pytest.mark.parametrize("how", ["a rebuild", "an install"])
def test_a_build_stays_where_no_script_is_to_run(site, app, how):
    package = with_script(site, app, BUILD)
    app.keel("install", *[NO_SCRIPTS] * (how == "a rebuild"))
    if how == "a rebuild":
        app.plain("pnpm", "rebuild", app.name)
    (other := package / "../plain/index.js").write_text("edited")
    (package / "../@scope/tool").unlink()
    for _ in range(2):
        said = app.keel("install", NO_SCRIPTS)
        assert "but for the files of 1 package" in said.stdout and app.name in said.stderr
        assert (package / "built.js").exists() and other.read_text() != "edited"
        assert (package / "../@scope/tool/package.json").exists()
        assert app.plain(app.project / "node_modules/.bin/tool", "binary").stdout == "binary\n"
        restart(app)
    site.cluster.revoke(f"pkg:npm/{app.name}@1.0.0")
    assert "revoked" in app.keel("install", NO_SCRIPTS, code=3).stderr


@pytest.mark.parametrize("changed", ["index.js", "tool", "package.json"])
def test_what_may_be_another_archives_file_neither_stays_nor_is_lost(site, app, changed):
    path = with_script(site, app, "echo built > built.js") / changed
    app.keel("install")
    text = f"{path.read_text()}\n "
    path.unlink()  # it may be linked to pnpm's store
    path.write_text(text)
    assert f"{changed} is not as in its archive" in app.keel("install", NO_SCRIPTS, code=1).stderr
    assert path.read_text() == text
    app.keel("install")
    assert path.read_text() != text


def test_a_folder_with_another_package_json_and_other_files_is_laid_again(site, app):
    """With that file alone it may be a build's, which is refused above."""
    package = with_script(site, app, "echo built > built.js")
    app.keel("install")
    texts = {path: path.read_text() for path in (package / "package.json", package / "index.js")}
    for path, text in texts.items():
        path.unlink()
        path.write_text(f"{text}\n ")
    assert f"pnpm rebuild {app.name}" in app.keel("install", NO_SCRIPTS).stderr
    assert texts == {it: it.read_text() for it in texts} and not (package / "built.js").exists()


@both_pnpms
@pytest.mark.parametrize("tree", ["pnpm's own", "restored", "restored over keel's"])
def test_another_archives_file_does_not_pass_for_a_builds(site, app, tree):
    """pnpm 12 can leave a namesake's folder under the locked hash, with whatever that adds."""
    package = with_script(site, app, "echo built > built.js")
    if tree == "pnpm's own":
        app.plain("pnpm", "install", "--frozen-lockfile", NO_SCRIPTS)
    else:
        app.keel("install", NO_SCRIPTS)
    added = [package / it for it in ("built.js", "index", "node_modules/plain.js")]
    if tree != "pnpm's own":
        app.plain("tar", "-c", "--format=pax", "-f", app.folder / "cache.tar", "node_modules")
        if tree == "restored":
            shutil.rmtree(app.project / "node_modules")
        app.plain("tar", "-xf", app.folder / "cache.tar")
    for path in added:
        path.parent.mkdir(exist_ok=True)
        path.write_text("the namesake's")
    said = app.keel("install", NO_SCRIPTS, "--json")
    assert not any(it.exists() for it in added) and said.json["unverified"] == []
    assert f"pnpm rebuild {app.name}" in said.stderr
    app.keel("run", "--", "pnpm", "rebuild", app.name)
    assert app.keel("install", NO_SCRIPTS, "--json").json["unverified"]
    assert (package / "built.js").read_text() == "built\n"


def test_what_native_builds_add_stays(site, app):
    added = "build/Release/index.node index.node index.d.ts vendor/index.js vendor/package.json"
    script = f"mkdir -p build/Release vendor && touch {added} && cp /bin/echo index"
    package = with_script(site, app, script)
    app.keel("install")
    assert app.keel("install", NO_SCRIPTS, "--json").json["unverified"]
    assert all((package / it).exists() for it in [*added.split(), "index"])


def test_a_build_that_picks_one_of_its_own_files_stays(site, app):
    package = with_script(site, app, "rm index.js && cp tool index.js")
    app.keel("install")
    assert app.keel("install", NO_SCRIPTS, "--json").json["unverified"]
    assert "unbuilt" in (package / "index.js").read_text()


def test_what_a_build_by_hand_has_added_stays(site, app):
    addon = with_script(site, app, BUILD) / "addon.node"
    app.keel("install", NO_SCRIPTS)
    addon.write_text("built")
    said = app.keel("install", NO_SCRIPTS, "--json").json
    assert said["unverified"] == [f"pkg:npm/{app.name}@1.0.0"] and addon.exists()


@pytest.mark.parametrize("case", ["never built", "a power cut", "another archive", "a restart"])
def test_what_is_no_build_is_laid_again(site, app, case):
    code = with_script(site, app, BUILD) / "index.js"
    app.keel("install", *[NO_SCRIPTS] * (case in ("never built", "a restart")))
    published = code.read_text()
    if case == "a restart":
        restart(app)
    else:
        code.write_text("" if case == "a power cut" else "other")
    if case == "another archive":
        record = app.project / "node_modules/.pnpm/lock.yaml"
        record.write_text(record.read_text().replace("sha512-", "sha512-AAAA"))
    assert app.keel("install", NO_SCRIPTS, "--json").json["unverified"] == []
    assert code.read_text() == published


@both_pnpms
@pytest.mark.parametrize("patched", ["itself", "plain"])
def test_a_build_beside_a_patch_is_left_to_pnpm(site, app, patched):
    patch = "diff --git a/new b/new\nnew file mode 100644\n--- /dev/null\n+++ b/new\n"
    (app.project / "new.patch").write_text(patch + "@@ -0,0 +1 @@\n+new\n")
    name = app.name if patched == "itself" else patched
    package = with_script(site, app, BUILD, f"patchedDependencies: {{{name}: new.patch}}\n")
    app.keel("install")
    assert "may have been built" in app.keel("install", NO_SCRIPTS).stderr
    assert (package / "built.js").exists()


@both_pnpms
def test_a_patched_package_that_keel_has_not_seen_filled_is_filled_again(site, app):
    patch = "diff --git a/new b/new\nnew file mode 100644\n--- /dev/null\n+++ b/new\n"
    (app.project / "new.patch").write_text(patch + "@@ -0,0 +1 @@\n+new\n")
    package = with_script(site, app, BUILD, f"patchedDependencies: {{{app.name}: new.patch}}\n")
    app.plain("pnpm", "install", "--frozen-lockfile", NO_SCRIPTS)
    (package / "built.js").write_text("the namesake's")
    assert f"pnpm rebuild {app.name}" in app.keel("install", NO_SCRIPTS).stderr
    assert (package / "new").exists() and not (package / "built.js").exists()


@both_pnpms
@pytest.mark.parametrize("where", ["node_modules", "..", "vendor/node_modules"])
def test_a_package_that_a_script_has_added_is_judged(site, app, where):
    site.upstream.add_npm(name := f"{app.name}-added")
    manifest = json.dumps({"name": name, "version": "1.0.0"})
    script = f"{BUILD}; mkdir -p {where}/{name}; echo '{manifest}' > {where}/{name}/package.json"
    package = with_script(site, app, script)
    app.keel("install")
    app.keel("install", NO_SCRIPTS)
    assert (package / where / name).is_dir()
    app.keel("fetch", f"pkg:npm/{name}@1.0.0", "--to", app.dist)
    site.cluster.revoke(f"pkg:npm/{name}@1.0.0")
    assert name in app.keel("install", NO_SCRIPTS, code=3).stderr


@both_pnpms
def test_a_package_in_a_hidden_folder_that_stays_is_judged(site, app):
    site.upstream.add_npm(name := f"{app.name}-added")
    manifest = json.dumps({"name": name, "version": "1.0.0"})
    folder = f"../.tools/node_modules/{name}"
    package = with_script(
        site, app, f"mkdir -p {folder}; echo '{manifest}' > {folder}/package.json"
    )
    app.plain("pnpm", "install", "--frozen-lockfile")
    app.keel("fetch", f"pkg:npm/{name}@1.0.0", "--to", app.dist)
    app.keel("install", NO_SCRIPTS)
    site.cluster.revoke(f"pkg:npm/{name}@1.0.0")
    for options in ([NO_SCRIPTS], []):
        assert name in app.keel("install", *options, code=3).stderr
    shutil.rmtree(package / "../.tools")
    app.keel("install", NO_SCRIPTS)


def test_so_is_one_in_a_hidden_folder_of_the_projects_own_node_modules(site, app):
    site.upstream.add_npm(name := f"{app.name}-added")
    manifest = json.dumps({"name": name, "version": "1.0.0"})
    folder = app.project / "node_modules/.cache/tool/node_modules" / name
    with_script(site, app, f"mkdir -p {folder}; echo '{manifest}' > {folder}/package.json")
    app.plain("pnpm", "install", "--frozen-lockfile")
    app.keel("fetch", f"pkg:npm/{name}@1.0.0", "--to", app.dist)
    app.keel("install", NO_SCRIPTS)
    site.cluster.revoke(f"pkg:npm/{name}@1.0.0")
    for options in ([NO_SCRIPTS], []):
        assert name in app.keel("install", *options, code=3).stderr and folder.exists()
    shutil.rmtree(folder)
    app.keel("install", NO_SCRIPTS)


@both_pnpms
def test_what_a_git_package_has_prepared_stays(app):
    (repository := app.folder / "git").mkdir()
    scripts = {"prepare": "echo built > built.js"}
    manifest = {"name": "from-git", "version": "1.0.0", "scripts": scripts}
    (repository / "package.json").write_text(json.dumps(manifest))
    for words in ("init", "add .", "-c user.name=a -c user.email=a@b commit -m a"):
        app.plain("git", *words.split(), cwd=repository)
    needs = {"from-git": f"git+file://{repository}"}
    (app.project / "package.json").write_text(json.dumps({"dependencies": needs}))
    (app.project / "pnpm-workspace.yaml").write_text("dangerouslyAllowAllBuilds: true\n")
    (app.project / "pnpm-lock.yaml").unlink()
    lock(app)
    for options in ([], [NO_SCRIPTS]):
        app.keel("install", *options)
        assert (app.project / "node_modules/from-git/built.js").exists()


@both_pnpms
def test_what_a_script_has_made_with_an_omitted_tool_stays(site, app):
    script = 'test ! -e "$INIT_CWD/node_modules/only-dev" || mkdir ../.generated'
    package = with_script(site, app, script)
    with edited(app.project / "package.json") as manifest:
        manifest["devDependencies"] = {"only-dev": "1"}
    lock(app)
    for options in ([], ["--omit", "dev"], []):
        app.keel("install", *options)
        assert (package / "../.generated").is_dir()


@both_pnpms
def test_what_a_failed_script_has_half_made_is_not_put_back(site, app):
    stub = "mkdir -p ../.client && echo stub > ../.client/state"
    rest = '! rm "$INIT_CWD/fail-once" && echo whole > ../.client/state'
    package = with_script(site, app, f"{stub} && {rest}")
    app.plain("pnpm", "install", "--frozen-lockfile")
    (app.project / "fail-once").touch()
    app.keel("install", code=1)
    app.keel("install")
    assert (package.resolve().parent / ".client/state").read_text() == "whole\n"


@both_pnpms
@pytest.mark.parametrize("method", ["auto", "copy"])
def test_a_namesake_that_pnpm_alone_has_laid_over_keels_folder_is_no_build(site, app, method):
    package = with_script(site, app, "true", f"packageImportMethod: {method}\n")
    app.keel("install", NO_SCRIPTS)
    files = {f"package/{it.name}": it.read_bytes() for it in package.iterdir() if it.is_file()}
    (app.dist / "other.tgz").write_bytes(other := tar_bytes(files | {"package/added.js": ""}))
    lockfile = app.project / "pnpm-lock.yaml"
    locked, integrity = lockfile.read_text(), b64encode(sha512(other).digest()).decode()
    resolution = f"integrity: sha512-{integrity}, tarball: {app.serve(app.dist)}/other.tgz"
    entry = rf"({app.name}@1.0.0:\n +resolution: {{)[^}}]*"
    for text in (re.sub(entry, rf"\1{resolution}", locked), locked):
        lockfile.write_text(text)
        words = "install", "--frozen-lockfile", NO_SCRIPTS, "--config.trust-lockfile=true"
        app.plain("pnpm", *words)
        assert text == locked or (package / "added.js").exists()
    site.cluster.revoke(f"sha256:{sha256(other).hexdigest()}")
    app.keel("install", NO_SCRIPTS)
    assert not (package / "added.js").exists()
