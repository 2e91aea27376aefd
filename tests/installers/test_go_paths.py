"""Each way in which the go command could bring in a revoked module, with its control run.

One machine plays all the paths, each with its own module: while it is allowed, without fresh
metadata, once it is revoked, and then without `keel run`.
"""

import shutil
from functools import partial
from typing import NamedTuple

import pytest

from tests.support import golang
from tests.support.cluster import running_cluster
from tests.support.golang import HOST, Proxy, go_mod, program, source, write
from tests.support.paths import REASON, Trial, record

MAX_AGE = 30
PATHS = []
RUN = ["go", "run", "."]


def path(function):
    PATHS.append(function)
    return function


class Attempt(NamedTuple):
    command: list
    env: dict = {}
    warms: bool = False  # the control needs a run with the usual settings first


class Build:
    """A project that needs the module `path`, as a dependency of the module `top`."""

    def __init__(self, trial, proxy, name):
        self.trial, self.proxy, self.folder = trial, proxy, trial.project / name
        self.path = f"{HOST}/{name.title()}"
        self.victim = proxy.add(self.path)
        self.top = proxy.add(f"{HOST}/{name}top", requires=[self.victim])
        self.go = self.trial.folder / "bin/go"
        self.reset = lambda: None
        golang.project(self.folder, [self.victim, self.top], proxy, imports=[self.top])

    def unlocked(self):
        def reset():
            (self.folder / "go.sum").unlink(missing_ok=True)
            write(self.folder / "go.mod", go_mod(f"{HOST}/app", [self.top]))

        self.reset = reset

    def other_proxy(self):
        return shutil.copytree(self.proxy.folder, self.folder.with_suffix(".proxy"))

    def plain(self, *command):
        self.trial.plain(*command, cwd=self.folder)

    def run(self, attempt, keel=True):
        """Its result, and whether the module's code ran."""
        self.reset()
        run = self.trial.run if keel else self.trial.plain
        result = run(*attempt.command, cwd=self.folder, env=attempt.env, code=None)
        return result, f"<{self.path} v1.0.0>" in result.output


@path
def warm(build):
    """Warm cache."""
    return Attempt(["sh", "-c", "go build -o app && ./app"], warms=True)


@path
def offline(build):
    """`GOPROXY=off`, with `-mod=mod`."""
    return Attempt(["go", "run", "-mod=mod", "."], {"GOPROXY": "off"}, warms=True)


@path
def unlisted(build):
    """Warm cache, and a go.mod that does not name it."""
    build.unlocked()
    return Attempt(["go", "run", "-mod=mod", "."])


@path
def tidied(build):
    """`go mod tidy`."""
    build.unlocked()
    return Attempt(["sh", "-c", "go mod tidy && go run ."])


@path
def go_test(build):
    """`go test`."""
    body = 'func TestMain(*testing.M) { println("" VERSIONS) }'
    text = source("main", [build.top], f'import "testing"\n{body}')
    write(build.folder / "main_test.go", text)
    return Attempt(["go", "test", "-v", "-vet=off", "-run", "a@v1.0.0"])


@path
def installed(build):
    """`go install PACKAGE@VERSION`."""
    command = f"GOBIN=$PWD go install {build.top.replace('@', '/cmd/say@')} && ./say"
    return Attempt(["sh", "-c", command])


@path
def cache(build):
    """A module cache that a variable names, filled without keel."""
    build.unlocked()
    own = f"GOMODCACHE={build.trial.user}/go/pkg/mod"
    return Attempt(["sh", "-c", f"{own} go run -mod=mod ."], warms=True)


@path
def proxied(build):
    """Another proxy, named in a script."""
    build.unlocked()
    url = build.trial.serve(build.other_proxy())
    return Attempt(["sh", "-c", f"GOPROXY={url} go run -mod=mod ."])


@path
def folder(build):
    """A `file:` proxy that has what the catalog lacks."""
    build.unlocked()
    other = build.other_proxy()
    shutil.rmtree(build.proxy.at(build.path))
    env = {"GOPROXY": f"file://{other}", "KEEL_ALLOW_UNKNOWN_FILES": "1"}
    return Attempt(["go", "run", "-mod=mod", "."], env)


@path
def direct(build):
    """`GOPROXY=direct`."""
    build.unlocked()
    return Attempt(["go", "run", "-mod=mod", "."], {"GOPROXY": "direct"}, warms=True)


@path
def vendored(build):
    """`vendor/`."""
    build.plain("go", "mod", "vendor")
    return Attempt(RUN)


