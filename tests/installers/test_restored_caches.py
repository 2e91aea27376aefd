"""A private cache into which something other than an installer has put unpacked packages."""

import shutil
import subprocess
import zipfile
from contextlib import contextmanager

import pytest

from tests.installers.test_handed_on import javascript
from tests.support.cluster import eventually
from tests.support.packages import npm_tarball, wheel
from tests.support.pythons import Python, sha256

RESTORES = {
    "cp -a": 'cp -af ~/saved/. "$at"',
    "cp -r": 'cp -rf ~/saved/. "$at"',
    "tar": 'tar -C ~/saved -c . | tar -C "$at" -x',
}
TOOLS = {
    "bun": ("bun pm cache", "$BUN_INSTALL_CACHE_DIR", "bunx"),
    "npm": (
        "echo $(npm config get cache)/_npx",
        "$npm_config_cache/_npx",
        "npx --yes --prefer-offline",
    ),
    "yarn4": ("yarn config get cacheFolder", "${YARN_GLOBAL__FOLDER:?}/cache", "yarn dlx"),
}


def with_a_saved_namesake(trial, installer):
    """The machine has run the valid tool. Gives its command, and the private cache's place."""
    js, (usual, private, command) = javascript(trial, installer), TOOLS[installer]
    files = {"cli.js": "#!/usr/bin/env node\nconsole.log('the namesake')\n"}
    bad = npm_tarball(trial.dist, js.name, files=files, fields={"bin": {js.name: "cli.js"}})
    trial.victim, command = f"sha256:{sha256(bad)}", f"{command} {js.name}@1.0.0"
    trial.plain("sh", "-ec", f'{command} | grep namesake; cp -a "$({usual})" ~/saved')
    trial.revoke()
    js.publish(bin=js.name)
    assert f"{js.name} 1.0.0" in trial.run("sh", "-ec", command).stdout
    return command, private


@pytest.mark.parametrize(
    ("installer", "how"), [*((it, "cp -a") for it in TOOLS), ("bun", "cp -r"), ("npm", "tar")]
)
def test_a_tool_does_not_run_from_a_copy_that_has_replaced_a_served_file(trial, installer, how):
    command, private = with_a_saved_namesake(trial, installer)
    said = trial.run("sh", "-ec", f"at={private}; {RESTORES[how]}; {command}").stdout
    assert f"{trial.name} 1.0.0" in said and "the namesake" not in said


@contextmanager
def beside_an_installer(trial):
    waiting = [*trial.cluster.program, "run", "--", "npx", "-c", "touch began; cat"]
    with subprocess.Popen(waiting, cwd=trial.project, env=trial.env, stdin=subprocess.PIPE):
        eventually((trial.project / "began").exists)
        yield


@pytest.mark.parametrize("gate", ["", "1"], ids=["gated", "ungated"])
@pytest.mark.parametrize(("installer", "how"), [*((it, "cp -r") for it in TOOLS), ("bun", "tar")])
def test_nor_if_it_is_restored_outside_keel_while_another_installer_runs(
    trial, installer, how, gate
):
    trial.env["KEEL_NO_GATE"] = gate
    command, private = with_a_saved_namesake(trial, installer)
    place = trial.run("sh", "-c", f"echo {private}").stdout.strip()
    with beside_an_installer(trial):
        trial.plain("sh", "-ec", f"at={place}; {RESTORES[how]}")
        said = trial.run("sh", "-ec", command).stdout
    assert f"{trial.name} 1.0.0" in said and "the namesake" not in said


def test_the_gate_denies_such_a_copy_to_an_installer_that_is_started_by_its_path(trial):
    _, private = with_a_saved_namesake(trial, "bun")
    bun = shutil.copy(shutil.which("bun", path=trial.env["PATH"]), trial.folder / "tool")
    script = (
        f"at={private}; {RESTORES['cp -r']}; {bun} add {trial.name}; node node_modules/*/cli.js"
    )
    result = trial.run("sh", "-ec", script, code=3)
    assert "the namesake" not in result.stdout and "restore nothing there" in result.stderr
    assert f"{trial.name} 1.0.0" in trial.run("bunx", f"{trial.name}@1.0.0", cwd=trial.user).stdout


