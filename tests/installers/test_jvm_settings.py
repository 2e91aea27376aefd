"""Maven and Gradle with their users' own scripts, files, profiles and certificates."""

import shutil
import ssl
import threading
from hashlib import sha256
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cryptography.hazmat.primitives import serialization as form
from cryptography.hazmat.primitives.serialization import pkcs12

from keelmirror.toolchains.installers.installer import AgentAccess
from keelmirror.toolchains.maven.installers import jvm
from tests.support import maven
from tests.support.cluster import run, running_cluster
from tests.support.maven import GROUP, Repository, needing, write
from tests.support.paths import REASON, Trial

pytestmark = pytest.mark.xdist_group("jvm-settings")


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
        yield trial


def keytool(*words):
    program = maven.java().resolve().with_name("keytool")
    return run([program, *words, "-storepass", "changeit", "-noprompt"]).stdout


def keys_in(folder):
    """A key for 127.0.0.1 in `own.p12`, and with its certificate in `own.pem`."""
    names = "-dname", "CN=own", "-ext", "san=ip:127.0.0.1"
    keytool("-genkeypair", "-keyalg", "EC", *names, "-keystore", folder / "own.p12")
    key, certificate, _ = pkcs12.load_key_and_certificates(
        (folder / "own.p12").read_bytes(), b"changeit"
    )
    (folder / "own.crt").write_bytes(public := certificate.public_bytes(form.Encoding.PEM))
    private = key.private_bytes(form.Encoding.PEM, form.PrivateFormat.PKCS8, form.NoEncryption())
    (folder / "own.pem").write_bytes(public + private)


@pytest.mark.parametrize("how", ["replaced", "cleared"])
@pytest.mark.parametrize("installer", ["gradle", "mvn"])
def test_a_build_without_keels_options_takes_only_what_is_valid(trial, installer, how):
    trial.central.add(trial.name)
    maven.gradle_project(trial.project, [f"'{GROUP}:{trial.name}:1.0.0'"])
    maven.maven_project(trial.project, needing(f"{trial.name}:1.0.0"), [trial.name])
    own = [f"{it}={trial.env[it]}" for it in ("MAVEN_OPTS", "GRADLE_OPTS", "HOME")]
    own += "MAVEN_DEBUG_OPTS=", "PATH=/usr/bin:/bin", f"GRADLE_USER_HOME={trial.user}/.gradle"
    own += [f"JAVA_HOME={maven.java().resolve().parents[1]}"]
    task = "gather" if installer == "gradle" else "compiler:compile"
    start = maven.home(installer) / "bin" / installer
    trial.run(*(command := ["env", *["-i"] * (how == "cleared"), *own, start, task]))
    shutil.rmtree(made := trial.project / ("out" if installer == "gradle" else "target"))
    trial.cluster.revoke(f"{GROUP}:{trial.name}:1.0.0", reason=REASON)
    result = trial.run(*command, code=None)
    assert result.returncode and REASON in result.stderr
    # Gradle makes its copy's file before it opens the original.
    assert not any(it.read_bytes() for it in made.glob("*.jar")) and not [*made.rglob("*.class")]


def test_a_start_script_applies_its_defaults_for_an_empty_java_opts(trial):
    assert trial.run("sh", "-c", 'echo "${JAVA_OPTS:--Xmx2g}"').stdout == "-Xmx2g\n"


def test_gradle_finds_the_users_files_in_its_home_and_they_are_judged(trial):
    jar = maven.jar(trial.user / ".gradle/libs/own.jar", {"code": trial.name})
    write(trial.user / ".gradle/company.gradle", "println 'company rules'")
    more = "apply from: new File(gradle.gradleUserHomeDir, 'company.gradle')"
    own = "files(new File(gradle.gradleUserHomeDir, 'libs/own.jar'))"
    maven.gradle_project(trial.project, [own], "", more)
    assert "company rules" in trial.run("gradle", "gather").stdout
    trial.cluster.revoke(f"sha256:{sha256(jar.read_bytes()).hexdigest()}", reason=REASON, code=None)
    assert REASON in trial.run("gradle", "gather", code=3).output


