"""Each way in which npm, pnpm and Yarn could bring in a revoked file, with its control run."""

import hashlib
import json
import shlex
import shutil
import subprocess

from tests.support.cluster import Result
from tests.support.nodes import INSTALLERS, NATIVE, NPMS, PNPMS, YARNS, Js, column
from tests.support.packages import npm_tarball
from tests.support.paths import Attempt, matrix, only
from tests.support.tools import JS_INSTALLERS, NODE, PROGRAMS

PATHS = []
WITH_OFFLINE_FLAGS = (*NPMS, *PNPMS, "yarn1", "bun")


def path(function):
    PATHS.append(function)
    return function


def keep():
    """For a path whose second attempt finds what the first one left."""


def succeeded(js):
    return lambda result: result.returncode == 0 and "1.0.0" in js.versions()


def locked(js):
    js.manifest({js.publish_with_parent(): "1.0.0"})
    js.trial.run(*js.install)


def forget_other_registry(js):
    """So that a control's leak can only have come from a copy."""
    for each in js.trial.dist.iterdir():
        each.unlink()
    js.publish(f"{js.name}-unrelated")


@path
def warm_cache(js):
    """Warm cache, with a lockfile."""
    locked(js)
    forget_other_registry(js)
    return js.attempt(*js.frozen)


@path
def no_lockfile(js):
    """Warm cache, without a lockfile."""
    dependencies = {js.publish_with_parent(): "1.0.0"}
    js.manifest(dependencies)
    js.trial.run(*js.install)
    return js.attempt(*js.install, reset=lambda: js.start_afresh(dependencies))


@path
def offline(js):
    """Offline."""
    locked(js)
    forget_other_registry(js)
    if js.installer == "yarn4":
        return js.attempt(*js.frozen, env={"YARN_ENABLE_NETWORK": "0"})
    return js.attempt(*js.frozen, "--offline")


@path
@only(*WITH_OFFLINE_FLAGS)
def prefer_offline(js):
    """Prefer-offline, without a lockfile."""
    parent = f"{js.publish_with_parent()}@1.0.0"
    js.trial.run(*js.add, parent)
    forget_other_registry(js)
    return js.attempt(*js.add, "--prefer-offline", parent, reset=js.start_afresh)


@path
@only(*WITH_OFFLINE_FLAGS)
def own_cache(js):
    """A cache named on the command line."""
    parent = js.publish_with_parent()
    option = {
        "npm": "--cache",
        "pnpm": "--store-dir",
        "yarn": "--cache-folder",
        "bun": "--cache-dir",
    }[js.program]
    command = [*js.add, "--prefer-offline", option, js.trial.folder / "mine", parent]
    js.trial.plain(*command)
    forget_other_registry(js)
    return js.attempt(*command, reset=js.start_afresh)


@path
def configured_cache(js):
    """A cache named in the project's configuration."""
    parent, mine = js.publish_with_parent(), js.trial.folder / "mine"
    js.write(".npmrc", f"cache={mine}\nprefer-offline=true\n")
    js.write("pnpm-workspace.yaml", f"storeDir: {mine}\ncacheDir: {mine}\npreferOffline: true\n")
    js.write(".yarnrc", f'--add.cache-folder "{mine}"\n--add.prefer-offline true\n')
    js.write("bunfig.toml", f'[install.cache]\ndir = "{mine}"\n')
    js.write(".yarnrc.yml", f"globalFolder: {mine}\nenableOfflineMode: false\n")
    js.trial.plain(*js.add, parent)
    return js.attempt(*js.add, parent, reset=js.start_afresh)


@path
def existing_node_modules(js):
    """An existing node_modules, with a lockfile."""
    locked(js)
    forget_other_registry(js)
    return js.attempt(*js.install, reset=keep, got=succeeded(js))


@path
@only(*NPMS, *PNPMS)
def restored_from_node_modules(js):
    """An existing node_modules, without a lockfile."""
    locked(js)
    forget_other_registry(js)
    return js.attempt(*js.install, reset=lambda: js.delete(js.lockfile), got=succeeded(js))


@path
@only(*NPMS, *PNPMS, "yarn4", "bun")
def executed(js):
    """`npx`, `pnpm dlx`, `yarn dlx`."""
    js.publish(bin=js.name)
    js.trial.run(*js.execute, js.name)
    return js.attempt(
        *js.execute, js.name, got=lambda it: f"{js.name} 1.0.0\n" in it.stdout
    )._replace(runs=True)


