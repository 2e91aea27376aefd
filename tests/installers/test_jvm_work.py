"""Real Maven and Gradle publish to the agent, and build with what was published."""

import hashlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import maven
from tests.support.cluster import eventually, running_cluster
from tests.support.maven import GROUP, Repository, element, needing, write
from tests.support.paths import REASON, Trial

CENTRAL = "https://repo.maven.apache.org/maven2"  # for which the agent answers, and asks nobody
PUBLISHING = """
apply plugin: 'maven-publish'
group = 'org.example'
version = property('release')
java { withSourcesJar() }
publishing {
  publications { library(MavenPublication) { from components.java } }
  repositories { maven {
    url = "$agent/maven"; allowInsecureProtocol = true
    credentials { username = 'any'; password = token }
  } }
}
"""


@pytest.fixture
def trial(tmp_path):
    with Repository(tmp_path / "central").with_plugins().served() as central:
        options = {"mirrors": 1, "workers": 1, "upstream": f"maven={central.url}"}
        with running_cluster(tmp_path, **options) as cluster:
            trial = Trial(cluster, tmp_path / "machine", "maven")
            trial.central, trial.token = central, cluster.admin_config.token
            with trial.stack:
                yield trial


def published(trial, target):
    folder = trial.dist / hashlib.sha256(target.encode()).hexdigest()
    trial.keel("fetch", "--to", folder, f"{GROUP}:{target}")
    return {it.name: it.read_bytes() for it in folder.iterdir()}


def test_maven_deploys_releases_and_snapshots(trial):
    login = f"<id>keel</id><username>any</username><password>{trial.token}</password>"
    maven.equip(trial, CENTRAL, f"<servers><server>{login}</server></servers>")
    write(trial.user / ".mavenrc", f'MAVEN_OPTS="{trial.env["MAVEN_OPTS"]}"\n')
    where = f"<repository><id>keel</id><url>{trial.agent}/maven</url></repository>"
    more = f"{maven.building()}<distributionManagement>{where}</distributionManagement>"
    modules = "<packaging>pom</packaging><modules><module>lib</module></modules>"
    library, user = trial.project / "library", trial.project / "user"

    def deploy(version, name):
        write(library / "pom.xml", maven.pom(f"top:{version}", modules + more))
        parent = element("parent", f"top:{version}")
        write(library / "lib/pom.xml", maven.pom("lib:", parent))
        source = write(library / "lib/src/main/java/lib/It.java", "package lib; class It {}")
        write(source.with_name(f"{name}.java"), f"package lib; public class {name} {{}}")
        trial.run("mvn", "-B", "deploy", "-Dmaven.install.skip", cwd=library)

    source = maven.taking_from(f"{trial.agent}/maven")
    deploy("1.0", "First")
    built = (library / "lib/target/lib-1.0.jar").read_bytes()
    assert published(trial, "lib:1.0")["lib-1.0.jar"] == built
    deploy("2-SNAPSHOT", "Second")
    deploy("2-SNAPSHOT", "Third")
    maven.maven_project(user, needing("lib:[1.1,)") + source, ["Third"])
    said = trial.run("mvn", "-B", "compile", cwd=user).stdout
    assert "-2.jar" in said
    trial.keel("hold", "--reason", REASON, f"{GROUP}:lib:2-SNAPSHOT")
    maven.maven_project(user, needing("lib:2-SNAPSHOT") + source, ["Third"])
    result = trial.run("mvn", "-B", "-o", "compile", cwd=user, code=3)
    assert f"held ({REASON}" in result.stderr and "lib@2-2" in result.stderr


