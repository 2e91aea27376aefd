"""What npm, pnpm and Yarn do with allowed packages is unchanged under `keel run`."""

import json
import re
import shutil

import pytest

from tests.support.nodes import INSTALLERS, NPMS, Js
from tests.support.packages import npm_tarball
from tests.support.paths import REASON
from tests.support.tools import JS_INSTALLERS


@pytest.fixture(params=INSTALLERS)
def js(trial, request):
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    return Js(trial, request.param)


def test_it_writes_the_same_lockfile_and_asks_no_other_registry(js):
    js.publish(f"@acme/{js.name}")
    dependencies = {js.publish_with_parent(): "1.0.0", "other": f"npm:@acme/{js.name}@^1"}
    js.manifest(dependencies)
    js.trial.plain(*js.install)
    without_keel = js.lockfile.read_text()
    js.start_afresh(dependencies)
    js.other.requests.clear()
    js.trial.run(*js.install)
    assert js.lockfile.read_text() == without_keel
    assert js.versions() == {"1.0.0"} and not js.other.requests


def test_a_lockfile_that_names_the_public_registry_stays_so(js):
    js.write("pnpm-workspace.yaml", "lockfileIncludeTarballUrl: true\n")
    js.manifest({js.publish_with_parent(): "1.0.0"})
    js.trial.plain(*js.install)
    host = "registry.yarnpkg.com" if js.program == "yarn" else "registry.npmjs.org"
    public = js.lockfile.read_text().replace(js.registry, f"https://{host}/")
    js.lockfile.write_text(public)
    js.configure(None)
    for command in (js.frozen, js.install):
        js.clean()
        js.trial.run(*command)
        assert js.versions() == {"1.0.0"} and js.lockfile.read_text() == public
    js.publish(f"{js.name}-more")
    js.trial.run(*js.add, f"{js.name}-more")
    hosts = re.findall(r"://([^/]+)", js.lockfile.read_text())
    assert set(hosts) == (set() if js.installer == "yarn4" else {host})


def test_a_warm_install_stays_warm_after_an_unrelated_revocation(js):
    js.publish(), js.publish(f"{js.name}-good")
    js.trial.run(*js.add, f"{js.name}-good")
    js.trial.revoke()
    js.clean()
    yarn4 = js.installer == "yarn4"
    offline = {"YARN_ENABLE_NETWORK": "0"} if yarn4 else {}
    js.trial.run(*js.frozen, *([] if yarn4 else ["--offline"]), env=offline)
    assert js.versions(f"{js.name}-good") == {"1.0.0"}


def test_workspaces_work_and_their_lockfile_is_checked_from_a_member(js):
    js.publish()
    js.manifest(private=True, workspaces=["packages/*"])
    js.write("pnpm-workspace.yaml", "packages: ['packages/*']\nlinkWorkspacePackages: true\n")
    js.write("packages/a/package.json", {"name": "a", "version": "1.0.0"})
    js.write("packages/a/index.js", "module.exports = 'a'")
    needs = {"a": "1.0.0", js.name: "1.0.0"}
    js.write("packages/b/package.json", {"name": "b", "version": "1.0.0", "dependencies": needs})
    js.trial.run(*js.install)
    member = js.project / "packages/b"
    code = f"console.log(require('a'), require('{js.name}').version)"
    assert js.trial.plain("node", "-e", code, cwd=member).stdout == "a 1.0.0\n"
    js.trial.revoke()
    assert REASON in js.trial.run(*js.install, cwd=member, code=3).stderr


def test_a_git_dependency_installs_with_what_it_needs(js):
    js.publish()
    package = {"name": "from-git", "version": "2.0.0", "dependencies": {js.name: "1.0.0"}}
    js.manifest({"from-git": js.repository(package)})
    for command in (js.install, js.frozen):
        js.clean()
        js.trial.run(*command)
        assert (js.versions("from-git"), js.versions()) == ({"2.0.0"}, {"1.0.0"})


def test_a_patched_build_of_a_revoked_version_needs_a_version_of_its_own(js):
    js.trial.allow_unknown_files()
    js.publish()
    js.trial.revoke()
    repacked = npm_tarball(js.project, js.name, files={"patched.js": ""})
    js.trial.run(*js.add, f"{js.name}@file:./{repacked.name}", code=3)
    assert not (js.project / "node_modules" / js.name / "patched.js").exists()
    patched = npm_tarball(js.project, js.name, "1.0.0-patched", files={"patched.js": ""})
    js.trial.run(*js.add, f"{js.name}@file:./{patched.name}")
    js.clean()
    js.trial.run(*js.frozen)
    assert (js.project / "node_modules" / js.name / "patched.js").exists()


