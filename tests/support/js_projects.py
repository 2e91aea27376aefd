"""A JavaScript project with one of everything that a tree can have, locked by real installers."""

import json
import shutil
from contextlib import contextmanager

from bench.js_trees import compare_trees, environment
from tests.support.cluster import running_cluster
from tests.support.paths import Trial
from tests.support.samples import list_samples
from tests.support.tools import js_path
from tests.support.upstream import running_upstream

NOTE = "node -e \"fs.appendFileSync(process.env.INIT_CWD + '/ran', '%s ')\""
LONG = "a-very-long-name-" * 6 + "indeed"


def _list_packages(upstream):
    def add(name, version="1.0.0", **options):
        document = upstream.add_npm(name, version, **options)
        document |= options.get("fields", {})
        document |= {"bin": {options["bin"]: "cli.js"}} if "bin" in options else {}
        if bundled := options.get("bundled"):
            document |= {"dependencies": bundled, "bundleDependencies": list(bundled)}

    for version in ("1.0.0", "1.1.0", "2.0.0"):
        add("shared", version, bin="shared")
    for name in ("plain", "only-dev", "for-windows", "inner", "Capital", LONG):
        add(name)
    add("host", bin="host")
    add("lib-linux-x64-musl", fields={"os": ["linux"]})
    add("old-user", dependencies={"shared": "^1"})
    add("@scope/tool", bin="shared", dependencies={"plain": "*"})
    add("plugin", fields={"peerDependencies": {"host": "^1", LONG: "1"}})
    add("bundler", bundled={"inner": "1.0.0"})
    add("windows", fields={"os": ["win32"]}, dependencies={"for-windows": "1", "plain": "1"})
    add("not-linux", fields={"os": ["!linux"]})
    add("musl", fields={"libc": ["musl"], "os": ["linux"]})
    add("glibc", fields={"libc": ["glibc"], "os": ["linux"]})
    add("future", fields={"engines": {"node": ">=999"}})
    natives = dict.fromkeys(("windows", "not-linux", "musl", "glibc", "future"), "1")
    natives["lib-linux-x64-musl"] = "1"
    add("native", fields={"optionalDependencies": natives})
    files = {"run.js": "#!/usr/bin/env node\r\nconsole.log('crlf')\r\n", "run.sh": "echo bare\n"}
    files |= {".gitignore": "a", "both/.gitignore": "b", "both/.npmignore": "c"}
    commands = {"crlf": "./run.js", "bare": "run.sh"}
    add("untidy", files=files, fields={"bin": commands})
    add("allowed", bin="allowed", fields={"scripts": {"postinstall": NOTE % "allowed"}})
    add("denied", fields={"scripts": {"postinstall": NOTE % "denied"}})


class JsSite:
    def __init__(self, upstream, cluster, folder):
        self.upstream, self.cluster, self.folder = upstream, cluster, folder

    @contextmanager
    def project(self, folder, installer):
        """A machine with a copy of the locked project."""
        trial = Trial(self.cluster, folder)
        with trial.stack:
            trial.env = environment(trial.env, folder, f"{self.upstream.url}/npm/")
            trial.env["PATH"] = js_path(folder / "bin", installer)
            if not (locked := self.folder / installer).exists():
                write_project(trial.project, installer)
                lock(trial)
                shutil.copytree(trial.project, locked)
            shutil.copytree(locked, trial.project, dirs_exist_ok=True)
            yield trial


@contextmanager
def running_site(folder):
    with running_upstream(folder / "upstream") as upstream:
        list_samples(upstream)
        _list_packages(upstream)
        with running_cluster(folder / "cluster", mirrors=1, **upstream.options) as cluster:
            yield JsSite(upstream, cluster, folder)


def write_project(folder, installer):
    is_pnpms = installer.startswith("pnpm")
    names = ["old-user", "@scope/tool", "plugin", "bundler", "native", "untidy", "Capital"]
    needs = dict.fromkeys([*names, "allowed", "denied"], "^1")
    needs |= {"shared": "^2", "renamed": "npm:shared@1.0.0", "express": "5.1.0"}
    root = {"name": "app", "version": "1.0.0", "dependencies": needs}
    root |= {"devDependencies": {"only-dev": "1"}, "scripts": {"prepare": NOTE % "app"}}
    member = {"name": "@app/lib", "version": "1.0.0", "bin": {"lib": "cli.js"}}
    member |= {"dependencies": {"shared": "catalog:" if is_pnpms else "1.0.0"}}
    if is_pnpms:
        needs["@app/lib"] = "workspace:*"
        (folder / "pnpm-workspace.yaml").write_text(
            "packages: [packages/*]\ncatalog: {shared: 1.0.0}\noverrides: {plain: 1.0.0}\n"
            "packageExtensions: {old-user: {dependencies: {inner: 1.0.0}}}\n"
            "allowBuilds: {allowed: true, denied: false}\n"
        )
    else:
        root |= {"workspaces": ["packages/*"], "allowScripts": {"allowed": True, "denied": False}}
        root["overrides"] = {"old-user": {"shared": "1.1.0"}}
    (folder / "packages/lib").mkdir(parents=True)
    (folder / "package.json").write_text(json.dumps(root))
    (folder / "packages/lib/package.json").write_text(json.dumps(member))
    (folder / "packages/lib/cli.js").write_text("#!/usr/bin/env node\nconsole.log('lib')\n")


def write_files(folder, files):
    """Each is text, or what JSON can hold."""
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(content if isinstance(content, str) else json.dumps(content))
    return folder


def lock(trial, folder=None):
    if (trial.project / "pnpm-workspace.yaml").exists():
        trial.plain(
            "pnpm",
            "install",
            "--lockfile-only",
            "--no-frozen-lockfile",
            "--ignore-scripts",
            cwd=folder,
        )
    else:
        trial.plain(
            "npm",
            "install",
            "--package-lock-only",
            "--ignore-scripts",
            "--allow-remote=all",
            cwd=folder,
        )


def faults(trial, *options, env=None):
    work = trial.folder / "compared"
    return compare_trees(trial.project, work, trial.env | (env or {}), options).faults


@contextmanager
def edited(path):
    document = json.loads(path.read_text())
    yield document
    path.write_text(json.dumps(document))
