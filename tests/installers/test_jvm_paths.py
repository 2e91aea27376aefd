"""Each way in which Maven and Gradle could bring in a revoked file, with its control run.

A JVM is slow to start, so one machine plays several of an installer's paths, each with its own
package: while it is allowed, without fresh metadata, once it is revoked, and without `keel run`.
"""

import hashlib
import json
import shlex
import shutil
from functools import partial
from typing import NamedTuple

import pytest

from tests.support import maven
from tests.support.cluster import running_cluster
from tests.support.maven import GROUP, Repository, element, needing, write
from tests.support.paths import REASON, Trial, only, record

MAX_AGE = 30
MACHINES = 6  # for each installer
PATHS = []


def path(function):
    PATHS.append(function)
    return function


class Attempt(NamedTuple):
    command: list
    warms: bool = False  # the control needs a run before the revocation too
    first: list | None = None  # that run's command, if it is another


class Build:
    """A project that needs the package `name`, as a dependency of the package `top`."""

    def __init__(self, trial, central, installer, name):
        self.trial, self.central, self.installer, self.name = trial, central, installer, name
        self.folder, self.top = trial.project / name, f"{name}top"
        self.is_maven = installer == "mvn"
        self.task = ["-B", "compiler:compile"] if self.is_maven else ["gather"]
        self.command = [installer, *self.task]
        self.pom = central.add(name)
        self.jar = self.pom.with_suffix(".jar")
        central.add(self.top, more=needing(f"{name}:1.0.0"))

    def project(self, repository=None, more=""):
        if self.is_maven:
            more += maven.taking_from(repository) if repository else ""
            maven.maven_project(self.folder, needing(f"{self.top}:1.0.0") + more, [self.name])
        else:
            where = maven.gradle_repository(f"uri('{repository}')" if repository else "central")
            maven.gradle_project(self.folder, [f"'{GROUP}:{self.top}:1.0.0'"], where, more)

    def copy_to(self, folder):
        for name in (self.name, self.top):
            shutil.copytree(self.central.at(name), Repository(folder).at(name))
        return folder

    def other_url(self):
        other = Repository(self.copy_to(self.folder.with_name(f"{self.name}-other")))
        return self.trial.stack.enter_context(other.served()).url

    def on_own_classpath(self, block, url):
        """A Gradle script that gathers the package from the classpath which that block gives it."""
        return (
            f"{block} {{ repositories {{ {maven.gradle_repository(repr(url))} }}\n"
            f"  dependencies {{ classpath '{GROUP}:{self.top}:1.0.0' }} }}\n"
            f"def jars = {block}.configurations.classpath.files\n"
            "gradle.rootProject { it.afterEvaluate { it.tasks.gather.from(jars) } }\n"
        )

    def renamed_jar(self):
        (self.folder / "libs").mkdir(parents=True)
        return shutil.copy(self.jar, self.folder / "libs/other-2.jar")

    def from_a_script(self, *more):
        program = maven.MVN if self.is_maven else maven.GRADLE
        write(self.folder / f"{self.installer}w", f'#!/bin/sh\nexec {program} "$@"\n')
        return ["sh", "-c", f"./{self.installer}w {shlex.join([*self.task, *more])}; exit $?"]

    def run(self, command, keel=True):
        """Its result, and whether it got the package."""
        for each in ("target", "out"):
            shutil.rmtree(self.folder / each, ignore_errors=True)
        run = self.trial.run if keel else self.trial.plain
        result = run(*command, cwd=self.folder, code=None)
        copies = [it.read_bytes() for it in self.folder.glob("out/*")]
        compiled = (self.folder / "target/classes/App.class").exists()
        return result, compiled or self.jar.read_bytes() in copies


@path
def warm_cache(build):
    """Warm cache."""
    build.project()
    return Attempt(build.command, warms=True)


@path
def offline(build):
    """Offline."""
    build.project()
    return Attempt([*build.command, "--offline"], warms=True, first=build.command)