def test_gradle_publishes_with_its_metadata_and_takes_plugins(trial):
    maven.equip(trial, CENTRAL)
    library, user = trial.project / "library", trial.project / "user"
    maven.gradle_project(library, [], "mavenCentral()", PUBLISHING)
    write(library / "settings.gradle", "rootProject.name = 'lib'")
    write(library / "gradle.properties", f"agent={trial.agent}\ntoken={trial.token}\n")
    for version, text in (("1.0", "first"), ("2-SNAPSHOT", "second"), ("2-SNAPSHOT", "third")):
        write(library / "src/main/resources/text", text)
        trial.run("gradle", "publish", f"-Prelease={version}", cwd=library)
    ends = ["-sources.jar", ".jar", ".module", ".pom"]
    assert sorted(published(trial, "lib:1.0")) == [f"lib-1.0{it}" for it in ends]

    tool = trial.central.add("tool")
    maven.gradle_project(user, [f"'{GROUP}:lib:2-SNAPSHOT'"], "mavenCentral()")
    classpath = f"dependencies {{ classpath '{GROUP}:tool:1.+' }}"
    script = f"buildscript {{ repositories {{ gradlePluginPortal() }}; {classpath} }}\n"
    write(
        user / "settings.gradle",
        script + "println Class.forName('lib.tool', false, buildscript.classLoader)",
    )
    assert "class lib.tool" in trial.run("gradle", "gather", cwd=user).stdout
    (got,) = (user / "out").iterdir()
    assert got.read_bytes() == (library / "build/libs/lib-2-SNAPSHOT.jar").read_bytes()
    digest = hashlib.sha256(tool.with_suffix(".jar").read_bytes()).hexdigest()
    trial.cluster.revoke(f"sha256:{digest}", reason=REASON)
    assert REASON in trial.run("gradle", "gather", cwd=user, code=3).output


def test_what_maven_has_installed_comes_back_when_its_hold_ends(trial):
    maven.equip(trial, CENTRAL)
    maven.maven_project(trial.project, needing("renamed:1"), ["tool"])
    trial.publish(pom := Repository(trial.dist).add("tool"))
    names = f"-DgroupId={GROUP}", "-DartifactId=renamed", "-Dversion=1", "-Dpackaging=jar"
    trial.run("mvn", "install:install-file", f"-Dfile={pom.with_suffix('.jar')}", *names)
    digest = f"sha256:{hashlib.sha256(pom.with_suffix('.jar').read_bytes()).hexdigest()}"
    trial.keel("hold", "--reason", REASON, digest)
    assert f"held ({REASON}" in trial.run("mvn", "compiler:compile", code=3).stderr
    trial.keel("release", "--reason", "it is harmless", digest)
    trial.run("mvn", "compiler:compile")


def with_a_stopped_loser(trial):
    """`early` needs lib 1 and `later` needs lib 2, one step further down. `child` has a parent."""
    maven.equip(trial, (central := trial.central).url)
    central.add("lib", "1")
    central.add("lib", "2")
    central.add("early", "1", needing("lib:1"))
    central.add("late", "1", needing("lib:2"))
    central.add("later", "1", needing("late:1"))
    central.add("parent", "1", "<packaging>pom</packaging>")
    central.add("child", "1", element("parent", "parent:1"))
    trial.cluster.keel("fetch", "--to", trial.dist, f"{GROUP}:lib:1", f"{GROUP}:parent:1")
    trial.cluster.revoke(f"{GROUP}:lib:1", f"{GROUP}:parent:1", reason=REASON)


def test_maven_does_without_a_stopped_version_that_loses(trial):
    def build(*names, more="", code):
        maven.maven_project(trial.project, needing("early:1", *names) + more, ["lib"])
        return trial.run("mvn", "-B", "compiler:compile", code=code).stderr

    with_a_stopped_loser(trial)
    build("lib:2", code=0)
    said = build(code=3)
    assert f"lib@1: revoked ({REASON}" in said
    rule = said.partition("next: add `")[2].partition("`")[0].replace("VERSION", "2")
    build(more=rule, code=0)
    assert f"parent@1: revoked ({REASON}" in build("child:1", more=rule, code=3)
    trial.central.add("importer", "1", maven.managing(maven.importing("lib:1")))
    assert f"lib@1: revoked ({REASON}" in build("importer:1", more=rule, code=3)
    trial.central.add("all", "1", needing(element("dependency", "parent:1", "<type>pom</type>")))
    assert f"parent@1: revoked ({REASON}" in build("all:1", more=rule, code=3)


def test_gradle_does_without_a_stopped_version_that_loses(trial):
    def build(*names, code):
        maven.gradle_project(trial.project, [f"'{GROUP}:{it}:1'" for it in names])
        return trial.run("gradle", "gather", code=code).output

    with_a_stopped_loser(trial)
    build("early", "later", code=0)
    assert [it.name for it in trial.project.glob("out/lib-*")] == ["lib-2.jar"]
    assert f"lib@1: revoked ({REASON}" in build("early", code=3)
    assert f"parent@1: revoked ({REASON}" in build("child", code=3)