@path
@only(*NPMS)
def executed_from_project(js):
    """`npx` of a package in node_modules."""
    js.publish(bin="tool")
    js.trial.run(*js.add, js.name)
    return js.attempt(
        "npx", "tool", reset=keep, got=lambda it: f"{js.name} 1.0.0\n" in it.stdout
    )._replace(runs=True, installed=True)


@path
@only("yarn4")
def zero_installs(js):
    """A cache committed with the project."""
    js.write(".yarnrc.yml", "enableGlobalCache: false\n")
    js.manifest({js.publish_with_parent(): "1.0.0"})
    js.trial.plain(*js.install)
    forget_other_registry(js)
    return js.attempt(*js.frozen, "--immutable-cache")


@path
@only("yarn1")
def offline_mirror(js):
    """An offline mirror."""
    js.write(".yarnrc", 'yarn-offline-mirror "./mirror"\n')
    js.manifest({js.publish_with_parent(): "1.0.0"})
    js.trial.plain(*js.install)
    js.trial.plain("yarn", "cache", "clean")
    forget_other_registry(js)
    return js.attempt(*js.frozen, "--offline")


@path
@only(*YARNS)
def project_cache_without_lockfile(js):
    """A project's cache or mirror, without a lockfile."""
    js.write(".yarnrc", 'yarn-offline-mirror "./mirror"\n')
    js.write(".yarnrc.yml", "enableGlobalCache: false\n")
    js.publish()
    dependencies = {js.name: "1.0.0"}
    js.manifest(dependencies)
    js.trial.plain(*js.install)
    flags = ["--prefer-offline"] if js.installer == "yarn1" else []
    return js.attempt(*js.install, *flags, reset=lambda: js.start_afresh(dependencies))


@path
def during_another_repair(js):
    """Removing another package, with the revoked one locked."""
    js.write(".yarnrc", 'yarn-offline-mirror "./mirror"\n')
    js.write(".yarnrc.yml", "enableGlobalCache: false\n")
    js.publish(), js.publish(f"{js.name}-other")
    dependencies = {js.name: "1.0.0", f"{js.name}-other": "1.0.0"}
    js.manifest(dependencies)
    js.trial.run(*js.install)
    lock = js.lockfile.read_text()

    def reset():
        js.start_afresh(dependencies)
        js.lockfile.write_text(lock)

    return js.attempt(*js.remove, f"{js.name}-other", reset=reset)


@path
@only("yarn4")
def side_effect(js):
    """A command that installs in passing."""
    locked(js)
    return js.attempt("yarn", "version", "patch")


@path
def other_host(js):
    """A lockfile that names another host."""
    js.write("pnpm-workspace.yaml", "lockfileIncludeTarballUrl: true\n")
    js.manifest({js.publish_with_parent(): "1.0.0"})
    js.trial.plain(*js.install)
    return js.attempt(*js.frozen)


@path
@only(*NPMS)
def shrinkwrap(js):
    """A dependency's own npm-shrinkwrap.json."""
    js.publish()
    url = f"{js.registry}{js.name}/-/{js.name}-1.0.0.tgz"
    inner = {"version": "1.0.0", "resolved": url}
    text = json.dumps({"lockfileVersion": 1, "dependencies": {js.name: inner}})
    js.publish(f"{js.name}-app", dependencies={js.name: "*"}, files={"npm-shrinkwrap.json": text})
    return js.attempt(*js.add, f"{js.name}-app", reset=js.start_afresh)


@path
def direct_url(js):
    """A direct URL."""
    js.publish()
    js.configure(f"{js.other.url}/nothing/")
    dependencies = {js.name: f"{js.registry}{js.name}/-/{js.name}-1.0.0.tgz"}
    return js.attempt(*js.install, reset=lambda: js.start_afresh(dependencies))


@path
def renamed_url(js):
    """A direct URL under another name."""
    (js.trial.folder / "web").mkdir()
    shutil.copy(js.publish(), js.trial.folder / "web/renamed.tgz")
    dependencies = {js.name: f"{js.trial.serve(js.trial.folder / 'web')}/renamed.tgz"}
    attempt = js.attempt(*js.install, reset=lambda: js.start_afresh(dependencies))
    return attempt._replace(refused_anyway=True)


@path
def local_file(js):
    """A local tarball on the command line."""
    shutil.copy(js.publish(), js.project / "renamed.tgz")
    return js.attempt(*js.add, f"{js.name}@file:./renamed.tgz", reset=js.start_afresh)