@path
def own_cache(build):
    """A cache named on the command line, and filled without keel."""
    build.project()
    home = build.trial.user
    named = f"-Dmaven.repo.local={home}/.m2/repository" if build.is_maven else f"-g={home}/.gradle"
    command = [*build.command, *([named] if build.is_maven else named.split("="))]
    assert build.run(command, keel=False)[1]
    return Attempt(command)


@path
@only("gradle")
def locked(build):
    """A lockfile."""
    build.project(more="dependencyLocking { lockAllConfigurations() }")
    return Attempt(build.command, first=[*build.command, "--write-locks"])


@path
def other_repository(build):
    """Another repository in the project."""
    build.project(build.other_url())
    return Attempt(build.command)


@path
@only("mvn")
def dependencys_repository(build):
    """A repository that only a dependency's POM names."""
    url = build.other_url()
    build.central.add(build.top, more=needing(f"{build.name}:1.0.0") + maven.taking_from(url))
    build.project()
    return Attempt(build.command)


@path
def file_repository(build):
    """A `file:` repository."""
    build.copy_to(build.folder / "vendor")
    build.project("file://${project.basedir}/vendor" if build.is_maven else "vendor")
    return Attempt(build.command)


@path
@only("gradle")
def flat_folder(build):
    """A renamed jar in a `flatDir`."""
    build.renamed_jar()
    maven.gradle_project(build.folder, ["':other:2'"], "flatDir { dirs 'libs' }")
    return Attempt(build.command)


@path
def local_jar(build):
    """A renamed jar in the scope `system`, or in `fileTree` with the configuration cached."""
    build.renamed_jar()
    if not build.is_maven:
        maven.gradle_project(build.folder, ["fileTree('libs')"], "")
        return Attempt([*build.command, "--configuration-cache"])
    where = "<scope>system</scope><systemPath>${basedir}/libs/other-2.jar</systemPath>"
    local = needing(element("dependency", "other:2", where))
    maven.maven_project(build.folder, local, [build.name])
    return Attempt(build.command)


@path
@only("mvn")
def installed(build):
    """A renamed copy that `mvn install:install-file` has put into the cache."""
    maven.maven_project(build.folder, needing("other:2"), [build.name])
    names = f"-DgroupId={GROUP}", "-DartifactId=other", "-Dversion=2", "-Dpackaging=jar"
    install = ["install:install-file", f"-Dfile={build.jar}", *names]
    build.trial.run(*build.command[:2], *install, cwd=build.folder)
    build.trial.plain(*build.command[:2], *install, cwd=build.folder)
    return Attempt(build.command)


@path
def own_proxy(build):
    """A proxy in the installer's own settings."""
    build.project()
    host, port = build.central.url.split("/")[2].split(":")
    if not build.is_maven:
        lines = f"proxyHost={host}", f"proxyPort={port}", "nonProxyHosts=127.*"
        write(
            build.folder / "gradle.properties", "".join(f"systemProp.http.{it}\n" for it in lines)
        )
        return Attempt(build.command)
    proxy = f"<proxies><proxy><host>{host}</host><port>{port}</port></proxy></proxies></settings>"
    usual = (build.trial.user / ".m2/settings.xml").read_text()
    write(build.folder / "settings.xml", usual.replace("</settings>", proxy))
    return Attempt([*build.command, "-s", "settings.xml"])


@path
def by_its_path(build):
    """A wrapper that a script starts."""
    build.project()
    return Attempt(build.from_a_script(), warms=True)


@path
def local_jar_by_its_path(build):
    """A renamed jar, with a wrapper that a script starts."""
    local_jar(build)
    return Attempt(build.from_a_script())


@path
def own_cache_by_its_path(build):
    """A cache named on the command line of a wrapper that a script starts."""
    named = own_cache(build).command[len(build.command) :]
    return Attempt(build.from_a_script(*named))