@pytest.mark.parametrize("repair", ["update", "add", "remove", "edit"])
def test_a_project_can_be_repaired_after_a_revocation(js, repair):
    js.write(".yarnrc", 'yarn-offline-mirror "./mirror"\n')
    js.write(".yarnrc.yml", "enableGlobalCache: false\n")
    parent = js.publish_with_parent()
    direct = repair in ("add", "edit")
    js.manifest({js.name: "^1.0.0"} if direct else {parent: "1.0.0"})
    js.trial.run(*js.install)
    js.publish(version="1.0.1")
    js.trial.revoke()
    assert REASON in js.trial.run(*js.frozen, code=3).stderr
    if repair == "edit":
        js.manifest({js.name: "^1.0.1"})
    # Yarn 1 upgrades only what package.json names, with all that that needs.
    outdated = parent if js.installer == "yarn1" else js.name
    commands = {"update": [*js.update, outdated], "add": [*js.add, f"{js.name}@1.0.1"]}
    js.trial.run(*(commands | {"remove": [*js.remove, parent], "edit": js.install})[repair])
    js.clean()
    js.trial.run(*js.frozen)
    assert js.versions() == (set() if repair == "remove" else {"1.0.1"})


def test_a_local_package_on_the_command_line_does_not_bring_a_revoked_local_tarball(js):
    js.trial.allow_unknown_files()
    needs = {js.name: f"file:{js.project}/lib/vendored.tgz"}
    js.write("lib/package.json", {"name": "lib", "version": "1.0.0", "dependencies": needs})
    shutil.copy(js.publish(), js.project / "lib/vendored.tgz")
    js.trial.run(*js.add, "lib@file:./lib")
    js.trial.revoke()
    js.start_afresh()
    packed = npm_tarball(js.project, "lib", dependencies=needs)
    # pnpm only links a folder that is given as a path, and Yarn 4 takes `file:lib` for a name.
    for spec in ("./lib", "file:lib", "lib@file:./lib", f"./{packed.name}"):
        js.start_afresh()
        result = js.trial.run(*js.add, spec, code=None)
        takes_none = (js.program, spec) == ("pnpm", "./lib") or (js.installer, spec) == (
            "yarn4",
            "file:lib",
        )
        assert takes_none or (result.returncode == 3 and REASON in result.stderr), result.output
        assert not js.versions()


def test_a_repair_of_something_else_does_not_install_a_revoked_local_tarball(js):
    other = f"{js.name}-other"
    js.publish(other)
    shutil.copy(js.publish(), js.project / "vendored.tgz")
    js.manifest({other: "1.0.0", js.name: "file:./vendored.tgz"})
    js.trial.run(*js.install)
    js.trial.revoke()
    js.clean()
    for command in ([*js.update, other], [*js.remove, other], [*js.add, f"{other}@1.0.0"]):
        assert REASON in js.trial.run(*command, code=3).stderr
        assert not js.versions()
    js.delete("vendored.tgz")  # a cache has had it
    js.manifest({other: "1.0.0", js.name: "file:./vendored.tgz"})  # which Yarn 1 has changed
    result = js.trial.run(*js.remove, other, code=None)
    assert result.returncode and (REASON in result.stderr or "vendored.tgz" in result.output)
    assert not js.versions()
    js.trial.run(*js.remove, js.name)
    assert not js.versions()


@pytest.mark.parametrize("js", [*NPMS, "yarn1"], indirect=True)
def test_the_way_forward_works_when_the_newest_version_is_the_revoked_one(js):
    js.publish(version="0.9.0"), js.publish()
    js.publish(f"{js.name}-app", dependencies={js.name: "*"})
    js.trial.run(*js.add, f"{js.name}-app")
    js.trial.revoke()
    advice = re.search(r"`(npm update|yarn upgrade)`", js.trial.run(*js.frozen, code=3).stderr)
    js.trial.run(*advice[1].split())
    js.trial.run(*js.frozen)
    assert js.versions() == {"0.9.0"}


def test_it_takes_over_a_node_modules_that_was_made_without_it(js):
    js.publish(), js.publish(f"{js.name}-more")
    js.trial.plain(*js.add, js.name)
    js.trial.run(*js.add, f"{js.name}-more")
    assert js.versions() == js.versions(f"{js.name}-more") == {"1.0.0"}


def test_pnpm_takes_over_its_global_packages_too(trial):
    js = Js(trial, "pnpm10")
    js.publish(), js.publish(f"{js.name}-more")
    trial.env |= {"PNPM_HOME": str(js.project), "PATH": f"{trial.env['PATH']}:{js.project}"}
    trial.plain(*js.add, "--global", js.name)
    trial.run(*js.add, "--global", f"{js.name}-more")
    assert js.versions() == js.versions(f"{js.name}-more") == {"1.0.0"}


@pytest.mark.parametrize("js", NPMS, indirect=True)
def test_an_npm_that_loads_while_the_agent_starts_is_vetted_all_the_same(js):
    def cold(*command, **options):
        js.trial.keel("agent", "--stop", code=None)
        return js.trial.run(*command, **options)

    copy = shutil.copy(js.publish(), js.trial.folder / "renamed.tgz")
    js.publish(f"{js.name}-app", dependencies={js.name: f"file:{copy}"})
    js.manifest({f"{js.name}-app": "1.0.0"})
    cold(*js.install, "--cache", "mine")
    assert js.versions() == {"1.0.0"} and not js.other.requests
    assert not (js.project / "mine").exists()
    js.trial.revoke()
    js.clean()
    assert REASON in cold(*js.frozen, code=3).stderr and not js.versions()
    js.delete(js.lockfile)
    assert REASON in cold(*js.install, code=3).stderr and not js.versions()