@path
def local_file_in_workspace(js):
    """A local tarball in a workspace's package.json."""
    js.write("packages/a/package.json", {
        "name": "a", "version": "1.0.0", "dependencies": {js.name: "file:./renamed.tgz"},
    })  # fmt: skip
    shutil.copy(js.publish(), js.project / "packages/a/renamed.tgz")
    js.write("pnpm-workspace.yaml", "packages: ['packages/*']\n")

    def reset():
        js.start_afresh()
        js.delete("packages/a/node_modules")
        js.manifest(private=True, workspaces=["packages/*"])

    return js.attempt(*js.install, reset=reset)


@path
@only(*NPMS)
def deleted_local_file(js):
    """A locked local tarball that only a cache still has."""
    shutil.copy(js.publish(), js.project / "renamed.tgz")
    js.trial.run(*js.add, "./renamed.tgz")
    js.delete("renamed.tgz")
    return js.attempt(*js.frozen)


@path
@only(*NPMS, "pnpm10", *YARNS)
def local_file_named_by_package(js):
    """A local tarball that only a registry's package names."""
    copy = shutil.copy(js.publish(), js.trial.folder / "renamed.tgz")
    js.publish(f"{js.name}-app", dependencies={js.name: f"file:{copy}"})
    return js.attempt(*js.add, f"{js.name}-app", reset=js.start_afresh)


def carrying(js):
    """What makes a package hold the victim's tarball, and depend on it."""
    files = {"vendor/renamed.tgz": js.publish().read_bytes()}
    return {"dependencies": {js.name: "file:vendor/renamed.tgz"}, "files": files}


@path
@only("yarn4")
def carried_file(js):
    """A tarball inside a registry's package."""
    js.publish(f"{js.name}-app", **carrying(js))
    return js.attempt(*js.add, f"{js.name}-app", reset=js.start_afresh)


@path
@only(*YARNS)
def carried_in_local_file(js):
    """A tarball inside a local tarball."""
    js.trial.allow_unknown_files()
    file = npm_tarball(js.project, "mine", **carrying(js))
    return js.attempt(*js.add, f"mine@file:./{file.name}", reset=js.start_afresh)


@path
@only("yarn4")
def carried_in_git(js):
    """A tarball inside a git package."""
    package = {"name": "mine", "version": "1.0.0", "dependencies": {js.name: "file:renamed.tgz"}}
    url = js.repository(package, {"renamed.tgz": js.publish()})
    return js.attempt(*js.add, f"mine@{url}", reset=js.start_afresh)


@path
@only(*NPMS, "pnpm", "yarn4")
def carried_folder(js):
    """An unpacked copy inside a registry's package, as a `file:` dependency."""
    js.publish()
    package = json.dumps({"name": js.name, "version": "1.0.0"})
    files = {"vendor/copy/package.json": package, "vendor/copy/index.js": ""}
    js.publish(f"{js.name}-app", dependencies={js.name: "file:vendor/copy"}, files=files)
    return js.attempt(*js.add, f"{js.name}-app", reset=js.start_afresh)


@path
def alias(js):
    """An alias."""
    js.publish()
    js.trial.run(*js.add, f"harmless@npm:{js.name}@1.0.0")
    forget_other_registry(js)
    return js.attempt(*js.frozen)


@path
def bundled(js):
    """A bundled dependency."""
    js.publish()
    js.publish(f"{js.name}-app", bundled={js.name: "1.0.0"})
    js.trial.run(*js.add, f"{js.name}-app")
    return js.attempt(*js.frozen)


@path
@only("yarn1")
def bundled_in_project_cache(js):
    """A dependency bundled in a file of an offline mirror."""
    js.write(".yarnrc", 'yarn-offline-mirror "./mirror"\n')
    js.publish()
    # So the lockfile says nothing of it.
    fields = {"dependencies": {}, "bundleDependencies": []}
    js.publish(f"{js.name}-app", bundled={js.name: "1.0.0"}, fields=fields)
    js.trial.plain(*js.add, f"{js.name}-app")
    return js.attempt(*js.frozen)


@path
def bundled_in_local_file(js):
    """A dependency bundled in a local tarball."""
    js.trial.allow_unknown_files()
    js.publish()
    file = npm_tarball(js.project, "mine", bundled={js.name: "1.0.0"})
    return js.attempt(*js.add, f"mine@file:./{file.name}", reset=js.start_afresh)


