"""Each way in which Cargo could bring in a revoked crate, with its control run.

One machine plays all the paths, each with its own crate: while that is allowed, without fresh
metadata, once it is revoked, and then without `keel run`.
"""

import json
import shutil
from functools import partial

import pytest

from tests.support import cargo
from tests.support.cargo import Index, write
from tests.support.cluster import running_cluster
from tests.support.paths import REASON, Trial, record
from tests.support.tools import CARGO

MAX_AGE = 30
RUN = ["cargo", "run"]
PATHS = []


def path(function):
    PATHS.append(function)
    return function


class Build:
    """A program that prints the name of the crate `name`."""

    def __init__(self, trial, index, name):
        self.trial, self.index, self.name = trial, index, name
        self.folder, self.file = trial.project / name, index.add(name)
        self.locks = True
        cargo.project(self.folder, {name: "1"}, [name])

    def settings(self, text):
        write(self.folder / ".cargo/config.toml", text)

    def other_index(self):
        (other := Index(self.folder.with_name(f"{self.name}-other"))).add(self.name)
        return other

    def other_url(self):
        return "sparse+" + self.trial.stack.enter_context(self.other_index().served()).url

    def vendored(self):
        cargo.vendor(self.folder / "vendor", self.file)
        self.settings(cargo.replacing("vendored", directory="vendor"))

    def script(self, words):
        return ["sh", "-c", f"{CARGO} {words}"]

    def run(self, command, keel=True):
        """Its result, and whether it ran the crate. The target folder stays warm."""
        if not self.locks:
            (self.folder / "Cargo.lock").unlink(missing_ok=True)
        shutil.rmtree(self.folder / "root", ignore_errors=True)
        run = self.trial.run if keel else self.trial.plain
        result = run(*command, cwd=self.folder, code=None)
        return result, f"got {self.name} 1.0.0" in result.stdout


@path
def warm(build):
    """Warm cache, lockfile and `target`."""
    return RUN


@path
def unlocked(build):
    """Warm cache and `target`, and no lockfile."""
    build.locks = False
    return RUN


@path
def offline(build):
    """Offline, with no lockfile."""
    assert build.run(RUN, keel=False)[1]
    build.locks = False
    return [*RUN, "--offline"]


@path
def own_home(build):
    """A `CARGO_HOME` that a script sets, filled without keel."""
    shutil.copy(
        build.trial.user / ".cargo/config.toml", write(build.folder / "home/config.toml", "")
    )
    command = ["sh", "-c", "CARGO_HOME=$PWD/home cargo run"]
    assert build.run(command, keel=False)[1]
    build.locks = False
    return command


@path
def member(build):
    """A workspace's member, by `--manifest-path`, frozen."""
    cargo.project(build.folder / "all/app", {build.name: {"workspace": True}}, [build.name])
    shared = f'[workspace]\nmembers = ["*p"]\ndependencies.{build.name} = "1"\n'
    write(build.folder / "all/Cargo.toml", shared)
    command = [*RUN, "--manifest-path", "all/app/Cargo.toml"]
    assert build.run(command, keel=False)[1]
    return [*command, "--frozen"]


@path
def replaced(build):
    """Source replacement by another index."""
    build.settings(cargo.replacing("other", registry=build.other_url()))
    build.locks = False
    return RUN


@path
def alternative(build):
    """An alternative registry, and a renamed dependency."""
    build.settings(f'[registries.other]\nindex = "{build.other_url()}"\n')
    needs = {"renamed": {"version": "1", "registry": "other", "package": build.name}}
    cargo.project(build.folder, needs, ["renamed"])
    build.locks = False
    return RUN


@path
def local_registry(build):
    """A `local-registry`, with no lockfile."""
    build.settings(cargo.replacing("local", **{"local-registry": str(build.other_index().folder)}))
    build.locks = False
    return RUN


