"""Real Podman and containerd, with the settings of `keel setup --containers`."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, nullcontext

import pytest

from tests.support.agent import RunningAgent
from tests.support.cluster import eventually, run, running_cluster
from tests.support.containers import container_host, runnable_image
from tests.support.images import IMAGE, Content, Repository, docker_registry, image, index
from tests.support.tools import CRANE, SKOPEO

pytestmark = [pytest.mark.mounts, pytest.mark.xdist_group("runtimes")]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """A cluster, and its upstream, which the runtimes could reach by the same name."""
    with docker_registry(tmp_path_factory.mktemp("upstream")) as upstream:
        host = f"127.0.0.1:{upstream.port}"
        options = {"mirrors": 1, "workers": 1, "upstream": f"oci:{host}={upstream.url}"}
        with running_cluster(tmp_path_factory.mktemp("keel"), **options) as cluster:
            yield cluster, host


class Node:
    """A machine with an agent and one runtime."""

    def __init__(self, site, host, runtime):
        (self.cluster, self.upstream), self.host, self.is_podman = site, host, runtime == "podman"
        self.home = host.folder / "keel's home"
        self.agent = RunningAgent(self.cluster, self.home)
        self.own = f"127.0.0.1:{self.agent.port}"
        self.repository = f"acme/app-{os.urandom(4).hex()}"
        if not self.is_podman:
            host.link_programs()
            host.start_containerd()

    def set_up(self, *options):
        words, path = ("setup", "--containers", self.host.settings), self.host.env["PATH"]
        self.cluster.keel(*words, *options, home=self.home, env={"PATH": path})

    def check(self, *options, code):
        env = self.cluster.environment(self.home)
        words = *self.cluster.program, "check", "--containers", *options
        return run([*self.host.enter, *words], env=env, code=code)

    def push(self, name, **settings):
        """Gives what the image prints, its digest, and that of its own layer."""
        layout = self.host.folder / (text := os.urandom(8).hex())
        digests = runnable_image(layout, text, **settings)
        login = "--dest-creds", f"any:{self.cluster.admin_config.token}"
        options = "--insecure-policy", "--preserve-digests", "--dest-tls-verify=false"
        self.host.run(SKOPEO, "copy", *options, *login, f"oci:{layout}", f"docker://{name}")
        return text, *digests

    def pull(self, name, *, any_http=False, code=0):
        if self.is_podman:
            options = ["--tls-verify=false"] * any_http
            return self.host.podman("pull", "--retry=0", *options, name, code=code)
        options = ["--plain-http"] * any_http
        return self.host.ctr("images", "pull", *options, name, code=code)

    def _container(self, how, name, command, code=0):
        if self.is_podman:
            done = self.host.podman("run", how, "--pull=never", name, *command, code=code)
            return done.stdout[:12], done
        container = os.urandom(6).hex()
        return container, self.host.ctr("run", how, name, container, *command, code=code)

    def output(self, name):
        return self._container("--rm", name, ())[1].stdout

    def refusal(self, name):
        done = self._container("--rm", name, (), code=None)[1]
        assert done.returncode and not done.stdout, done.output
        return done.stderr

    def keep_running(self, name):
        return self._container("--detach", name, ("/bin/sleep", "3600"))[0]

    def restart(self, container):
        if self.is_podman:
            self.host.podman("stop", "--time=0", container)
            return self.host.podman("start", container, code=None)
        self.host.ctr("tasks", "delete", "--force", container)
        return self.host.ctr("tasks", "start", "--detach", container, code=None)


@pytest.fixture(params=["podman", "containerd"])
def node(request, site, tmp_path_factory):
    with container_host(tmp_path_factory.mktemp("host")) as host:
        yield Node(site, host, request.param)


@pytest.mark.option("setup --containers", "setup --strict")
def test_a_revoked_image_is_neither_pulled_from_upstream_nor_started(node):
    node.set_up("--strict")
    bad, good = (f"{node.upstream}/{node.repository}:{tag}" for tag in ("bad", "good"))
    (text, _, layer), (other, _, _) = node.push(bad), node.push(good)
    node.pull(bad)
    node.pull(good)
    assert node.output(bad) == text

    node.cluster.revoke(layer, reason="mines coins")
    assert "mines coins" in node.refusal(bad)
    assert node.output(good) == other
    refused = node.pull(bad, any_http=True, code=None)
    # containerd asks with HEAD, whose answer has no room for the reason.
    assert refused.returncode and ("mines coins" if node.is_podman else "403") in refused.output


@pytest.mark.option("check --containers")
def test_a_running_container_is_named_and_stays_down_after_its_tag_has_moved(node):
    node.set_up("--strict")
    node.push(name := f"{node.own}/{node.repository}:latest")
    node.pull(name)
    old = node.keep_running(name)
    assert "in 1 running container" in node.check(code=0).stdout

    node.cluster.revoke(f"pkg:oci/{node.repository}@latest", reason="has a back door")
    node.push(name)
    node.pull(name)
    fixed = node.keep_running(name)
    said = node.check(code=3).stderr
    assert old in said and "has a back door" in said and fixed not in said
    listed = node.check("--json", code=3).json["containers"]
    assert {it["id"][-12:]: it["stopped"] for it in listed} == {old: True, fixed: False}

    again = node.restart(old)
    assert again.returncode and "has a back door" in again.output
    assert node.restart(fixed).returncode == 0


@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_a_held_repository_starts_again_once_it_is_released(node):
    node.set_up("--strict")
    text, *_ = node.push(name := f"{node.own}/{node.repository}:1")
    node.pull(name)
    node.host.podman("tag", name, "renamed")
    node.host.podman("untag", name, name)
    target = f"pkg:oci/{node.repository}"
    node.cluster.keel("hold", "--yes", "--reason", "being looked at", target)
    assert "being looked at" in node.refusal("renamed")
    node.cluster.keel("release", "--reason", "it is fine", target)
    assert node.output("renamed") == text
    assert not any((node.home / "images/stopped").iterdir())


@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_a_local_build_stops_with_what_was_pushed_of_it(node):
    node.set_up("--strict")
    base, built = (f"{node.own}/{node.repository}:{tag}" for tag in ("base", "built"))
    text, *_ = node.push(base)
    (context := node.host.folder / "context").mkdir()
    (context / "text").write_text("built here")
    (context / "Containerfile").write_text(f"FROM {base}\nCOPY text /text\n")
    config = node.host.podman("build", "--quiet", "--tag", built, context).stdout.strip()
    node.host.podman("push", "--creds", f"any:{node.cluster.admin_config.token}", built)
    assert node.output(built) == "built here"

    node.cluster.revoke(f"pkg:oci/{node.repository}@built", reason="has a password")
    eventually((node.home / "images/stopped" / config).exists, 120)
    assert "has a password" in node.refusal(built) and node.output(base) == text


@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_in_an_outage_only_the_stops_on_disk_refuse_a_start(node):
    node.set_up()
    bad, good = (f"{node.own}/{node.repository}:{tag}" for tag in ("bad", "good"))
    (_, digest, _), (text, _, _) = node.push(bad), node.push(good)
    node.pull(bad)
    node.pull(good)
    node.cluster.revoke(digest, reason="leaks keys")
    eventually((node.home / "images/stopped" / digest[7:]).exists, 120)  # it has never been started

    node.cluster.pause(*node.cluster.names())
    try:
        assert "leaks keys" in node.refusal(bad) and node.output(good) == text
        node.cluster.keel("agent", "--stop", home=node.home)
        assert "leaks keys" in node.refusal(bad) and node.output(good) == text
    finally:
        node.cluster.resume(*node.cluster.names())
    node.set_up("--strict")
    with outage(node):
        assert "no fresh verdict" in node.refusal(good)


@contextmanager
def outage(node):
    node.cluster.pause(*node.cluster.names())
    try:
        yield
    finally:
        node.cluster.resume(*node.cluster.names())


def test_without_an_agent_the_hook_asks_the_mirrors(node):
    node.set_up()
    (bad, _, digest), (good, text, _) = pulled(node), pulled(node, "good")
    node.cluster.keel("agent", "--stop", home=node.home)
    node.cluster.revoke(digest, reason="mines coins")
    assert "mines coins" in node.refusal(bad) and node.output(good) == text
    with outage(node):
        assert "mines coins" in node.refusal(bad)


def test_the_settings_for_kubernetes_call_the_hook_too(node):
    node.set_up("--strict")
    node.cluster.revoke(pulled(node)[2], reason="mines coins")
    (node.host.settings / "containers.conf").write_text("")
    (node.host.settings / "bin/runc").unlink()
    name, settings = f"{node.own}/{node.repository}:1", node.host.settings
    if node.is_podman:
        done = node.host.podman("--hooks-dir", settings / "hooks.d", "run", name, code=None)
    else:
        done = node.host.ctr("run", "--runc-binary", settings / "keel-runc", name, "it", code=None)
    assert "mines coins" in done.stderr and not done.stdout


def pulled(node, tag="1"):
    text, digest, _ = node.push(name := f"{node.own}/{node.repository}:{tag}")
    node.pull(name)
    return name, text, digest


def build(node, tag, steps):
    (folder := node.host.folder / tag).mkdir()
    (folder / "Containerfile").write_text(steps)
    return node.host.podman("build", "--network=host", "--tag", tag, folder, code=None)


@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_a_revoked_image_runs_in_no_build_no_mount_and_nothing_built_on_it(node):
    node.set_up("--strict")
    (bad, text, digest), (good, other, _) = pulled(node), pulled(node, "good")
    show = 'RUN ["/bin/cat", "/text"]'
    mounting = (
        "run",
        "--rm",
        f"--mount=type=image,source={bad},destination=/m",
        good,
        "/bin/cat",
        "/m/text",
    )
    assert text in build(node, "child", f"FROM {bad}\n{show}\nCOPY Containerfile /").stdout
    assert node.output("child") == node.host.podman(*mounting).stdout == text

    node.cluster.revoke(digest, reason="mines coins")
    assert "mines coins" in node.refusal("child")
    borrowing = f'FROM {good}\nRUN --mount=type=bind,from={bad},target=/m ["/bin/cat", "/m/text"]'
    for done in (
        node.host.podman(*mounting, code=None),
        build(node, "late", f"FROM {bad}\nENV A=1\n{show}"),
        build(node, "borrowing", borrowing),
    ):
        assert "mines coins" in done.output and text not in done.stdout
    assert other in build(node, "sound", f"FROM {good}\n{show}").stdout

    node.host.podman("tag", "child", fix := f"{node.own}/{node.repository}:fix")
    node.host.podman("push", "--creds", f"any:{node.cluster.admin_config.token}", fix)
    assert node.output("child") == text


@pytest.mark.parametrize("node", ["podman"], indirect=True)
@pytest.mark.parametrize("has_agent", [True, False])
def test_an_image_from_another_machines_archive_is_stopped(node, has_agent):
    node.set_up()
    elsewhere = RunningAgent(node.cluster, node.host.folder / "elsewhere")
    for tag in ("good", "bad"):
        text, *_ = node.push(name := f"127.0.0.1:{elsewhere.port}/{node.repository}:{tag}")
        archive, options = (
            node.host.folder / f"{tag}.tar",
            ("--insecure-policy", "--src-tls-verify=false"),
        )
        node.host.run(
            SKOPEO, "copy", *options, f"docker://{name}", f"docker-archive:{archive}:{tag}:1"
        )
        node.host.podman("load", "--input", archive)
    node.cluster.revoke(f"pkg:oci/{node.repository}@bad", reason="mines coins")
    if not has_agent:
        eventually((node.home / "images/doubted").exists, 120)
        node.cluster.keel("agent", "--stop", home=node.home)
    with nullcontext() if has_agent else outage(node):
        assert ("mines coins" if has_agent else "revoked or held") in node.refusal("bad:1")
        assert node.output("good:1") not in ("", text)


def test_the_agent_saves_the_stop_of_an_image_that_only_the_store_shows(node):
    node.set_up()
    node.output(pulled(node)[0])
    elsewhere = RunningAgent(node.cluster, node.host.folder / "elsewhere")
    _, digest, _ = node.push(name := f"127.0.0.1:{elsewhere.port}/{node.repository}:2")
    (node.host.settings / "certs.d/_default/hosts.toml").unlink()
    node.pull(name, any_http=True)
    node.cluster.revoke(digest, reason="mines coins")
    eventually((node.home / "images/stopped" / digest[7:]).exists, 120)
    node.cluster.keel("agent", "--stop", home=node.home)
    with outage(node):
        assert "mines coins" in node.refusal(name)


@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_a_hold_reaches_an_image_whose_upstreams_port_is_in_its_path(node):
    node.set_up("--strict")
    elsewhere = RunningAgent(node.cluster, node.host.folder / "elsewhere")
    text, *_ = node.push(f"{node.upstream}/{node.repository}:1")
    name = f"127.0.0.1:{elsewhere.port}/{node.upstream.replace(':', '_')}/{node.repository}:1"
    node.pull(name, any_http=True)
    assert node.output(name) == text
    node.cluster.keel("hold", f"pkg:oci/{node.upstream}/{node.repository}@1", "--reason=a doubt")
    assert "a doubt" in node.refusal(name)


@pytest.mark.parametrize("node", ["containerd"], indirect=True)
def test_an_old_container_stays_down_after_a_fix_of_only_the_configuration(node):
    node.set_up("--strict")
    _, digest, _ = node.push(name := f"{node.upstream}/{node.repository}:1")
    node.pull(name)
    old = node.keep_running(name)
    node.cluster.revoke(digest, reason="has a password")
    assert "has a password" in node.refusal(name)
    node.host.run(CRANE, "mutate", "--env", "FIXED=1", name)
    eventually(lambda: node.pull(name, code=None).returncode == 0, 120)
    fixed = node.keep_running(name)
    node.pull(name)
    assert "has a password" in node.restart(old).output and node.restart(fixed).returncode == 0


def test_a_spared_platform_starts_once_a_fixed_index_has_it(node):
    node.set_up("--strict")
    app = Repository(node.agent, node.repository, node.cluster.admin_config.token)
    text, *_ = node.push(f"{node.own}/{node.repository}:platform")
    spared = Content(IMAGE, app.get("manifests/platform").body)
    bad, fix = (app.push(image(architecture="s390x")) for _ in range(2))
    for tag, other in (("1", bad), ("2", fix)):
        assert app.put(index(spared, other), tag).status == 201
    node.pull(old := f"{node.own}/{node.repository}:1")
    assert node.output(old) == text
    node.cluster.revoke(bad.digest, reason="mines coins")
    assert "mines coins" in node.refusal(old)
    node.pull(new := f"{node.own}/{node.repository}:2")
    assert node.output(new) == text


@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_a_user_with_a_registries_conf_gets_the_drop_in(node, tmp_path):
    for user in ("first", "later"):
        (own := tmp_path / user / ".config/containers").mkdir(parents=True)
        (own / "registries.conf").touch()
    words = *node.cluster.program, "setup", "--containers", node.host.settings
    run(words, env=node.cluster.environment(node.home) | {"HOME": str(tmp_path / "first")})
    node.host.run("sh", node.host.settings / "profile.sh", env={"HOME": str(tmp_path / "later")})
    _, digest, _ = node.push(name := f"{node.upstream}/{node.repository}:1")
    node.agent.revoke(digest, reason="mines coins")
    for user in ("first", "later"):
        words = SKOPEO, "inspect", "--tls-verify=false", f"docker://{name}"
        done = node.host.run(*words, env={"HOME": str(tmp_path / user)}, code=None)
        assert "mines coins" in done.stderr


@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_no_other_drop_in_takes_a_registry_from_keel_unnoticed(node, tmp_path):
    (drop_ins := tmp_path / ".config/containers/registries.conf.d").mkdir(parents=True)
    table = '[[registry]]\nprefix = "{0}"\nlocation = "{0}"\ninsecure = true\n'
    (drop_ins / "proxy.conf").write_text(table.format(node.upstream))
    words = *node.cluster.program, "setup", "--containers", node.host.settings
    run(words, env=(env := node.cluster.environment(node.home) | {"HOME": str(tmp_path)}))
    _, digest, _ = node.push(name := f"{node.upstream}/{node.repository}:1")
    node.agent.revoke(digest, reason="mines coins")
    done = node.host.run(
        SKOPEO, "inspect", f"docker://{name}", env={"HOME": str(tmp_path)}, code=None
    )
    assert "mines coins" in done.stderr

    (drop_ins / "acme.conf").write_text(table.format(f"{node.upstream}/acme"))
    (drop_ins / "zzz.conf").write_text(table.format(node.upstream))
    said = run(words, env=env, code=1).stderr
    assert "acme.conf" in said and "zzz.conf" in said and "proxy.conf" not in said


@pytest.mark.parametrize("node", ["podman"], indirect=True)
def test_a_start_waits_for_mirrors_that_are_only_slow(node):
    node.set_up()
    bad, _, digest = pulled(node)
    node.cluster.keel("agent", "--stop", home=node.home)
    node.cluster.revoke(digest, reason="mines coins")
    shutil.rmtree(node.home / "images/known")
    node.agent.catch_up()
    with ThreadPoolExecutor() as pool:
        with outage(node):
            refusal = pool.submit(node.refusal, bad)
            eventually((node.home / "images/known").exists)  # the agent has been asked
            wait([refusal], timeout=3)
        assert "mines coins" in refusal.result()