@path
def replaced_options(build):
    """A wrapper in a script that replaces `MAVEN_OPTS`, or `GRADLE_OPTS` and Gradle's home."""
    build.project(build.central.url)
    options = shlex.quote(build.trial.env["MAVEN_OPTS"])
    variables = f"MAVEN_OPTS={options} GRADLE_OPTS={options} GRADLE_USER_HOME=$PWD/home"
    *shell, script = build.from_a_script(*["--no-daemon"] * (not build.is_maven))
    return Attempt([*shell, f"export {variables}; {script}"])


@path
@only("mvn")
def last_options(build):
    """An exemption from proxies, and a cache, in `_JAVA_OPTIONS`."""
    build.project()
    options = f"-Dhttp.nonProxyHosts=127.* -Dmaven.repo.local={build.trial.user}/.m2/repository"
    return Attempt(["env", f"_JAVA_OPTIONS={options}", *build.command], warms=True)


@path
@only("mvn")
def head_cache(build):
    """A cache in `maven.repo.local.head`, or in quotes in `.mvn/maven.config`."""
    build.project()
    own = f"{build.trial.user}/.m2/repository"
    assert build.run(build.command, keel=False)[1]
    write(build.folder / ".mvn/maven.config", f'"-Dmaven.repo.local={own}"\n')
    return Attempt([*build.command, f"-Dmaven.repo.local.head={own}"])


@path
@only("mvn")
def named_settings(build):
    """A proxy in settings that `.mvn/maven.config` names by a property."""
    own_proxy(build)
    write(build.folder / ".mvn/maven.config", "--settings\n${session.rootDirectory}/settings.xml\n")
    # The proxy is a plain server, so the control can only take it from its cache.
    assert build.run([*build.command, "-s", build.trial.user / ".m2/settings.xml"], keel=False)[1]
    return Attempt(build.command)


@path
@only("mvn")
def profile_repository(build):
    """A `file:` repository whose address is a profile's property."""
    build.copy_to(build.folder / "vendor")
    where = "<properties><where>file://${basedir}/vendor</where></properties>"
    build.project("${where}", f"<profiles><profile><id>ci</id>{where}</profile></profiles>")
    return Attempt([*build.command, "-Pci"])


@path
@only("mvn")
def dependencys_jar(build):
    """A renamed jar that only a dependency's POM names, in the scope `system`."""
    build.renamed_jar()
    folder = f"<properties><libs>{build.folder}/libs</libs></properties>"
    build.central.add(parent := f"{build.name}parent", "1", f"<packaging>pom</packaging>{folder}")
    where = "<scope>system</scope><systemPath>${libs}/other-2.jar</systemPath>"
    local = needing(element("dependency", "other:2", where))
    build.central.add(build.top, more=element("parent", f"{parent}:1") + local)
    build.project()
    return Attempt(build.command)


@path
def wrappers_distribution(build):
    """The distribution that a wrapper has kept."""
    build.project()
    build.central.add(build.top, files={f"lib/{build.name}.class": maven.class_file(build.name)})
    if not build.is_maven:
        shutil.copy(build.jar, write(build.folder / "kept/mark", ""))
        build.project(more="gather.from 'kept'")
    name = ".mvn/wrapper/maven" if build.is_maven else "gradle/wrapper/gradle"
    url = f"{build.central.url}/{build.jar.relative_to(build.central.folder)}".replace(":", "\\:")
    write(build.folder / f"{name}-wrapper.properties", f"distributionUrl={url}\n")
    # The JVM gets what a real wrapper's has: its home among the downloads, or the wrapper's jar.
    (kept := write(build.folder / "wrapper/dists/mark", "").with_name("it")).symlink_to(
        maven.home("mvn")
    )
    start = f"JAVA_HOME={maven.java().resolve().parents[1]} exec {kept}/bin/mvn"
    if not build.is_maven:
        start = f'JAVA_OPTS="-cp $PWD/{name}-wrapper.jar" exec {maven.GRADLE}'
    write(build.folder / f"{build.installer}w", f'#!/bin/sh\n{start} "$@"\n')
    return Attempt([f"./{build.installer}w", *build.task])


