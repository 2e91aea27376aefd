"""Seeded sequences of runs, kills, edits and switches of branch, against the real installers.

After each `keel install`, the tree must be the one that the installer makes of a fresh checkout.
"""

import json
import os
import random
import re
import shutil
import sys
from functools import partial

import pytest

from bench import js_trees
from bench.python_trees import environment_snapshot
from bench.trees import differences, snapshot
from tests.support.cluster import running_cluster
from tests.support.js_projects import lock, running_site
from tests.support.paths import Trial
from tests.support.python_projects import PythonProject, publish_wheels
from tests.support.tools import js_path

SEEDS = [int(it) for it in os.environ.get("SEEDS", "1").split()]
ROUNDS = 12
DYING = """
import itertools, os, sys
from keelmirror.cli import main
left, project = itertools.count(int(sys.argv.pop(1)), -1), os.getcwd()
def audit(event, paths):
    if event == "os.rename" and os.fsdecode(paths[0]).startswith(project) and not next(left):
        os._exit(137)
sys.addaudithook(audit)
main()
"""


class Checkout:
    """A subclass has `root`, `branches` of files, and `options` of keel's with the installer's."""

    def __init__(self, trial):
        self.trial, self.branches, self._expected = trial, [], {}

    def keep_branch(self):
        files = (it for it in self.trial.project.iterdir() if it.is_file())
        self.branches.append({it.name: it.read_bytes() for it in files})

    def switch(self, branch):
        for name, content in self.branches[branch].items():
            (self.trial.project / name).write_bytes(content)

    def expected(self, branch, options):
        """It is made at the same path, which is in scripts."""
        if (branch, options) not in self._expected:
            aside = (project := self.trial.project).rename(self.trial.folder / "aside")
            project.mkdir()
            self.switch(branch)
            self.own_install(self.options[options])
            self._expected[branch, options] = self.snapshot()
            shutil.rmtree(project)
            aside.rename(project)
        return self._expected[branch, options]

    def files(self):
        """Those of the packages."""
        found = (it for it in self.root.glob(self.pattern) if ".keel" not in str(it))
        return sorted(it for it in found if it.is_file() and not it.is_symlink())


class JsCheckout(Checkout):
    pattern = "**/*.js*"

    def __init__(self, trial, installer):
        super().__init__(trial)
        self.root, is_pnpms = trial.project / "node_modules", installer.startswith("pnpm")
        self._own = ["pnpm", "install", "--frozen-lockfile"] if is_pnpms else ["npm", "ci"]
        quiet, no_dev = "--ignore-scripts", "--prod" if is_pnpms else "--omit=dev"
        self.options = {(quiet,): [quiet], (quiet, "--no-dev"): [quiet, no_dev]}
        for needs in (
            {"shared": "2.0.0", "old-user": "1", "@scope/tool": "1"},
            {"shared": "1.0.0", "old-user": "1", "bundler": "1", "allowed": "1"},
            {"plain": "1", "untidy": "1"},
        ):
            manifest = {"name": "app", "dependencies": needs, "devDependencies": {"host": "1"}}
            (trial.project / "package.json").write_text(json.dumps(manifest))
            if is_pnpms:
                (trial.project / "pnpm-workspace.yaml").write_text("packages: []\n")
            lock(trial)
            self.keep_branch()

    def own_install(self, options, **more):
        self.trial.plain(*self._own, *options, **more)

    def snapshot(self):
        found = snapshot(self.trial.project, partial(js_trees.normalized, self.trial.project))
        found.pop("node_modules/.pnpm/node_modules", None)  # pnpm may or may not make it empty
        return found