@path
def vendored(build):
    """A vendored folder, with no lockfile."""
    build.vendored()
    build.locks = False
    return RUN


@path
def alias(build):
    """A vendored folder that an alias names with `--config`."""
    cargo.vendor(build.folder / "vendor", build.file)
    write(build.folder / "etc/more.toml", cargo.replacing("vendored", directory="vendor"))
    build.settings('[alias]\ngo = "run --config etc/more.toml"\n')
    build.locks = False
    return ["cargo", "go"]


@path
def own_proxy(build):
    """A proxy in Cargo's own settings."""
    build.settings('[http]\nproxy = ""\n')
    build.locks = False
    return [*RUN, "--config", 'http.proxy=""']


@path
def installed(build):
    """`cargo install --locked`, of a program that needs it."""
    assert build.run(RUN, keel=False)[1]
    lock = (build.folder / "Cargo.lock").read_text().replace('"app"', '"tool"')
    files = {"Cargo.lock": lock, "src/main.rs": (build.folder / "src/main.rs").read_text()}
    build.index.add("tool", "0.1.0", {build.name: "1"}, files=files)
    return ["sh", "-c", "cargo install --debug --locked --root root tool && root/bin/tool"]


@path
def by_path(build):
    """Started by its path from a script."""
    return build.script("run")


@path
def by_path_vendored(build):
    """The same with a vendored folder, offline."""
    build.vendored()
    build.locks = False
    return build.script("run --offline")


@path
def by_path_own_home(build):
    """The same with its own `CARGO_HOME`, and no lockfile."""
    home = build.folder / "home"
    shutil.copy(build.trial.user / ".cargo/config.toml", write(home / "config.toml", ""))
    build.locks = False
    return ["sh", "-c", f"CARGO_HOME={home} {CARGO} run --offline || CARGO_HOME={home} {CARGO} run"]


@path
def shared_disk(build):
    """A git index whose downloads are `file:` addresses, with no lockfile."""
    other = build.other_index()
    index = other.folder / "index"
    write(index / "config.json", json.dumps({"dl": f"file://{other.folder}/{other.template}"}))
    commit = "git init -q && git add . && git -c user.name=a -c user.email=a@b commit -qm a"
    build.trial.plain("sh", "-c", commit, cwd=index)
    build.settings(cargo.replacing("shared", registry=index.as_uri()))
    build.locks = False
    return RUN


@pytest.mark.timeout(1500)
def test_no_path_brings_in_a_revoked_crate(tmp_path):
    with Index(tmp_path / "upstream").served() as index:
        options = {"mirrors": 1, "workers": 1, "signers": 1, "upstream": f"cargo={index.url}"}
        with running_cluster(tmp_path, max_age=MAX_AGE, **options) as cluster:
            trial = Trial(cluster, tmp_path / "machine", "cargo")
            with trial.stack:
                cargo.equip(trial, index.url)
                _play(trial, index)


def _play(trial, index):
    cluster, plays = trial.cluster, []
    for each in PATHS:
        build = Build(trial, index, f"bad_{each.__name__}")
        plays.append((each, build, command := each(build)))
        result, got = build.run(command)
        assert result.returncode == 0 and got, f"valid work, {build.name}:\n{result.output}"

    trial.refuse_while_stale([partial(build.run, it) for _, build, it in plays])

    names = [f"pkg:cargo/{build.name}@1.0.0" for _, build, _ in plays]
    cluster.revoke(*names, reason=REASON)
    for name, (each, build, command) in zip(names, plays, strict=True):
        result, got = build.run(command)
        assert result.returncode != 0 and not got, f"{name} leaked:\n{result.output}"
        assert f"refused {name}" in result.output and REASON in result.output, result.output
        result, got = build.run(command, keel=False)
        assert got, f"the control of {name} did not leak:\n{result.output}"
        outcomes = {"control": "leaks", "revoked": "refused", "stale": "refused"}
        record("cargo", cargo.column(), each, outcomes)
