"""What a stop does to Maven's and Gradle's builds that are up to date, or running."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import maven
from tests.support.cluster import eventually, running_cluster
from tests.support.maven import GROUP, Repository, needing, write
from tests.support.paths import REASON, Trial

WAITING = """
tasks.register('slow') {
  inputs.files configurations.runtimeClasspath
  doLast { file('waiting').text = ''; while (!file('go').exists()) sleep(100) }
}
tasks.named('gather') { dependsOn 'slow' }
"""


@pytest.fixture
def trial(tmp_path):
    with Repository(tmp_path / "central").with_plugins().served() as central:
        options = {"mirrors": 1, "workers": 1, "upstream": f"maven={central.url}"}
        with running_cluster(tmp_path, **options) as cluster:
            trial = Trial(cluster, tmp_path / "machine", "maven")
            trial.central = central
            with trial.stack:
                maven.equip(trial, central.url)
                yield trial


def test_a_maven_by_its_path_fails_for_a_stopped_jar_whatever_extensions_it_names(trial):
    trial.central.add(trial.name)
    maven.maven_project(trial.project, needing(f"{trial.name}:1.0.0"), [trial.name])
    own = f"maven.ext.class.path={maven.jar(trial.dist / 'own.jar', {'own': ''})}"
    mvn = f"{trial.folder}/bin/mvn -B compile"
    scripts = [
        f"{mvn} -D{own}",
        f"{mvn} --define {own}",
        f"MAVEN_ARGS=-D{own} {mvn}",
        f"MAVEN_OPTS=-Duser.home=$HOME MAVEN_DEBUG_OPTS= {mvn}",
        f"mkdir .mvn; echo -D{own} >.mvn/maven.config; {mvn}",
    ]
    said = trial.run("sh", "-c", f"{scripts[0]} -X").stdout
    assert "/own.jar" in said.partition("Populating class realm maven.ext")[2]
    trial.run("sh", "-c", scripts[3])
    trial.cluster.revoke(f"{GROUP}:{trial.name}:1.0.0", reason=REASON)
    for script in scripts:
        assert REASON in trial.run("sh", "-c", script, code=3).stderr, script


def test_a_maven_that_no_launcher_can_give_keels_extension_is_refused(trial):
    maven.maven_project(trial.project, "")
    write(trial.user / ".mavenrc", "MAVEN_OPTS=-Duser.home=$HOME MAVEN_DEBUG_OPTS=\n")
    assert "lost keel's options" in trial.run("mvn", "-B", "validate", code=3).stderr


def test_a_stopped_snapshot_leaves_gradle_its_fix_and_other_snapshots(trial):
    def publish(name, number):
        version = f"1-20240102.03040{number}-{number}"
        trial.publish(Repository(trial.dist).add(name, version))
        return version.encode()

    def cached(name):
        return [*trial.home.glob(f"run/caches/vetted/**/files-*/*/{name}/*/*/*.jar")]

    needed = {it: f"'{GROUP}:{it}:1-SNAPSHOT'" for it in ("bad", "good")}
    source, other = maven.gradle_repository(f"'{trial.agent}/maven'"), trial.folder / "other"
    maven.gradle_project(other, [needed["bad"]], source)
    maven.gradle_project(trial.project, [*needed.values()], source, WAITING)
    publish("bad", 1)
    good = publish("good", 1)
    trial.run("gradle", "gather", cwd=other)
    trial.cluster.revoke(f"{GROUP}:bad:1-SNAPSHOT", reason=REASON)
    trial.run("gradle", "gather", cwd=other, code=3)
    fixed = publish("bad", 2)

    trial.central.add(trial.name)
    maven.gradle_project(other, [f"'{GROUP}:{trial.name}:1.0.0'"])
    trial.run("gradle", "gather", cwd=other)
    with ThreadPoolExecutor() as threads:
        build = threads.submit(trial.run, "gradle", "gather")
        try:
            eventually(lambda: build.done() or (trial.project / "waiting").exists(), 300)
            assert cached(trial.name)
            trial.cluster.revoke(f"{GROUP}:{trial.name}:1.0.0", reason=REASON)
            eventually(lambda: not cached(trial.name))
            trial.run("true")
        finally:
            (trial.project / "go").touch()
        build.result()
    assert fixed in (trial.project / "out/bad-1-SNAPSHOT.jar").read_bytes()
    assert good in (trial.project / "out/good-1-SNAPSHOT.jar").read_bytes()
