"""A real Docker daemon, with the settings of `keel setup --containers`."""

import json

import pytest

from keelmirror.containers.commands import MAX_FILE_BYTES
from tests.containers.test_runtimes import Node, outage
from tests.support.agent import RunningAgent
from tests.support.cluster import running_cluster
from tests.support.containers import DOCKER, container_host
from tests.support.images import docker_registry

pytestmark = [pytest.mark.mounts, pytest.mark.xdist_group("docker")]
HOSTS = "docker.io", "registry.keel.invalid"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with docker_registry(tmp_path_factory.mktemp("upstream")) as upstream:
        upstreams = [f"oci:{it}={upstream.url}" for it in HOSTS]
        folder = tmp_path_factory.mktemp("keel")
        with running_cluster(folder, mirrors=1, workers=1, upstream=upstreams) as cluster:
            yield cluster, f"127.0.0.1:{upstream.port}"


@pytest.fixture
def node(request, site, tmp_path_factory):
    with container_host(tmp_path_factory.mktemp("host")) as host:
        (node := Node(site, host, "containerd")).set_up()
        host.start_docker(getattr(request, "param", "vfs"))
        yield node


def start(node, name):
    """Pull first: in a user namespace, a thread of the daemon stays in the container's network."""
    return node.host.docker("run", "--rm", "--network=none", "--pull=never", name, code=None)


def build(node, tag, base, *, buildkit):
    (folder := node.host.folder / tag).mkdir()
    (folder / "Dockerfile").write_text(f'FROM {base}\nENV A={tag}\nRUN ["/bin/cat", "/text"]')
    env = {"DOCKER_BUILDKIT": str(int(buildkit))}
    return node.host.docker("build", "--network=none", "--tag", tag, folder, env=env, code=None)


def pushed(node, host, tag):
    text, digest, _ = node.push(f"{node.upstream}/{node.repository}:{tag}")
    return f"{host}/{node.repository}:{tag}", text, digest


def test_after_a_refusal_there_is_nothing_to_fall_back_to(node):
    for host in HOSTS:
        (bad, _, digest), (good, *_) = pushed(node, host, "bad"), pushed(node, host, "good")
        node.agent.revoke(digest, reason="mines coins")
        node.host.docker("pull", good)
        for name in (bad, f"{host}/{node.repository}@{digest}"):
            assert "mines coins" in node.host.docker("pull", name, code=1).stderr
    node.host.docker("tag", good, other := f"{host}/other")
    assert "another tool" in node.host.docker("push", other, code=1).stderr
    node.cluster.keel("agent", "--stop", home=node.home)
    assert "proxyconnect" in node.host.docker("pull", bad, code=1).stderr
    node.agent.catch_up()  # the next agent has another CA
    node.host.docker("pull", good)


def test_a_stopped_image_does_not_start_and_others_do_in_an_outage(node):
    (bad, text, digest), (good, other, _) = (pushed(node, HOSTS[0], it) for it in ("bad", "good"))
    for name in (bad, good):
        node.host.docker("pull", name)
    assert start(node, bad).stdout == text
    node.host.docker("run", "--detach", "--network=none", bad, "/bin/sleep", "3600")
    node.agent.revoke(digest, reason="mines coins")
    assert "mines coins" in start(node, bad).stderr and "mines coins" in node.check(code=3).stderr
    node.cluster.keel("hold", whole := f"pkg:oci/docker.io/{node.repository}", "--reason=a doubt")
    assert "a doubt" in start(node, good).stderr
    node.cluster.keel("release", whole, code=None)
    assert start(node, good).stdout == other
    with outage(node):
        assert "mines coins" in start(node, bad).stderr and start(node, good).stdout == other


@pytest.mark.parametrize("node", ["overlay2"], indirect=True)
@pytest.mark.parametrize("buildkit", [False, True])
def test_a_build_runs_on_a_clean_base_and_not_on_a_revoked_one(node, buildkit):
    text, digest, _ = node.push(f"{node.upstream}/{node.repository}:1")
    node.host.docker("pull", base := f"{node.repository}:1")
    assert (done := build(node, "app", base, buildkit=buildkit)).returncode == 0, done.output
    assert start(node, "app").stdout == text
    node.agent.revoke(digest, reason="mines coins")
    assert "mines coins" in start(node, "app").stderr
    done = build(node, "late", base, buildkit=buildkit)
    assert done.returncode and "mines coins" in done.output and text not in done.output