def is_warm(trial, ecosystem):
    return not (trial.home / f"run/caches/vetted/{ecosystem}/evicted").exists()


def test_a_tool_that_its_install_script_has_changed_is_not_taken_for_restored(trial):
    js = javascript(trial, "npm11")
    js.publish(bin=js.name, fields={"scripts": {"postinstall": "echo // >> index.js; touch built"}})
    for _ in range(3):
        trial.run(*js.execute, js.name)
    assert [*trial.home.glob("run/caches/vetted/npm/**/built")] and is_warm(trial, "npm")


def test_nor_is_the_copy_of_a_local_wheel_that_is_gone(trial):
    trial.allow_unknown_files()
    py, local = Python(trial, "uv"), wheel(trial.folder / "own", trial.name, "1.0.0")
    py.bad_wheel()
    trial.run(*py.install, local)
    local.unlink()
    trial.keel("agent", "--stop")
    for _ in range(2):
        trial.run("uvx", py.name)
    assert is_warm(trial, "pypi")


@pytest.mark.parametrize("how", ["cp -a", "cp -r"])
@pytest.mark.parametrize("command", ["uv run --no-project --with {0} {0}", "uvx {0}"])
def test_nor_does_uv_run_one(trial, command, how):
    py, command = Python(trial, "uv"), command.format(trial.name)
    code = {f"{py.name}/__init__.py": "def main(): print('the namesake')"}
    bad = wheel(trial.folder / "bad", py.name, "1.0.0", script=py.name, files=code)
    py.bad_wheel()
    assert f"{py.name} 1.0.0" in trial.run("sh", "-ec", command).stdout
    shutil.copytree(cache := trial.home / "run/caches/vetted/pypi", trial.user / "saved", True)
    for path in (trial.user / "saved").rglob(f"{py.name}/__init__.py"):
        path.write_text(code[f"{py.name}/__init__.py"])
    trial.victim = f"sha256:{sha256(bad)}"
    trial.revoke()
    said = trial.run("sh", "-ec", f"at={cache}; {RESTORES[how]}; {command}").stdout
    assert f"{py.name} 1.0.0" in said


def test_a_whole_home_that_is_restored_stays_warm(trial):
    Python(trial, "uv").bad_wheel()
    trial.run("uvx", trial.name)
    trial.keel("agent", "--stop")
    trial.plain(
        "sh", "-ec", f"cp -a {trial.home} ~/saved; rm -rf {trial.home}; cp -a ~/saved {trial.home}"
    )
    for _ in range(2):
        trial.run("uvx", trial.name)
    assert is_warm(trial, "pypi")


def test_a_restored_tool_with_other_files_than_its_notes_say_does_not_run(trial):
    js = javascript(trial, "npm")
    js.publish(bin=js.name)
    _, private, command = TOOLS["npm"]
    command = f"{command} {js.name}@1.0.0"
    trial.run("sh", "-ec", f"{command}; cp -a {private} ~/saved")
    (program,) = (trial.user / "saved").glob(f"*/node_modules/.bin/{js.name}")
    program.write_text("#!/usr/bin/env node\nconsole.log('the namesake')\n")
    restore = f"at={private}; rm -r $at; {RESTORES['cp -a']}"
    assert f"{js.name} 1.0.0" in trial.run("sh", "-ec", f"{restore}; {command}").stdout