@pytest.mark.parametrize("installer", ["gradle", "mvn"])
def test_a_range_passes_over_a_stopped_version_that_this_machine_never_had(trial, installer):
    for version in ("1.0", "2.0", "2.1"):
        trial.central.add(trial.name, version)

    def build(versions):
        if installer == "gradle":
            maven.gradle_project(trial.project, [f"'{GROUP}:{trial.name}:{versions}'"])
            return trial.run("gradle", "gather")
        maven.maven_project(trial.project, needing(f"{trial.name}:{versions}"), [trial.name])
        return trial.run("mvn", "-B", "compiler:compile")

    build("[1.0,2.0)")
    trial.cluster.revoke(f"{GROUP}:{trial.name}:2.1", reason=REASON)
    build("[2.0,3.0)")


def test_maven_is_refused_only_the_version_that_its_profiles_choose(trial):
    for version in ("1.0", "2.0"):
        trial.central.add(trial.name, version)
    trial.cluster.revoke(f"{GROUP}:{trial.name}:1.0", reason=REASON)
    profile = "<profile><id>new</id><properties><wanted>2.0</wanted></properties></profile>"
    more = needing(f"{trial.name}:${{wanted}}") + f"<profiles>{profile}</profiles>"
    maven.maven_project(trial.project, more, [trial.name])
    text = (pom := trial.project / "pom.xml").read_text()
    write(pom, text.replace("<properties>", "<properties><wanted>1.0</wanted>", 1))
    assert REASON in trial.run("mvn", "-B", "compiler:compile", code=3).output
    trial.run("mvn", "-B", "-Pnew", "compiler:compile")


@pytest.mark.parametrize("kind", ["JKS", "PKCS12"])
def test_java_still_trusts_what_its_own_store_has(tmp_path, kind):
    keys_in(tmp_path)
    store = tmp_path / "lib/security/cacerts"
    write(tmp_path / "bin/java", "#!/bin/sh\n"), store.parent.mkdir(parents=True)
    keytool("-importcert", "-file", tmp_path / "own.crt", "-storetype", kind, "-keystore", store)
    access = AgentAccess("http://127.0.0.1:1", write(tmp_path / "ca.pem", ""), tmp_path)
    named = f"-Djavax.net.ssl.trustStore='{store}'"
    for env in ({"JAVA_HOME": str(tmp_path)}, {"MAVEN_OPTS": named}):
        given = jvm.properties(env | {"SSL_CERT_FILE": str(access.ca)}, access)
        assert "CN=own" in keytool("-list", "-v", "-keystore", given["javax.net.ssl.trustStore"])


@pytest.mark.parametrize("needs", ["no trust", "a client certificate"])
def test_gradles_build_cache_keeps_its_own_tls(trial, needs):
    keys_in(keys := trial.dist)
    stored, mutual = [], needs != "no trust"

    class Cache(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_error(404)

        def do_PUT(self):
            stored.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(204)
            self.end_headers()

    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(keys / "own.pem")
    context.load_verify_locations(keys / "own.crt")
    context.verify_mode = ssl.CERT_REQUIRED if mutual else ssl.CERT_NONE
    server = trial.stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Cache))
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    trial.stack.callback(server.shutdown)
    maven.gradle_project(trial.project, [], "")
    write(trial.project / "src/main/java/A.java", "class A {}")
    remote = f"url = 'https://127.0.0.1:{server.server_port}/'; push = true"
    remote += "; allowUntrustedServer = true" * (not mutual)
    write(trial.project / "settings.gradle", f"buildCache.remote(HttpBuildCache) {{ {remote} }}")
    login = f"-Djavax.net.ssl.keyStore={keys}/own.p12", "-Djavax.net.ssl.keyStorePassword=changeit"
    env = {"no_proxy": "127.0.0.1"} | ({"SSL_CERT_FILE": str(keys / "own.crt")} if mutual else {})
    trial.run("gradle", "--build-cache", "compileJava", *login * mutual, env=env)
    assert stored