@path
@only("gradle")
def wrappers_home(build):
    """A home that the wrapper takes from `gradle.properties`."""
    build.project(build.central.url)
    write(build.folder / "gradle.properties", "systemProp.gradle.user.home=home\n")
    # As the real one does, it sets that property last.
    start = f'GRADLE_OPTS="$GRADLE_OPTS -Dgradle.user.home=$PWD/home" exec {maven.GRADLE} "$@"'
    write(build.folder / "gradlew", f"#!/bin/sh\n{start}\n")
    return Attempt(["./gradlew", "--no-daemon", *build.task])


@path
@only("gradle")
def init_script(build):
    """The repository of an init script's own classpath."""
    maven.gradle_project(build.folder, [], "")
    write(build.folder / "company.gradle", build.on_own_classpath("initscript", build.other_url()))
    return Attempt([*build.command, "-I", "company.gradle"])


@path
@only("gradle")
def applied_script(build):
    """The repository of an applied script's own classpath."""
    maven.gradle_project(build.folder, [], "", "apply from: 'tools.gradle'")
    write(build.folder / "tools.gradle", build.on_own_classpath("buildscript", build.other_url()))
    return Attempt(build.command)


@path
@only("gradle")
def scripts_folder(build):
    """A `file:` repository of an init script's own classpath, with the configuration cached."""
    maven.gradle_project(build.folder, [], "")
    script = build.on_own_classpath("initscript", build.copy_to(build.folder / "vendor").as_uri())
    # Under another extension, it is no archive among the task's inputs.
    copies = ".files.collect { jar -> new File(jar.path + '.copy').tap { it.bytes = jar.bytes } }"
    write(build.folder / "company.gradle", script.replace(".files", copies))
    return Attempt([*build.command, "-I", "company.gradle", "--configuration-cache"])


@path
@only("gradle")
def ivy(build):
    """An Ivy repository."""
    shutil.copy(build.jar, write(build.folder / f"ivy/{build.name}/1.0.0.jar", ""))
    where = (
        f"url = '{build.trial.serve(build.folder / 'ivy')}'; allowInsecureProtocol = true\n"
        "patternLayout { artifact '[module]/[revision].[ext]' }; metadataSources { artifact() }"
    )
    maven.gradle_project(build.folder, [f"'{GROUP}:{build.name}:1.0.0'"], f"ivy {{ {where} }}")
    return Attempt(build.command)


@path
@only("gradle")
def moved_repository(build):
    """A repository of the settings that an init script moves to a folder."""
    maven.gradle_project(build.folder, [f"'{GROUP}:' + '{build.top}:1.0.0'"], "")
    sources = f"repositories {{ {maven.gradle_repository(repr(build.central.url))} }}"
    write(build.folder / "settings.gradle", f"dependencyResolutionManagement {{ {sources} }}")
    moving = f"each {{ it.url = '{build.copy_to(build.folder / 'vendor').as_uri()}' }}"
    script = f"settingsEvaluated {{ it.dependencyResolutionManagement.repositories.{moving} }}"
    write(build.folder / "mirror.gradle", script)
    return Attempt([*build.command, "-I", "mirror.gradle"])


@path
@only("gradle")
def exempting_build(build):
    """An exemption from proxies that the build itself sets."""
    build.project(more="System.setProperty('http.nonProxyHosts', '127.*')")
    return Attempt(build.command)


@path
@only("gradle")
def borrowed_jar(build):
    """Warm cache, with a jar that another module's metadata names as its own."""
    marked = "<!-- do_not_remove: published-with-gradle-metadata --><packaging>pom</packaging>"
    file = {"name": build.jar.name, "url": f"../../{build.name}/1.0.0/{build.jar.name}"}
    variant = {"name": "all", "attributes": {"org.gradle.usage": "java-runtime"}, "files": [file]}
    module = json.dumps({"formatVersion": "1.1", "variants": [variant]})
    maven.with_checksum(build.central.add(build.top, more=marked).with_suffix(".module"), module)
    build.project()
    return Attempt(build.command, warms=True)


