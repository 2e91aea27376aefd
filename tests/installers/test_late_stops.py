"""A stop that arrives while a build runs, after the build has compiled against that package."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import cargo, golang, maven
from tests.support.cluster import eventually, running_cluster
from tests.support.maven import GROUP, write
from tests.support.packages import npm_tarball
from tests.support.paths import REASON, Trial

pytestmark = pytest.mark.xdist_group("late-stops")

# A step of each build. It lasts until the gate has heard of a stop of `sign`, which no build uses.
PAUSE = """#!/bin/sh
cd {project}
[ -e armed ] || exit 0
: >ready
while (: <../node_modules/{sign}/index.js) 2>/dev/null; do sleep .05; done
exit 0
"""


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("upstreams")
    with (
        cargo.Index(folder / "cargo").served() as index,
        golang.Proxy(folder / "go").served() as proxy,
        maven.Repository(folder / "maven").with_plugins().served() as central,
    ):
        upstreams = {"cargo": index, "golang": proxy, "maven": central}
        named = [f"{name}={it.url}" for name, it in upstreams.items()]
        with running_cluster(folder / "keel", mirrors=1, workers=1, upstream=named) as cluster:
            yield cluster, upstreams


class Build:
    """A project that uses `victim`. After `use(other)` it uses another package in its place."""

    ecosystem = program = result = ""

    def __init__(self, site, folder):
        self.trial, self.upstream = Trial(site[0], folder), site[1][self.ecosystem]
        self.project, self.name = self.trial.project, self.trial.name
        self.sign, self.other = f"{self.name}sign", f"{self.name}other"
        text = PAUSE.format(project=self.project, sign=self.sign)
        self.pause = write(folder / "pause", text)
        write(folder / f"node_modules/{self.sign}/index.js", "")
        described = json.dumps({"name": self.sign, "version": "1.0.0"})
        write(folder / f"node_modules/{self.sign}/package.json", described)
        self.trial.publish(npm_tarball(self.trial.dist, self.sign, "1.0.0"))
        self.equip()
        self.add(self.other)
        self.victim = self.add(self.name)
        self.use(self.name)
        self.by_path = folder / "bin" / self.program

    def is_compiled(self):
        return True

    def stopped_during(self, *command, stop=None):
        (self.project / "armed").touch()
        with ThreadPoolExecutor() as threads:
            run = threads.submit(self.trial.run, *command, code=None)
            try:
                ready = self.project / "ready"
                eventually(lambda: run.done() or (ready.exists() and self.is_compiled()), 240)
            finally:
                signs = stop or self.victim, f"pkg:npm/{self.sign}@1.0.0"
                self.trial.cluster.revoke(*signs, reason=REASON)
        assert ready.exists(), run.result().output
        return run.result()

    def is_refused(self, result):
        assert not (self.project / self.result).exists(), result.output
        assert result.returncode == 3 and f"refused {self.victim}" in result.stderr, result.output
        assert REASON in result.stderr, result.output


class Cargo(Build):
    ecosystem, program, verb, result = "cargo", "cargo", "build", "target/debug/app"

    def equip(self):
        cargo.equip(self.trial, self.upstream.url)
        self.trial.env["CARGO_BUILD_JOBS"] = "2"
        run = f'std::process::Command::new("{self.pause}").status().unwrap();'
        write(self.project / "build.rs", f"fn main() {{ {run} }}")

    def add(self, name):
        self.upstream.add(name)
        return f"pkg:cargo/{name}@1.0.0"

    def use(self, name):
        cargo.project(self.project, {name: "1"}, [name])

    def is_compiled(self):
        return any(self.project.glob(f"target/*/.fingerprint/{self.name}-*/lib-*.json"))

    def vendor(self):
        write(self.project / ".cargo/config.toml", self.trial.run("cargo", *cargo.VENDOR).stdout)


class Go(Build):
    ecosystem, program, verb, result = "golang", "go", "build", "app"

    def equip(self):
        golang.equip(self.trial, self.upstream.url)
        then = f'case "$*" in *" -p main "*) "$@" && . {self.pause};; *) exec "$@";; esac'
        tool = write(self.trial.folder / "tool", f"#!/bin/sh\n{then}\n")
        self.trial.env["GOFLAGS"] += f" -toolexec={tool}"

    def add(self, name):
        return f"pkg:golang/{self.upstream.add(f'{golang.HOST}/{name}')}"

    def use(self, name):
        golang.project(self.project, [f"{golang.HOST}/{name}@v1.0.0"], self.upstream)

    def vendor(self):
        self.trial.run("go", "mod", "vendor")


class Maven(Build):
    ecosystem, program, result = "maven", "mvn", "target/app-1.0.jar"

    def equip(self):
        maven.equip(self.trial, self.upstream.url)
        javac = write(self.trial.folder / "javac", f'#!/bin/sh\n{JAVAC} "$@" && . {self.pause}\n')
        fork = f"-Dmaven.compiler.fork=true -Dmaven.compiler.executable={javac}"
        self.verb = f"-B {fork} compiler:compile jar:jar"

    def add(self, name):
        self.upstream.add(name)
        return f"pkg:maven/{GROUP}/{name}@1.0.0"

    def use(self, name):
        maven.maven_project(self.project, maven.needing(f"{name}:1.0.0"), [name])


class Gradle(Maven):
    program, result = "gradle", "build/libs/app.jar"

    def equip(self):
        maven.equip(self.trial, self.upstream.url)
        self.verb = "jar --configuration-cache"

    def use(self, name):
        pause = f"doLast {{ new ProcessBuilder('{self.pause}').start().waitFor() }}"
        more = f"tasks.register('pause') {{ dependsOn 'classes'; {pause} }}\njar.dependsOn 'pause'"
        maven.gradle_project(self.project, [f"'{GROUP}:{name}:1.0.0'"], more=more)
        write(self.project / "src/main/java/App.java", f"class App {{ lib.{name} field; }}")


JAVAC = f"{maven.java()}c"


@pytest.fixture
def build(request, site, tmp_path):
    with (made := request.param(site, tmp_path / "machine")).trial.stack:
        yield made


def each(*kinds):
    return pytest.mark.parametrize("build", kinds, indirect=True)


@each(Cargo, Go, Maven)
def test_a_late_stop_ends_the_build(build):
    build.is_refused(build.stopped_during(build.program, *build.verb.split()))


@each(Cargo, Go)
def test_a_late_stop_ends_a_build_from_vendored_sources(build):
    build.vendor()
    build.is_refused(build.stopped_during(build.program, "run", *["."] * (type(build) is Go)))


@each(Cargo, Go)
def test_a_late_stop_ends_a_later_build_that_a_script_starts_by_its_path(build):
    """The first command has had every folder cleared."""
    first = "fetch" if type(build) is Cargo else "list -deps"
    script = f"{build.by_path} {first}; {build.by_path} {build.verb}; exit $?"
    build.is_refused(build.stopped_during("sh", "-c", script))


@each(Cargo, Go, Maven, Gradle)
def test_a_script_may_repair_the_stopped_build_and_build_again(build):
    sources = ["Cargo.toml", "go.mod", "main.go", "pom.xml", "build.gradle", "src"]
    build.use(build.other)
    kept = [it for it in sources if (build.project / it).exists()]
    build.trial.plain("cp", "-r", *kept, build.trial.dist)
    build.use(build.name)
    run, repair = f"{build.by_path} {build.verb}", f"rm armed; cp -r {build.trial.dist}/[!b]* ."
    repair += f"; cp {build.trial.dist}/build.gradle ." * (type(build) is Gradle)
    script = f"if {run} || [ -e {build.result} ]; then exit 9; fi; {repair}; {run}; exit $?"
    result = build.stopped_during("sh", "-c", script)
    assert result.returncode == 0 and (build.project / build.result).exists(), result.output


@each(Gradle)
def test_a_daemon_answers_only_for_its_current_build(build):
    words, result = ["gradle", *build.verb.split()], build.project / build.result
    build.use(build.other)
    build.trial.run(*words)
    result.unlink()
    build.use(build.name)
    unused = build.stopped_during(*words, stop=build.add(build.other))
    assert unused.returncode == 0 and result.exists(), unused.output


@each(Gradle)
def test_a_late_stop_ends_an_up_to_date_build_in_an_earlier_commands_daemon(build):
    words = ["gradle", *build.verb.split()]
    build.trial.run(*words)
    (build.project / build.result).unlink()
    build.is_refused(build.stopped_during(*words))


@each(Go)
def test_a_build_that_was_in_its_last_step_still_fails_its_command(build):
    tool = build.trial.folder / "tool"
    tool.write_text(tool.read_text().replace('" -p main "', '"/link -o "'))
    result = build.stopped_during("sh", "-c", f"{build.by_path} build; exit $?")
    assert result.returncode == 3 and f"refused {build.victim}" in result.stderr, result.output