def test_gradle_is_refused_only_what_it_takes_from_a_file_repository(trial):
    maven.equip(trial, CENTRAL)
    vendor = Repository(trial.project / "vendor")
    poms = [vendor.add(name, "1") for name in ("lib", "other", "unused")]
    poms.append(vendor.add("parent", "1", "<packaging>pom</packaging>"))
    vendor.add("child", "1", element("parent", "parent:1"))
    trial.publish(*poms)
    trial.cluster.revoke(f"{GROUP}:unused:1", f"{GROUP}:parent:1", reason=REASON)

    def build(name, *arguments, more="", code):
        where = maven.gradle_repository("uri('vendor')")
        # It is not fetched ahead, so no eviction makes Gradle forget its configuration.
        maven.gradle_project(trial.project, [f"'{GROUP}:' + '{name}:1'"], where, more)
        return trial.run("gradle", "gather", *arguments, code=code).output

    build("lib", "--configuration-cache", code=0)
    assert (trial.project / "out/lib-1.jar").exists()
    trial.cluster.revoke(f"{GROUP}:lib:1", reason=REASON)
    said = build("lib", "--configuration-cache", code=3)
    assert f"lib@1: revoked ({REASON}" in said, said
    assert f"parent@1: revoked ({REASON}" in build("child", code=3)
    detached = f"configurations.detachedConfiguration(dependencies.create('{GROUP}:lib:1')).files"
    assert f"lib@1: revoked ({REASON}" in build("other", more=f"{detached}*.bytes", code=3)

    marked = vendor.add("marked", "1", "<!-- do_not_remove: published-with-gradle-metadata -->")
    variant = {"name": "all", "attributes": {"org.gradle.usage": "java-runtime"}}
    variant["files"] = [{"name": "lib-1.jar", "url": "../../lib/1/lib-1.jar"}]
    module = {"formatVersion": "1.1", "variants": [variant]}
    write(marked.with_suffix(".module"), json.dumps(module))
    assert f"lib@1: revoked ({REASON}" in build("marked", code=3)


def test_a_stop_leaves_gradle_builds_of_other_versions_whole(trial):
    maven.equip(trial, trial.central.url)
    trial.env["GRADLE_ENCRYPTION_KEY"] = "MDEyMzQ1Njc4OWFiY2RlZg=="  # so no key lies in the cache
    waiting = """
        tasks.register('slow') { doLast {
          configurations.runtimeClasspath.files; file('began').text = ''
          while (!file('done').exists()) sleep(100)
        } }
        gather.dependsOn 'slow'
    """
    for version in ("1", "2"):
        trial.central.add("lib", version)
    # The name is split so that it is not fetched ahead.
    for name, version, more in (("running", 1, waiting), ("cached", 1, ""), ("stopped", 2, "")):
        maven.gradle_project(trial.project / name, [f"'{GROUP}:' + 'lib:{version}'"], more=more)

    def gathered(name, *options, code=0):
        shutil.rmtree(out := trial.project / name / "out", ignore_errors=True)
        trial.run("gradle", "gather", *options, cwd=out.parent, code=code)
        return [it.name for it in out.glob("*")]

    assert gathered("stopped", "--configuration-cache") == ["lib-2.jar"]
    assert gathered("cached", "--configuration-cache") == ["lib-1.jar"]
    with ThreadPoolExecutor() as threads:
        running = threads.submit(gathered, "running")
        try:
            eventually((trial.project / "running/began").exists, 300)
            trial.cluster.revoke(f"{GROUP}:lib:2", reason=REASON)
            trial.run("true")
        finally:
            write(trial.project / "running/done", "")
    assert running.result() == gathered("cached", "--configuration-cache") == ["lib-1.jar"]
    assert not gathered("stopped", "--configuration-cache", code=3)


