"""Maven and Gradle in the scripts of CI jobs, which name repositories and write settings."""

import shutil
from urllib.parse import urlsplit

import pytest

from tests.support import maven
from tests.support.cluster import running_cluster
from tests.support.folder_proxy import FolderProxy
from tests.support.maven import GROUP, Repository, needing, write
from tests.support.paths import REASON, Trial
from tests.support.tools import GRADLE, MVN

pytestmark = pytest.mark.xdist_group("jvm-jobs")


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with Repository(tmp_path_factory.mktemp("central")).with_plugins().served() as central:
        options = {"mirrors": 1, "workers": 1, "upstream": f"maven={central.url}"}
        with running_cluster(tmp_path_factory.mktemp("keel"), **options) as cluster:
            yield cluster, central


@pytest.fixture
def trial(site, tmp_path):
    trial = Trial(site[0], tmp_path / "machine", "maven")
    trial.central = site[1]
    with trial.stack:
        maven.equip(trial, trial.central.url)
        # Only so does a Gradle daemon look for `mavenLocal()` in this machine's home.
        trial.env["JAVA_TOOL_OPTIONS"] = f"-Duser.home={trial.user}"
        maven.maven_project(trial.project, "")
        yield trial


def installing(trial, name):
    """Maven's words for installing lib 1-SNAPSHOT with a class of this name."""
    jar = maven.jar(trial.dist / f"{name}.jar", {f"lib/{name}.class": maven.class_file(name)})
    names = f"-DgroupId={GROUP} -DartifactId=lib -Dversion=1-SNAPSHOT -Dpackaging=jar"
    return f"-B install:install-file -Dfile={jar} {names}"


@pytest.mark.parametrize("named_in", ["an argument", "MAVEN_OPTS"])
def test_jobs_with_a_repository_each_do_not_share_what_they_install(trial, named_in):
    def mvn(job, words, code=0):
        option = f"-Dmaven.repo.local={trial.dist / job}"
        if named_in == "an argument":
            return trial.run("mvn", option, *words.split(), code=code)
        env = {"MAVEN_OPTS": f"{trial.env['MAVEN_OPTS']} {option}"}
        return trial.run("sh", "-c", f"{MVN} {words}", env=env, code=code)

    for job in ("first", "second"):
        mvn(job, installing(trial, job))
    trial.central.add(trial.name)
    maven.maven_project(trial.project, needing("lib:1-SNAPSHOT", f"{trial.name}:1.0.0"), ["first"])
    mvn("first", "-B compiler:compile")
    maven.maven_project(trial.project, needing(f"{trial.name}top:1.0.0"))
    trial.central.add(f"{trial.name}top", more=needing(f"{trial.name}:1.0.0"))
    trial.cluster.revoke(f"{GROUP}:{trial.name}:1.0.0", reason=REASON)
    assert REASON in mvn("first", "-B compiler:compile", code=3).output
    shutil.rmtree(trial.dist / "first")
    maven.maven_project(trial.project, needing("lib:1-SNAPSHOT"))
    assert "lib:jar:1-SNAPSHOT" in mvn("first", "-B compiler:compile", code=1).output


@pytest.mark.parametrize("removed", ["", "lib", "lib/1-SNAPSHOT"])
@pytest.mark.parametrize("named_in", ["an argument", "settings", "nothing"])
def test_cleaning_a_repository_undoes_its_installs(trial, named_in, removed):
    folder = trial.user / ".m2/repository" if named_in == "nothing" else trial.dist / "job"
    mvn = ["mvn", *[f"-Dmaven.repo.local={folder}"] * (named_in == "an argument")]
    if named_in == "settings":
        write(trial.user / ".m2/settings.xml", settings_with(trial, folder))
    trial.run(*mvn, *installing(trial, "own").split())
    maven.maven_project(trial.project, needing("lib:1-SNAPSHOT"), ["own"])
    trial.run(*mvn, "-B", "compiler:compile")
    shutil.rmtree(folder / GROUP.replace(".", "/") / removed)
    assert "lib:jar:1-SNAPSHOT" in trial.run(*mvn, "-B", "compiler:compile", code=1).output