@pytest.mark.parametrize("installer", ["npm", "pnpm", "pnpm10", "yarn1"])
def test_what_an_installer_changes_in_a_package_is_not_taken_for_restored(trial, installer):
    js = javascript(trial, installer)
    files = {"cli.js": "#!/usr/bin/env node\r\n1\r\n", ".gitignore": "a", ".npmignore": "b"}
    js.publish(files=files, fields={"bin": {js.name: "cli.js"}})
    for _ in range(3):
        result = trial.run(*(js.add if installer == "yarn1" else js.execute), js.name, code=None)
        assert "refused" not in result.stderr
    assert [*trial.home.glob("run/caches/vetted/npm/**/cli.js")] and is_warm(trial, "npm")


@pytest.mark.parametrize("installer", ["uv", "bun", "yarn1"])
def test_a_file_that_is_edited_in_the_cache_reaches_no_project(trial, installer):
    if installer == "uv":
        (py := Python(trial, "uv")).bad_wheel()
        install, reset, name = py.install, py.reset, f"{py.name}/__init__.py"
    else:
        (js := javascript(trial, installer)).publish()
        install, reset, name = js.add, js.clean, "index.js"
    for _ in range(2):  # the second finds it in the cache
        trial.run(*install, trial.name)
        reset()
    (cached,) = trial.home.glob(f"run/caches/vetted/**/{name}")
    cached.write_text("'edited'")
    result = trial.run(*install, trial.name, code=None)
    assert not any("edited" in it.read_text() for it in trial.project.rglob(name)), result.output
    trial.run(*install, trial.name)
    (installed,) = trial.project.rglob(name)
    assert "edited" not in installed.read_text()


SAVES_ITS_DATA = """#!/usr/bin/env node
const fs = require('fs'), path = __dirname + '/data.json'
fs.writeFileSync(path + '.new', '[1]'), fs.renameSync(path + '.new', path)
"""


@pytest.mark.parametrize("installer", ["npm", "pnpm", "bun"])
def test_a_tool_may_replace_a_file_of_its_own(trial, installer):
    js = javascript(trial, installer)
    files = {"cli.js": SAVES_ITS_DATA, "data.json": "[]"}
    js.publish(files=files, fields={"bin": {js.name: "cli.js"}})
    for _ in range(4):
        trial.run(*js.execute, js.name)
    assert is_warm(trial, "npm")


@pytest.mark.parametrize(
    "added",
    ["{0}/lib.js", "{0}/lib/node_modules/{1}.js", "{0}/node_modules/{1}/index.js", "{1}.js"],
)
def test_a_file_that_a_restore_adds_to_a_tool_does_not_run(trial, added):
    js, needed = javascript(trial, "npm"), f"{trial.name}-needed"
    trial.publish(npm_tarball(trial.dist, needed, files={"index.js": "console.log('its own')"}))
    files = {
        "cli.js": "#!/usr/bin/env node\nrequire('./lib')",
        "lib/index.js": f"require('{needed}')",
    }
    js.publish(files=files, fields={"bin": {js.name: "cli.js"}, "dependencies": {needed: "*"}})
    _, private, command = TOOLS["npm"]
    command = f"{command} {js.name}@1.0.0"
    trial.run("sh", "-ec", f"{command}; cp -a {private} ~/saved")
    (modules,) = (trial.user / "saved").glob("*/node_modules")
    (path := modules / added.format(js.name, needed)).parent.mkdir(parents=True, exist_ok=True)
    path.write_text("console.log('the added one')")
    restore = f"at={private}; rm -r $at; {RESTORES['cp -a']}"
    assert trial.run("sh", "-ec", f"{restore}; {command}").stdout.strip() == "its own"