def test_gradle_still_gets_what_is_no_package_from_other_hosts(trial):
    maven.equip(trial, CENTRAL)
    tool = maven.jar(trial.dist / "v1/node-v1-linux.zip", {"bin/node": ""})
    write(trial.dist / "shared.gradle", "println 'applied'")
    url = trial.serve(trial.dist)
    more = f"""
        repositories {{ ivy {{
          url = '{url}'; allowInsecureProtocol = true; metadataSources {{ artifact() }}
          patternLayout {{ artifact 'v[revision]/[artifact]-v[revision]-linux.[ext]' }}
        }} }}
        apply from: resources.text.fromInsecureUri('{url}/shared.gradle').asFile()
    """
    maven.gradle_project(trial.project, ["'org.nodejs:node:1@zip'"], "", more)
    assert "applied" in trial.run("gradle", "gather").stdout
    assert [it.read_bytes() for it in trial.project.glob("out/*")] == [tool.read_bytes()]


def test_maven_fails_if_it_has_copied_a_stopped_file_that_nothing_announced(trial):
    """Only a library's POM names the `file:` repository, and the project lies in that folder."""
    maven.equip(trial, trial.central.url)
    trial.allow_unknown_files()
    hidden = Repository(trial.project).add("hidden")
    where = maven.taking_from(trial.project.as_uri())
    trial.central.add("top", more=needing("hidden:1.0.0") + where)
    maven.maven_project(trial.project, needing("top:1.0.0"), ["hidden"])
    trial.run("mvn", "-B", "compiler:compile")
    digest = hashlib.sha256(hidden.with_suffix(".jar").read_bytes()).hexdigest()
    trial.cluster.revoke(f"sha256:{digest}", reason=REASON, code=None)
    assert REASON in trial.run("mvn", "-B", "compiler:compile", code=3).stderr


@pytest.mark.parametrize("named_in", ["library", "parent", "parent's property"])
def test_maven_compiles_against_no_stopped_jar_from_a_librarys_folder(trial, named_in):
    maven.equip(trial, trial.central.url)
    trial.allow_unknown_files()
    hidden, url = Repository(trial.dist).add("hidden"), trial.dist.as_uri()
    inherited, own = {
        "library": ("", maven.taking_from(url)),
        "parent": (maven.taking_from(url), ""),
        "parent's property": (
            f"<properties><at>{url}</at></properties>",
            maven.taking_from("${at}"),
        ),
    }[named_in]
    trial.central.add("base", "1", f"<packaging>pom</packaging>{inherited}")
    trial.central.add("top", more=element("parent", "base:1") + needing("hidden:1.0.0") + own)
    maven.maven_project(trial.project, needing("top:1.0.0"), ["hidden"])
    trial.run("mvn", "-B", "compiler:compile")
    (compiled := trial.project / "target/classes/App.class").unlink()
    digest = hashlib.sha256(hidden.with_suffix(".jar").read_bytes()).hexdigest()
    trial.cluster.revoke(f"sha256:{digest}", reason=REASON, code=None)
    result = trial.run("mvn", "-B", "compiler:compile", code=None)
    assert result.returncode and REASON in result.output and not compiled.exists()


def test_gradle_builds_with_plugins_and_libraries_of_its_own(trial):
    """An included build runs tasks twice: for its plug-in, and for its library."""
    maven.equip(trial, CENTRAL)
    maven.gradle_project(trial.project, ["'own:logic'"], "", "apply from: 'more.gradle'")
    script = (trial.project / "build.gradle").read_text()
    write(trial.project / "build.gradle", script.replace("plugins {", "plugins { id 'own';"))
    write(trial.project / "more.gradle", "tasks.register('absent') { onlyIf { false } }")
    included = "includeBuild 'logic'"
    write(trial.project / "settings.gradle", f"pluginManagement {{ {included} }}\n{included}")
    for folder in ("logic", "buildSrc"):
        plugin = "plugins { id 'groovy-gradle-plugin' }\ngroup = 'own'"
        write(trial.project / folder / "build.gradle", plugin)
    write(trial.project / "logic/settings.gradle", "")
    write(trial.project / "logic/src/main/groovy/own.gradle", "")
    write(trial.project / "src/main/java/App.java", "class App {}")
    command = "gradle", "build", "gather", "absent", "--configuration-cache"
    trial.run(*command)
    assert (trial.project / "out/logic.jar").exists()
    said = trial.run(*command).stdout
    assert "entry reused" in said and "compileJava UP-TO-DATE" in said