def test_scripts_keep_their_own_network_arguments_and_exit_code(js):
    js.publish()
    js.write("web/note.txt", "fetched")
    url = f"{js.trial.serve(js.project / 'web')}/note.txt"
    js.write(
        "scripts/yarn.js",
        f"""require('http').get('{url}', (reply) => reply.on('data', (text) => {{
            const seen = [`${{text}}`, process.argv.slice(2)]
            require('fs').writeFileSync('seen', JSON.stringify(seen))
            process.exit(process.argv[2] ? 7 : 0)
        }}))""",
    )
    js.manifest(scripts={"postinstall": "node scripts/yarn.js", "own": "node scripts/yarn.js"})
    js.trial.run(*js.install)
    assert json.loads((js.project / "seen").read_text())[0] == "fetched"
    arguments = ["--cache", "--store-dir=x", "--cache-folder", "y"]
    js.trial.run(js.program, "run", "own", *["--"][: js.program == "npm"], *arguments, code=7)
    assert json.loads((js.project / "seen").read_text())[1] == arguments


def test_a_yarn_of_an_unknown_name_installs_only_what_is_allowed(trial):
    js = Js(trial, "yarn1")
    shutil.copy(JS_INSTALLERS["yarn4"]["yarn"], js.project / "tool.cjs")
    js.write(".yarnrc.yml", "yarnPath: tool.cjs\n")
    js.lockfile.touch()
    js.publish()
    trial.run(*js.add, js.name)
    assert js.versions() == {"1.0.0"}
    trial.victim = f"pkg:npm/{js.name}@1.0.0"
    trial.revoke()
    js.clean()
    assert REASON in trial.run("yarn", "install", code=3).stderr and not js.versions()


def test_plug_n_play_works(trial):
    js = Js(trial, "yarn4")
    js.publish()
    js.write(".yarnrc.yml", "nodeLinker: pnp\n")
    trial.run("yarn", "add", js.name)
    assert trial.run("yarn", "node", "-p", f"require('{js.name}').version").stdout == "1.0.0\n"


def test_pnpm_opens_few_connections_only_for_what_is_fetched_ahead(trial):
    js, setting = Js(trial, "pnpm"), "pnpm_config_network_concurrency"
    js.publish()
    js.manifest({js.name: "1.0.0"}, scripts={"postinstall": f"echo ${setting} >seen"})

    def seen(*command, **options):
        js.clean()
        js.trial.run(*command, **options)
        return (js.lockfile.parent / "seen").read_text().strip()

    assert seen(*js.install) == ""
    assert seen(*js.frozen) == "16"
    assert seen(*js.frozen, env={setting: "3"}) == "3"


@pytest.mark.parametrize("js", ["pnpm10", "yarn1"], indirect=True)
def test_an_audit_by_the_older_protocol_passes_until_a_package_is_revoked(js):
    js.trial.run(*js.add, js.publish_with_parent())
    js.trial.run(js.program, "audit")
    js.trial.revoke()
    result = js.trial.run(js.program, "audit", code=None)
    assert result.returncode and "critical" in result.stdout and "steals" in result.stdout


_COUNTING = """
const fs = require("fs"), tls = require("tls"), {connect} = tls;
tls.connect = (...given) => (fs.appendFileSync(process.env.COUNT, "."), connect(...given));
"""


@pytest.mark.parametrize("yarn", ["yarn1", "yarn4", "yarn1, then the project's yarn4"])
def test_yarn_keeps_its_connection_and_its_scripts_see_nothing_of_that(trial, yarn):
    (js := Js(trial, yarn[:5])).configure(None)
    names = [f"{js.name}x{number}" for number in range(6)]
    trial.publish(*(npm_tarball(trial.dist, it) for it in names))
    js.manifest(dict.fromkeys(names, "1.0.0"), scripts={"postinstall": "env >seen"})
    if "," in yarn:
        js.write(".yarnrc.yml", {"yarnPath": str(JS_INSTALLERS["yarn4"]["yarn"])})
        js.lockfile.touch()
    own, count = f"--require {js.write('counting.cjs', _COUNTING)}", trial.folder / "count"
    env = {"NODE_OPTIONS": own, "COUNT": str(count), "YARN_NETWORK_CONCURRENCY": "1"}
    trial.run(*js.install, env=env)
    assert all(map(js.versions, names)) and 0 < len(count.read_text()) < len(names)
    seen = (js.project / "seen").read_text()
    assert f"NODE_OPTIONS={own}\n" in seen and "KEEL_OWN_NODE" not in seen