@path
@only("gradle")
def subprojects_jar(build):
    """A renamed jar that a subproject depends on, and a task copies by itself."""
    build.renamed_jar()
    copying = "doLast { project.copy { from project.configurations.runtimeClasspath; into 'out' } }"
    task = f"tasks.register('copied') {{ dependsOn ':store:jar'; {copying} }}"
    maven.gradle_project(build.folder, ["project(':store')"], "", task)
    write(build.folder / "settings.gradle", "include 'store'")
    own = "plugins { id 'java-library' }\ndependencies { runtimeOnly files('../libs/other-2.jar') }"
    write(build.folder / "store/build.gradle", own)
    return Attempt(["gradle", "copied"])


@path
@only("gradle")
def tasks_jar(build):
    """A renamed jar that is a task's input and no dependency, with the configuration cached."""
    build.renamed_jar()
    more = "tasks.register('more')\ngather.from(fileTree('libs') { builtBy 'more' })"
    maven.gradle_project(build.folder, [], "", more)
    return Attempt([*build.command, "--configuration-cache"])


@path
@only("gradle")
def unpacked_jar(build):
    """A renamed jar that a task unpacks with `zipTree`."""
    build.renamed_jar()
    again = "doLast { copy { from 'libs'; into 'out' } }"
    task = f"tasks.register('fat', Jar) {{ from zipTree('libs/other-2.jar'); {again} }}"
    maven.gradle_project(build.folder, [], "", f"{task}\nfat.outputs.upToDateWhen {{ false }}")
    return Attempt(["gradle", "fat"])


@pytest.mark.parametrize("share", range(MACHINES))
@pytest.mark.parametrize("installer", ["mvn", "gradle"])
def test_no_path_brings_in_a_revoked_file(tmp_path, installer, share):
    paths = [it for it in PATHS if installer in getattr(it, "only", [installer])][share::MACHINES]
    central = Repository(tmp_path / "central")
    if installer == "mvn":
        central.with_plugins()
    with central.served():
        options = {"mirrors": 1, "workers": 1, "signers": 1, "upstream": f"maven={central.url}"}
        with running_cluster(tmp_path, max_age=MAX_AGE, **options) as cluster:
            trial = Trial(cluster, tmp_path / "machine", "maven")
            with trial.stack:
                maven.equip(trial, central.url)
                _play(trial, central, installer, paths)


def _play(trial, central, installer, paths):
    cluster, plays = trial.cluster, []
    for each in paths:
        build = Build(trial, central, installer, each.__name__.replace("_", ""))
        plays.append((each, build, attempt := each(build)))
        for keel in (True, False)[: 1 + attempt.warms]:
            result, got = build.run(attempt.first or attempt.command, keel)
            assert result.returncode == 0 and got, f"valid work, {build.name}:\n{result.output}"
        if attempt.first:
            result, got = build.run(attempt.command)
            assert result.returncode == 0 and got, f"valid work, {build.name}:\n{result.output}"

    trial.refuse_while_stale([partial(build.run, it.command) for _, build, it in plays])

    cluster.keel("fetch", "--to", trial.dist, *(f"{GROUP}:{it[1].name}:1.0.0" for it in plays))
    cluster.revoke(*(f"{GROUP}:{build.name}:1.0.0" for _, build, _ in plays), reason=REASON)
    for each, build, attempt in plays:
        result, got = build.run(attempt.command)
        assert result.returncode != 0 and not got, f"{build.name} leaked:\n{result.output}"
        digest = hashlib.sha256(build.jar.read_bytes()).hexdigest()
        named = any(
            it in result.output for it in (f"{GROUP}/{build.name}@1.0.0", "other-2", digest)
        )
        assert REASON in result.output and named, f"{build.name}:\n{result.output}"
        result, got = build.run(attempt.command, keel=False)
        assert got, f"the control of {build.name} did not leak:\n{result.output}"
        outcomes = {"control": "leaks", "revoked": "refused", "stale": "refused"}
        record("maven", maven.column(installer), each, outcomes)