def test_so_does_a_script_that_cleans_at_once_after_a_maven_by_its_path(trial):
    maven.maven_project(user := trial.dist / "m", needing("lib:1-SNAPSHOT"))
    once = f"{MVN} {installing(trial, 'own')}; rm -r {trial.user}/.m2/repository/*"
    result = trial.run("sh", "-ec", f"{once}; {once}; {MVN} -f {user} -B compiler:compile", code=1)
    assert "lib:jar:1-SNAPSHOT" in result.output


def test_an_install_lasts_as_without_keel_and_the_latest_counts(trial):
    trial.run("mvn", *installing(trial, "first").split())
    trial.plain("sh", "-c", "find ~/.m2/repository -exec touch -d '40 days ago' {} +")
    trial.run("mvn", *installing(trial, "second").split())
    trial.plain("sh", "-c", "find ~/.m2/repository -type f -mtime +30 -delete")
    maven.maven_project(trial.project, needing("lib:1-SNAPSHOT"), ["second"])
    trial.run("mvn", "-B", "compiler:compile")
    trial.plain("mvn", *installing(trial, "third").split())
    maven.maven_project(trial.project, needing("lib:1-SNAPSHOT"), ["third"])
    trial.run("mvn", "-B", "compiler:compile")


def test_the_users_list_of_versions_stays_whole_where_a_group_is_named_after_an_artifact(trial):
    def inner(version):
        words = installing(trial, "own").replace("1-SNAPSHOT", version)
        return words.replace(f"-DgroupId={GROUP}", f"-DgroupId={GROUP}.lib").split()

    trial.plain("mvn", *inner("1"))
    trial.run("mvn", *installing(trial, "own").split())
    trial.run("mvn", *inner("2"))
    folder = trial.user / ".m2/repository" / GROUP.replace(".", "/") / "lib/lib"
    assert (folder / "2/lib-2.jar").exists()
    assert "<version>1</version>" in (folder / "maven-metadata-local.xml").read_text()


def test_gradle_takes_an_older_version_once_the_newer_one_is_removed(trial):
    for version in ("1", "2"):
        trial.run("mvn", *installing(trial, "own").replace("1-SNAPSHOT", version).split())
    shutil.rmtree(trial.user / ".m2/repository" / GROUP.replace(".", "/") / "lib/2")
    maven.gradle_project(trial.project, [f"'{GROUP}:lib:+'"], "mavenLocal()")
    trial.run("gradle", "gather")
    assert [it.name for it in trial.project.glob("out/*")] == ["lib-1.jar"]


def settings_with(trial, repository):
    usual = (trial.user / ".m2/settings.xml").read_text()
    return usual.replace("<settings>", f"<settings><localRepository>{repository}</localRepository>")


def test_jobs_whose_settings_name_a_repository_each_do_not_share_what_they_install(trial):
    first, second = (
        write(trial.dist / f"{it}.xml", settings_with(trial, trial.dist / it)) for it in "ab"
    )
    trial.run("mvn", "-s", first, *installing(trial, "own").split())
    maven.maven_project(trial.project, needing("lib:1-SNAPSHOT"))
    trial.run("mvn", "-s", first, "-B", "compiler:compile")
    for other in (["-s", second], []):
        result = trial.run("mvn", *other, "-B", "compiler:compile", code=1)
        assert "lib:jar:1-SNAPSHOT" in result.output
    result = trial.run("sh", "-c", f"{MVN} -s {second} -B compiler:compile", code=1)
    assert "lib:jar:1-SNAPSHOT" in result.output