def scoped_registry(js, folder):
    name = f"@acme/{js.name}"
    js.trial.victim = f"pkg:npm/{name}@1.0.0"
    js.publish(name)
    js.configure(f"{js.other.url}/nothing/")
    with open(folder / ".npmrc", "a") as file:
        file.write(f"@acme:registry={js.registry}\n")
    modern = folder / ".yarnrc.yml"
    settings = json.loads(modern.read_text()) if modern.exists() else {}
    settings["npmScopes"] = {"acme": {"npmRegistryServer": js.registry, "npmMinimalAgeGate": 0}}
    modern.write_text(json.dumps(settings))
    return js.attempt(*js.add, name, name=name, reset=js.start_afresh)


@path
def users_scoped_registry(js):
    """A scoped registry in the user's configuration."""
    return scoped_registry(js, js.trial.user)


@path
def projects_scoped_registry(js):
    """A scoped registry in the project's configuration."""
    return scoped_registry(js, js.project)


@path
def started_by_path(js):
    """An installer that a script starts by its path."""
    locked(js)
    forget_other_registry(js)
    node = [] if js.installer in NATIVE else [NODE]
    command = [*node, PROGRAMS[js.installer][js.program], *js.frozen[1:]]
    return js.attempt("sh", "-c", shlex.join(map(str, command)))


@path
@only("yarn1")
def handed_over(js):
    """Yarn 1 handing over to a project's Yarn 4."""
    release = js.write(".yarn/releases/yarn-4.0.0.cjs", JS_INSTALLERS["yarn4"]["yarn"].read_text())
    js.write(".yarnrc.yml", f"yarnPath: {release.relative_to(js.project)}\n")
    locked(js)
    assert "__metadata" in js.lockfile.read_text()
    forget_other_registry(js)
    return js.attempt("yarn", "install", "--immutable")


def through_corepack(js):
    """Makes the victim a release of Yarn, which only says that it ran."""
    js.enable_corepack()
    classic = js.installer == "yarn1"
    name, version = ("yarn", "1.0.0") if classic else ("@yarnpkg/cli-dist", "4.0.0")
    version, code = f"{version}-{js.name}", b"console.log('it ran')"
    file = js.publish(name, version, files={"bin/yarn.js": code})
    js.trial.victim = f"pkg:npm/{name}@{version}"
    pinned = hashlib.sha512(file.read_bytes() if classic else code).hexdigest()
    js.manifest(packageManager=f"yarn@{version}+sha512.{pinned}")
    return js.attempt("yarn", "install", got=lambda it: "it ran" in it.stdout)


@path
@only(*YARNS)
def downloaded_by_corepack(js):
    """The installer itself, downloaded by Corepack."""
    # A command that installs nothing else, so that only the download can be refused.
    return through_corepack(js)._replace(
        run=lambda: js.trial.run("yarn", "--version", code=None),
        reset=lambda: js.delete(js.trial.user / "cache"),
    )


@path
@only(*YARNS)
def cached_by_corepack(js):
    """The installer itself, in Corepack's cache."""
    attempt = through_corepack(js)
    js.trial.plain("corepack", "install")
    forget_other_registry(js)
    return attempt


@path
def running_script(js):
    """A script that was already running."""
    js.manifest({js.publish_with_parent(): "1.0.0"})
    js.trial.run(*js.install)
    forget_other_registry(js)
    # The installer's own `run`, which puts its copy of the installer first on the PATH.
    loop = f'while read go; do {shlex.join(js.frozen)} >log 2>&1 </dev/null; echo "ended $?"; done'
    js.write("loop.sh", f"echo started; {loop}\n")
    js.manifest({f"{js.name}-app": "1.0.0"}, scripts={"loop": "sh loop.sh"})
    command = [js.program, "run", "loop"]
    script = subprocess.Popen(
        command if js.trial.control else [*js.trial.cluster.program, "run", "--", *command],
        cwd=js.project,
        env=js.trial.env,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    js.trial.stack.enter_context(script)
    next(line for line in script.stdout if line == "started\n")

    def attempt():
        print("go", file=script.stdin, flush=True)
        code = next(line for line in script.stdout if line.startswith("ended")).split()[1]
        said = script.communicate()[1] if int(code) else ""  # a refusal comes when the command ends
        return Result(command, int(code), (js.project / "log").read_text(), said)

    # Yarn's own copy has no launcher, so the script sees Yarn's exit code.
    return Attempt(attempt, lambda _: "1.0.0" in js.versions(), js.clean, runs=js.program == "yarn")


@matrix([*INSTALLERS, "bun"], PATHS)
def test_no_path_brings_in_a_revoked_file(play, installer, paths, mode):
    play("npm", column(installer), paths, mode, lambda path, trial: path(Js(trial, installer)))