class PythonCheckout(Checkout):
    pattern = "lib/*/site-packages/[a-z]*/**/*.py"

    def __init__(self, trial, installer):
        super().__init__(trial)
        self.root, self._installer = trial.venv, installer
        if installer == "uv":
            self.options = {(): [], ("--no-dev",): ["--no-dev"]}
            branches = ["moving==1.0", "odd"], ["moving==2.0", "forked==1.0"], ["forked==2.0"]
        else:  # which removes no package, so each branch has them all
            self.options = {(): []}
            versions = ("1.0", "1.0"), ("2.0", "1.0"), ("1.0", "2.0")
            branches = [[f"moving=={a}", f"forked=={b}", "leaf==1.0"] for a, b in versions]
        for pins in branches:
            if installer == "uv":
                trial.lock(*pins, more='[dependency-groups]\ndev = ["devtool"]\n')
            else:
                trial.require(*pins)
            self.keep_branch()

    def own_install(self, options, **more):
        if self._installer == "uv":
            self.trial.run("uv", "sync", "--frozen", *options, **more)
            return
        if not self.root.exists():
            venv = "-Im", "venv", "--without-pip", "--prompt", ".venv", self.root
            self.trial.plain("python3", *venv)
        python = "--python", self.root / "bin/python"
        self.trial.run("pip", *python, "install", "-r", "requirements.txt", **more)

    def snapshot(self):
        """uv too leaves the folders that a wheel has outside of its packages."""
        found = environment_snapshot(self.root).items()
        left = re.compile(r"(include|share)\b.*|.*/odd\.libs")
        return {path: it for path, it in found if not (left.fullmatch(path) and "folder" in it)}


def edit(path):
    before = path.stat()
    path.write_bytes(b"#" * max(before.st_size, 1))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def cut_power(checkout):
    """As if no file of a package had reached the disk."""
    for path in (*checkout.files(), *checkout.root.glob("lib/*/*/*.dist-info/*")):
        path.write_bytes(b"")


DAMAGE = {"edit": edit, "delete": os.unlink, "chmod": lambda path: path.chmod(0o600)}


def play(checkout, seed):
    rng, trial, steps, branch = random.Random(seed), checkout.trial, [], 0
    checkout.switch(branch)
    for _ in range(ROUNDS):
        options = rng.choice(list(checkout.options))
        for step in rng.choices(["switch"] * 4 + ["kill"] * 3 + [*DAMAGE, "own", "clear"], k=3):
            number = rng.randrange(1000)
            steps.append(f"{step} {number}")
            if step == "switch":
                checkout.switch(branch := number % len(checkout.branches))
            elif step == "kill":
                dying = sys.executable, "-c", DYING, number % 12
                done = trial.plain(*dying, "install", "--no-agent", *options, code=None)
                assert done.returncode in (0, 137), (steps, done.output)
            elif step == "own":
                checkout.own_install(checkout.options[options], code=None)
            elif step == "clear":
                shutil.rmtree(checkout.root, ignore_errors=True)
            elif files := checkout.files():
                DAMAGE[step](files[number % len(files)])
        words = [*options, *["--no-agent"] * rng.randrange(2)]
        steps.append(f"install {branch} {words}")
        said = trial.keel("install", *words, code=None)
        assert not said.returncode, (steps, said.output)
        found = checkout.snapshot()
        faults = differences(checkout.expected(branch, options), found)
        assert not faults, "\n".join([f"seed {seed}: {steps}", said.output, *faults])
        if rng.random() < 0.2:
            steps.append("power cut")
            cut_power(checkout)
            checkout.switch(branch := rng.randrange(len(checkout.branches)))
            trial.keel("install", *options)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with running_site(tmp_path_factory.mktemp("site")) as site:
        yield site


@pytest.fixture(scope="module")
def stocked(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("keel")) as cluster:
        publish_wheels(cluster, tmp_path_factory.mktemp("wheels"))
        yield cluster


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_any_sequence_ends_in_the_installers_node_modules(site, tmp_path, installer, seed):
    trial = Trial(site.cluster, tmp_path)
    trial.env = js_trees.environment(trial.env, tmp_path, f"{site.upstream.url}/npm/")
    trial.env["PATH"] = js_path(tmp_path / "bin", installer)
    with trial.stack:
        play(JsCheckout(trial, installer), seed)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("installer", ["uv", "pip"])
def test_any_sequence_ends_in_the_installers_environment(stocked, tmp_path, installer, seed):
    trial = PythonProject(stocked, tmp_path)
    with trial.stack:
        play(PythonCheckout(trial, installer), seed)