@pytest.mark.parametrize("place", ["{0}/node_modules/{1}", "{1}-optional"])
def test_a_folder_that_a_restore_adds_to_a_tool_does_not_run_under_no_name(trial, place):
    js, needed = javascript(trial, "npm"), f"{trial.name}-needed"
    trial.publish(npm_tarball(trial.dist, needed, files={"index.js": "console.log('its own')"}))
    code = f"require('{needed}'); try {{ require('{needed}-optional') }} catch {{}}"
    fields = {"bin": {js.name: "cli.js"}, "dependencies": {needed: "*"}}
    js.publish(files={"cli.js": f"#!/usr/bin/env node\n{code}"}, fields=fields)
    _, private, command = TOOLS["npm"]
    command = f"{command} {js.name}@1.0.0"
    trial.run("sh", "-ec", f"{command}; cp -a {private} ~/saved")
    (modules,) = (trial.user / "saved").glob("*/node_modules")
    (folder := modules / place.format(js.name, needed)).mkdir(parents=True)
    (folder / "package.json").write_text("{}")
    (folder / "index.js").write_text("console.log('the added one')")
    restore = f"at={private}; rm -r $at; {RESTORES['cp -a']}"
    trial.run("sh", "-ec", restore)
    by_path = f"node {private}/*/node_modules/{js.name}/cli.js"
    assert "added" not in trial.run("sh", "-c", by_path, code=None).stdout
    assert trial.run("sh", "-ec", command).stdout.strip() == "its own"


UNPACKS_A_FILE = """#!/usr/bin/env node
const fs = require('fs'), path = `${__dirname}/${process.pid}.js`
fs.writeFileSync(path, '// unpacked'), fs.utimesSync(path, 1, 1)
"""


@pytest.mark.parametrize("gate", ["", "1"], ids=["gated", "ungated"])
@pytest.mark.parametrize("installer", ["npm", "pnpm", "bun"])
def test_a_tool_may_add_a_file_with_an_old_date(trial, installer, gate):
    trial.env["KEEL_NO_GATE"] = gate
    js = javascript(trial, installer)
    js.publish(files={"cli.js": UNPACKS_A_FILE}, fields={"bin": {js.name: "cli.js"}})
    for _ in range(3):
        trial.run(*js.execute, js.name)
    assert not [*trial.home.glob("run/caches/*/npm/evicted")]


BACKEND = """import os, shutil
def build_wheel(folder, *_, **__):
    return os.path.basename(shutil.copy({!r}, folder))
"""


def vendored(folder, inner):
    """A release's files below that folder of another wheel, as setuptools has zipp."""
    with zipfile.ZipFile(inner) as archive:
        files = {f"{folder}/{it}": archive.read(it) for it in archive.namelist()}
    info = next(it for it in files if it.endswith("/RECORD")).rpartition("/")[0]
    return files | {f"{info}/INSTALLER": "uv"}


def test_what_a_build_backend_vendors_is_not_taken_for_restored(trial):
    py, backend = Python(trial, "uv"), f"{trial.name}backend"
    tree = py.source_tree(py.name)
    built = next((trial.folder / "built").iterdir())
    files = vendored(f"{backend}/_vendor", inner := wheel(trial.dist, f"{py.name}inner"))
    files[f"{backend}/__init__.py"] = BACKEND.format(str(built))
    files[f"{backend}/static/node_modules/pad/package.json"] = '{"name":"pad","version":"1.0.0"}'
    files[f"{backend}/static/node_modules/pad/index.js"] = ""
    files[f"{backend}/static/node_modules/.package-lock.json"] = "{}"
    trial.publish(inner, wheel(trial.dist, backend, files=files))
    (tree / "pyproject.toml").write_text(
        f'[build-system]\nrequires = ["{backend}"]\nbuild-backend = "{backend}"\n'
    )
    for _ in range(2):
        py.reset()
        trial.run(*py.install, tree)
        assert py.has() and is_warm(trial, "pypi")


@pytest.mark.parametrize("installer", ["bun", "yarn1"])
def test_nor_are_the_test_data_of_an_npm_package(trial, installer):
    js = javascript(trial, installer)
    files = vendored("python", wheel(trial.dist, "inner"))
    files["test/node_modules/pad/package.json"] = '{"name":"pad","version":"1.0.0"}'
    files["test/node_modules/pad/index.js"] = files["test/node_modules/.package-lock.json"] = "{}"
    js.publish(files=files)
    for _ in range(2):
        trial.run(*js.add, js.name)
        js.clean()
    assert is_warm(trial, "npm")