def test_maven_and_gradle_follow_the_repository_in_the_users_settings(trial):
    """Also where the script writes them. A job for which they name another does not share it."""
    text = settings_with(trial, f"{trial.dist}/${{env.JOB}}")
    writing = f"cp {write(trial.dist / 'own.xml', text)} {trial.user}/.m2/settings.xml"
    maven.gradle_project(gradle := trial.dist / "g", [f"'{GROUP}:lib:1-SNAPSHOT'"], "mavenLocal()")
    maven.maven_project(user := trial.dist / "m", needing("lib:1-SNAPSHOT"))
    compiling = f"{MVN} -f {user} -B compiler:compile"
    for job in ("first", "second"):
        trial.env["JOB"] = job
        if job == "second":
            assert "lib:jar:1-SNAPSHOT" in trial.run("sh", "-c", compiling, code=1).output
        script = f"{writing}; mvn {installing(trial, job)}; {compiling}; cd {gradle}; gradle gather"
        trial.run("sh", "-ec", script)
        assert f"lib/{job}.class".encode() in (gradle / "out/lib-1-SNAPSHOT.jar").read_bytes()


def test_a_jobs_repository_has_what_gradle_published_until_it_is_emptied(trial):
    for name in ("MAVEN_OPTS", "GRADLE_OPTS"):
        trial.env[name] += f" -Dmaven.repo.local={(named := trial.dist / 'job')}"
    publishing = f"apply plugin: 'maven-publish'; group = '{GROUP}'; version = '1-SNAPSHOT'\n"
    publishing += "publishing.publications.create('own', MavenPublication) {"
    publishing += " artifactId = 'lib'; from components.java }"
    maven.gradle_project(library := trial.dist / "library", [], "", publishing)
    trial.run("gradle", "publishToMavenLocal", cwd=library)
    maven.maven_project(trial.project, needing("lib:1-SNAPSHOT"))
    trial.run("mvn", "-B", "compiler:compile")
    trial.plain("sh", "-c", f"rm -r {named}/*")
    assert "lib:jar:1-SNAPSHOT" in trial.run("mvn", "-B", "compiler:compile", code=1).output


def test_a_gradle_whose_script_replaces_its_options_finds_what_maven_has_installed(trial):
    maven.gradle_project(trial.project, [f"'{GROUP}:lib:1-SNAPSHOT'"], "mavenLocal()")
    script = f"mvn {installing(trial, 'own')}; GRADLE_OPTS= {GRADLE} gather"
    trial.run("sh", "-ec", script)
    assert [it.name for it in trial.project.glob("out/*")] == ["lib-1-SNAPSHOT.jar"]


def test_gradle_reads_the_settings_that_its_script_has_just_written(trial):
    maven.gradle_project(trial.project, [], "", "println flavour")
    (trial.user / ".gradle").rename(kept := trial.dist / "kept")
    write(kept / "init.d/own.gradle", "allprojects { ext.flavour = central }")
    script = f"mv {kept} {trial.user}/.gradle; {GRADLE} -q gather"
    assert trial.central.url in trial.run("sh", "-ec", script).stdout


@pytest.mark.parametrize("named", [False, True])
@pytest.mark.mounts
def test_a_maven_by_its_path_with_its_own_proxy_gets_a_launcher_or_is_refused(trial, named):
    trial.central.add(trial.name)
    maven.maven_project(trial.project, needing(f"{trial.name}:1.0.0"), [trial.name])
    port = urlsplit(trial.serve(trial.central.folder, handler=FolderProxy)).port
    proxy = f"<proxies><proxy><host>127.0.0.1</host><port>{port}</port></proxy></proxies>"
    text = (usual := trial.user / ".m2/settings.xml").read_text()
    text = text.replace(trial.central.url, f"http://127.0.0.1:{port}")
    write(
        trial.project / "own.xml" if named else usual,
        text.replace("<mirrors>", f"{proxy}<mirrors>"),
    )
    script = f"$0 -B {'-s own.xml' * named} compiler:compile"
    assert "name a proxy" in trial.run("unshare", "-rm", "sh", "-c", script, MVN, code=3).stderr
    assert not [*trial.user.glob(".m2/**/*.jar")]
    trial.run("sh", "-c", script, MVN)
    assert not [*trial.user.glob(".m2/**/*.jar")]
    trial.run("sh", "-c", script, "mvn")


def test_a_proxy_that_is_switched_off_refuses_no_maven(trial):
    proxy = "<proxies><proxy><active>false</active><host>127.0.0.1</host></proxy></proxies>"
    write(trial.user / ".m2/settings.xml", f"<settings>{proxy}</settings>")
    trial.run("sh", "-c", f"{MVN} -B validate")