@path
def replaced(build):
    """The target of a `replace`."""
    more = f"replace {HOST}/other => {build.victim.replace('@', ' ')}\n"
    golang.project(build.folder, [f"{HOST}/other@v1.5.0"], build.proxy, more)
    build.plain("go", "mod", "vendor")
    return Attempt(RUN)


@path
def workspace(build):
    """Another module of a vendored workspace."""
    shutil.copytree(build.folder, member := build.folder.with_suffix(".member"))
    write(member / "main.go", source("lib", [build.top], 'const Version = "" VERSIONS'))
    write(build.folder / "go.mod", go_mod(f"{HOST}/user"))
    write(build.folder / "main.go", program([f"{HOST}/app"]))
    write(build.folder / "go.work", f"go 1.22\nuse (\n\t.\n\t../{member.name}\n)\n")
    build.plain("go", "work", "vendor")
    return Attempt(RUN)


@path
def unshimmed(build):
    """Started by its path, with `vendor/`."""
    build.plain("go", "mod", "vendor")
    return Attempt(["sh", "-c", f"cd / && {build.go} -C {build.folder} run ."])


@path
def scripted(build):
    """Started by its path, with another proxy."""
    url = build.trial.serve(build.other_proxy())
    return Attempt(["sh", "-c", f"GOPROXY={url} {build.go} run ."])


@path
def remote(build):
    """Started by its path, with a proxy on another host, and choosing versions."""
    build.unlocked()
    command = f"GOPROXY=http://other.test/go.proxy/all {build.go} run -mod=mod ."
    return Attempt(["sh", "-c", command], {"http_proxy": build.trial.env["https_proxy"]})


@path
def linked(build):
    """`vendor/`, from a linked folder of the project."""
    build.plain("go", "mod", "vendor")
    (outside := build.folder.with_suffix(".outside")).mkdir()
    shutil.copy(build.folder / "main.go", outside)
    (build.folder / "link").symlink_to(outside)
    return Attempt(["sh", "-c", "cd link && go run ."])


@path
def generated(build):
    """`go generate`, which starts another Go by its path, with `vendor/`."""
    build.plain("go", "mod", "vendor")
    outer = golang.project(build.folder.with_suffix(".outer"), [])
    write(outer / "generate.go", f"package main\n\n//go:generate go -C {build.folder} run .\n")
    return Attempt(["go", "-C", outer, "generate"])


@path
def hermetic(build):
    """Started by its path, with `GOENV=off` and `vendor/`."""
    build.plain("go", "mod", "vendor")
    return Attempt(["sh", "-c", f"GOENV=off {build.go} run ."])


@pytest.mark.timeout(900)
def test_no_path_brings_in_a_revoked_module(tmp_path):
    with Proxy(tmp_path / "upstream").served() as proxy:
        options = {"mirrors": 1, "workers": 1, "signers": 1, "upstream": f"golang={proxy.url}"}
        with running_cluster(tmp_path, max_age=MAX_AGE, **options) as cluster:
            trial = Trial(cluster, tmp_path / "machine", "golang")
            with trial.stack:
                golang.equip(trial, proxy.url)
                _play(trial, proxy)


def _play(trial, proxy):
    cluster, plays = trial.cluster, []
    for each in PATHS:
        build = Build(trial, proxy, each.__name__.replace("_", ""))
        plays.append((each, build, attempt := each(build)))
        if attempt.warms:
            assert build.run(attempt._replace(env={}), keel=False)[1]
        result, got = build.run(attempt)
        assert result.returncode == 0 and got, f"valid work, {build.path}:\n{result.output}"

    trial.refuse_while_stale([partial(build.run, it) for _, build, it in plays])

    # The copy from the `file:` proxy goes last, since it takes the whole cache with it.
    for each, build, attempt in sorted(plays, key=lambda it: it[0] is folder):
        # What the catalog has never listed is revoked by name, with the exit code for unlisted.
        cluster.revoke(f"pkg:golang/{build.victim}", reason=REASON, code=5 * (each is folder))
        result, got = build.run(attempt)
        assert result.returncode != 0 and not got, f"{build.path} leaked:\n{result.output}"
        assert all(it in result.output for it in (build.victim, REASON, "next:")), result.output
        result, got = build.run(attempt, keel=False)
        assert got, f"the control of {build.path} did not leak:\n{result.output}"
        outcomes = {"control": "leaks", "revoked": "refused", "stale": "refused"}
        record("golang", golang.column(), each, outcomes)