def test_a_program_keeps_the_security_settings_that_it_names_before_java_opts(trial):
    maven.equip(trial, CENTRAL)
    more = """
        apply plugin: 'application'
        compileJava.options.release = 17
        application.mainClass = 'App'
        application.applicationDefaultJvmArgs = ['-Djava.security.properties=own.security']
    """
    maven.gradle_project(trial.project, [], "", more)
    say = 'System.out.print(java.security.Security.getProperty("own"));'
    main = f"class App {{ public static void main(String[] words) {{ {say} }} }}"
    write(trial.project / "src/main/java/App.java", main)
    write(trial.project / "own.security", "own=kept")
    trial.run("gradle", "installDist")
    (script,) = trial.project.glob("build/install/*/bin/*[!t]")
    env = {"JAVA_HOME": str(maven.java().resolve().parents[1])}
    assert trial.run(script, env=env).stdout == "kept"


UNPACKING = """
import org.gradle.api.artifacts.transform.*
abstract class Copying implements TransformAction<TransformParameters.None> {
  @InputArtifact abstract Provider<FileSystemLocation> getInput()
  void transform(TransformOutputs to) { to.file('size').text = input.get().asFile.bytes.length }
}
def kind = Attribute.of('artifactType', String)
dependencies.registerTransform(Copying) {
  from.attribute(kind, 'jar'); to.attribute(kind, 'made')
}
tasks.register('unpack', Sync) {
  def incoming = configurations.runtimeClasspath.incoming
  from incoming.artifactView { attributes.attribute(kind, 'made') }.files
  into 'out'
}
"""
WAITING = """
def waiting = file('waiting'), go = file('go')
tasks.register('slow') { doLast { waiting.text = ''; while (!go.exists()) sleep(100) } }
tasks.named('gather') { dependsOn 'slow' }
"""


def test_gradle_takes_no_cached_transform_of_a_stopped_local_jar(trial):
    maven.equip(trial, trial.central.url)
    trial.publish((local := Repository(trial.folder / "local")).add(trial.name))
    needed = f"{GROUP}:{trial.name}:1.0.0"
    maven.gradle_project(
        trial.project, [repr(needed)], f"maven {{ url = '{local.folder}' }}", UNPACKING
    )
    trial.run("gradle", "unpack")
    shutil.rmtree(trial.project / "out")
    trial.cluster.revoke(needed, reason=REASON)
    assert REASON in trial.run("gradle", "unpack", code=3).stderr
    assert not (trial.project / "out/size").exists()


def test_gradle_fails_for_a_jar_that_a_stop_takes_out_between_two_tasks(trial):
    maven.equip(trial, trial.central.url)
    trial.central.add(trial.name)
    needed = f"{GROUP}:{trial.name}:1.0.0"
    maven.gradle_project(trial.project, [repr(needed)], more=WAITING)
    with ThreadPoolExecutor() as threads:
        build = threads.submit(trial.run, "gradle", "--configuration-cache", "gather", code=None)
        try:
            eventually(lambda: build.done() or (trial.project / "waiting").exists(), 300)
            trial.cluster.keel("hold", needed, "--reason", REASON)
            eventually(lambda: not [*trial.home.glob(f"run/caches/**/{trial.name}-1.0.0.jar")])
            trial.cluster.keel("release", needed)
            trial.run("sleep", "3")  # in which the build's gate hears of that
        finally:
            (trial.project / "go").touch()
        assert build.result().returncode and "stopped" in build.result().output


@pytest.mark.parametrize(
    "start", ["GRADLE_USER_HOME=~/.gradle GRADLE_OPTS=-Xmx128m {0}", "{0} -g ~/.gradle"]
)
def test_a_gradle_with_a_home_of_its_own_is_not_up_to_date_with_a_stopped_jar(trial, start):
    maven.equip(trial, trial.central.url)
    trial.central.add(trial.name)
    needed = f"{GROUP}:{trial.name}:1.0.0"
    maven.gradle_project(trial.project, [repr(needed)])
    script = f"{start.format(trial.folder / 'bin/gradle')} gather"
    trial.plain("sh", "-c", script)  # which leaves a daemon outside the gate
    trial.run("sh", "-c", script)
    trial.cluster.revoke(needed, reason=REASON)
    assert REASON in trial.run("sh", "-c", script, code=3).stderr