@pytest.mark.parametrize("home", ["feature%2Fx", "My Service"])
def test_maven_is_judged_with_any_path_of_keels_home(trial, home):
    trial.env["KEEL_HOME"] = str(trial.folder / home)
    trial.central.add(trial.name)
    maven.maven_project(trial.project, needing(f"{trial.name}:1.0.0"), [trial.name])
    starts = "mvn", MVN, f"{MVN} -Dmaven.repo.local={trial.dist}"
    for start in starts:
        trial.run("sh", "-c", f"{start} -B compiler:compile")
    trial.cluster.revoke(f"{GROUP}:{trial.name}:1.0.0", reason=REASON)
    for start in starts:  # with nothing to compile
        assert REASON in trial.run("sh", "-c", f"{start} -B compiler:compile", code=3).stderr


def test_without_the_gate_only_installs_go_to_the_users_repository(trial):
    trial.env["KEEL_NO_GATE"] = "1"
    trial.run("mvn", *installing(trial, "own").split())
    trial.central.add(trial.name)
    maven.maven_project(trial.project, needing("lib:1-SNAPSHOT", f"{trial.name}:1.0.0"), ["own"])
    trial.run("sh", "-c", script := f"{MVN} -B compiler:compile")
    assert [it.name for it in trial.user.glob(".m2/**/*.jar")] == ["lib-1-SNAPSHOT.jar"]
    trial.cluster.revoke(f"{GROUP}:{trial.name}:1.0.0", reason=REASON)
    result = trial.run("sh", "-c", script, code=None)
    assert result.returncode and REASON in result.stderr


@pytest.mark.parametrize("installer", ["mvn", "gradle"])
def test_a_cached_parent_that_is_stopped_fails_the_build(trial, installer):
    trial.central.add(trial.name, "1", "<packaging>pom</packaging>")
    trial.central.add(
        child := f"{trial.name}child", "1", maven.element("parent", f"{trial.name}:1")
    )
    maven.maven_project(trial.project, needing(f"{child}:1"), [child])
    maven.gradle_project(trial.project, [f"'{GROUP}:{child}:1'"])
    command = installer, "compiler:compile" if installer == "mvn" else "compileJava"
    trial.run(*command)
    trial.cluster.revoke(f"{GROUP}:{trial.name}:1", reason=REASON)
    result = trial.run(*command, code=None)
    assert result.returncode and REASON in result.stderr


def test_a_build_below_the_gate_uses_no_daemon_from_outside_it(trial):
    write(trial.project / "settings.gradle", "")
    pid = "new File('/proc/self').canonicalFile.name"
    write(trial.project / "build.gradle", f"println('daemon ' + {pid})")

    def daemon(*options):
        output = trial.keel("run", *options, "--", "gradle", "-q", "help").stdout
        return int(output.partition("daemon ")[2].split()[0])

    outside, below = daemon("--no-gate"), daemon()
    assert outside != below
    assert (daemon(), daemon("--no-gate")) == (below, outside)


def test_a_projects_trusted_checksums_are_compared_and_never_rewritten(trial):
    trial.central.add(name := trial.name)
    maven.maven_project(trial.project, needing(f"{name}:1.0.0"), [name])
    line = f"{'0' * 40}  org/example/{name}/1.0.0/{name}-1.0.0.jar\n"
    sums, source = write(trial.dist / "checksums.sha1", line), "trustedChecksumsSource.summaryFile"
    words = f"{source}=true", f"{source}.basedir={trial.dist}", f"{source}.originAware=false"
    words += ("artifactResolver.postProcessor.trustedChecksums=true",)
    write(trial.project / ".mvn/maven.config", "".join(f"-Daether.{it}\n" for it in words))
    assert "checksum mismatch" in trial.run("mvn", "compiler:compile", code=1).output
    assert "checksum mismatch" in trial.run("sh", "-c", f"{MVN} compiler:compile", code=1).output
    assert sums.read_text() == line