@pytest.mark.parametrize("buildkit", [False, True])
def test_the_wrapper_lets_no_build_or_export_take_from_a_revoked_image(node, buildkit):
    (bad, text, digest), (good, *_) = (pushed(node, HOSTS[0], it) for it in ("bad", "good"))
    for name in (bad, good):
        node.host.docker("pull", name)
    if DOCKER.exists():  # ahead of any that the machine has
        (node.host.folder / "bin/docker").symlink_to(DOCKER)
    node.set_up()
    node.host.wraps, env = True, {"DOCKER_BUILDKIT": str(int(buildkit))}

    def copy(source):
        steps = f"FROM {good}\nCOPY --from={source} /text /text"
        return node.host.docker("build", "--tag=copy", "-", input=steps, env=env, code=None)

    assert (done := copy(bad)).returncode == 0, done.output
    (context := node.host.folder / "large").mkdir()
    (context / "Dockerfile").write_text(f"FROM {good}\nCOPY padding /")
    (context / "padding").write_bytes(bytes(MAX_FILE_BYTES))
    piped = 'tar -cC "$1" . | "$0" build -', node.host.settings / "bin/docker", context
    node.host.run("sh", "-c", *piped, env=env)
    container = node.host.docker("create", bad).stdout.strip()
    node.agent.revoke(digest, reason="mines coins")
    assert "mines coins" in copy(bad).stderr and copy(good).returncode == 0
    assert "mines coins" in node.host.docker("export", container, code=1).stderr
    done = build(node, "late", bad, buildkit=buildkit)  # whose step the hook cannot judge here
    assert "mines coins" in done.stderr and text not in done.output


def test_only_strict_refuses_a_step_whose_base_cannot_be_told(node):
    node.push(f"{node.upstream}/{node.repository}:1")
    node.host.docker("pull", base := f"{node.repository}:1")
    assert (done := build(node, "app", base, buildkit=True)).returncode == 0, done.output
    node.set_up("--strict")
    done = build(node, "late", base, buildkit=True)
    assert done.returncode and "outside Docker's overlay2 store" in done.output


def test_a_host_that_is_no_upstream_is_passed_on(site, tmp_path):
    cluster, registry = site
    with RunningAgent(cluster, tmp_path).connect() as connection:
        login = {"Proxy-Authorization": "Basic a2VlbC1kb2NrZXI6"}
        connection.set_tunnel(registry, headers=login)
        connection.request("GET", "/v2/_catalog")
        assert "repositories" in json.load(connection.getresponse())


@pytest.mark.parametrize("node", ["overlay2"], indirect=True)
def test_buildkits_cache_outlives_no_stop_of_an_image_that_no_store_has(node):
    (base, _, of_base), (tools, _, of_tools), (good, text, _) = (
        pushed(node, HOSTS[0], it) for it in ("base", "tools", "good")
    )
    if DOCKER.exists():
        (node.host.folder / "bin/docker").symlink_to(DOCKER)
    node.set_up()
    node.host.wraps = True

    def built(tag, *steps):
        words, env = ("build", f"--tag={tag}", "-"), {"DOCKER_BUILDKIT": "1"}
        return node.host.docker(*words, input="\n".join(steps), env=env, code=None)

    copy = f"FROM {good}", f"COPY --from={tools}@{of_tools} /text /copied"
    stage = f"FROM {tools}@{of_tools} AS tools", f"FROM {good}", "COPY --from=tools /text /copied"
    for tag, steps in {"app": (f"FROM {base}", "ENV A=1"), "copy": copy, "stage": stage}.items():
        assert (done := built(tag, *steps)).returncode == 0, done.output
    assert built("sound", f"FROM {good}", "ENV A=1").returncode == 0
    node.host.docker("run", "--detach", "--network=none", "app", "/bin/sleep", "3600")
    node.agent.revoke(of_base, of_tools, reason="mines coins")
    for steps in (copy, stage):
        assert "mines coins" in built("late", *steps).stderr
    assert "mines coins" in start(node, "app").stderr and "mines coins" in node.check(code=3).stderr
    assert start(node, "sound").stdout == text
    with outage(node):
        assert "mines coins" in start(node, "app").stderr
        assert "mines coins" in built("late", *copy).stderr
