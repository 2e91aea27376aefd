"""Real clients push and pull, and show why an image is refused."""

import base64
import json

import pytest

from tests.support.cluster import clean_environment, eventually, run
from tests.support.containers import container_host
from tests.support.images import Repository, image, index, layer, write_layout
from tests.support.registry_gateway import running_gateway
from tests.support.tools import CRANE, HELM, ORAS, SKOPEO


@pytest.fixture
def tool(agent, token, tmp_path):
    """Runs a client that is logged in to the agent."""
    login = {"auth": base64.b64encode(f"anyone:{token}".encode()).decode()}
    (file := tmp_path / "config.json").write_text(
        json.dumps({"auths": {f"127.0.0.1:{agent.port}": login}})
    )
    env = clean_environment() | dict.fromkeys(("HOME", "DOCKER_CONFIG"), str(tmp_path))
    env |= dict.fromkeys(("REGISTRY_AUTH_FILE", "HELM_REGISTRY_CONFIG"), str(file))
    return lambda *words, **options: run(words, env=env, cwd=tmp_path, **options)


def address(repository):
    return f"127.0.0.1:{repository.server.port}/{repository.name}"


def test_skopeo_and_crane_copy_an_index_unchanged(agent, tool, new_repository, tmp_path):
    first, second = new_repository(), new_repository()
    whole = index(image(layer(3_000_000), layer()), image(architecture="arm64"))
    copy = SKOPEO, "--insecure-policy", "copy", "--all", "--preserve-digests"
    copy += "--src-tls-verify=false", "--dest-tls-verify=false"
    tool(*copy, f"oci:{write_layout(tmp_path / 'in', whole)}", f"docker://{address(first)}:v1")
    tool(CRANE, "copy", f"{address(first)}:v1", f"{address(second)}:v2")
    assert first.has_whole(whole) and second.has_whole(whole)
    assert tool(CRANE, "ls", address(second)).stdout == "v2\n"
    tool(*copy, f"docker://{address(second)}:v2", "oci:out")
    pulled = {it.read_bytes() for it in (tmp_path / "out/blobs/sha256").iterdir()}
    assert pulled == {it.data for it in whole.everything}

    agent.revoke(f"{first}@v1", reason="mines coins")
    for words in (
        (*copy, f"docker://{address(second)}:v2", "oci:late"),
        (CRANE, "pull", f"{address(second)}:v2", "late.tar"),
    ):
        assert (done := tool(*words, code=None)).returncode and "mines coins" in done.stderr


def test_a_login_with_a_wrong_password_fails(agent, token, tool):
    login = SKOPEO, "login", "--tls-verify=false", f"127.0.0.1:{agent.port}", "-u", "me", "-p"
    assert "invalid username/password" in tool(*login, "wrong", code=1).stderr
    tool(*login, token)


def test_a_gateway_of_several_workers_takes_a_push_and_wants_a_login(agent, token, tool, tmp_path):
    pushed = image(layer(3_000_000), layer(), layer())
    with running_gateway(agent.cluster, "--workers", 2) as gateway:
        name = f"{address(repository := Repository(gateway, 'acme/remote'))}:v1"
        copy = SKOPEO, "--insecure-policy", "copy", "--dest-tls-verify=false", "--dest-creds"
        tool(
            *copy, f"me:{token}", f"oci:{write_layout(tmp_path / 'in', pushed)}", f"docker://{name}"
        )
        assert repository.has_whole(pushed) and "401" in tool(CRANE, "digest", name, code=1).stderr
        tool(CRANE, "auth", "login", name.partition("/")[0], "-u", "me", "-p", gateway.token)
        assert tool(CRANE, "digest", name).stdout.strip() == pushed.digest
        assert repository.put(layer()).status == 403
        agent.revoke(pushed.digest)
        eventually(lambda: not repository.served(*pushed.everything))


def test_oras_attaches_an_artifact_and_finds_it_again(tool, repository, tmp_path):
    name = f"{address(repository)}:v1"
    (tmp_path / "model").write_text("weights")
    (tmp_path / "sbom").write_text("parts")
    tool(ORAS, "push", "--plain-http", name, "model")
    tool(ORAS, "attach", "--plain-http", "--artifact-type", "example/sbom", name, "sbom")
    assert "example/sbom" in tool(ORAS, "discover", "--plain-http", name).stdout
    assert repository.get("tags/list").json["tags"] == ["v1"]
    tool(ORAS, "pull", "--plain-http", name, "-o", "out")
    assert (tmp_path / "out/model").read_text() == "weights"


def test_helm_takes_the_newest_chart_that_is_not_revoked(agent, tool, repository, tmp_path):
    tool(HELM, "create", "web")
    for version in ("1.0.0", "1.1.0"):
        tool(HELM, "package", "web", "--version", version)
        tool(HELM, "push", "--plain-http", f"web-{version}.tgz", f"oci://{address(repository)}")
    show = HELM, "show", "chart", "--plain-http", f"oci://{address(repository)}/web"
    assert "version: 1.1.0" in tool(*show).stdout
    agent.revoke(f"{repository}/web@1.1.0", reason="leaks secrets")
    assert "version: 1.0.0" in tool(*show).stdout
    assert "403" in tool(*show, "--version", "1.1.0", code=1).stderr


def test_podman_and_containerd_push_and_pull(agent, token, new_repository, tmp_path):
    first, second, third = new_repository(), new_repository(), new_repository()
    first.push(image(layer(3_000_000), bad := layer()), "v1")
    one, two, three = (f"{address(it)}:v1" for it in (first, second, third))
    with container_host(tmp_path) as host:
        host.start_containerd()
        host.podman("pull", "--tls-verify=false", one)
        host.podman("push", "--tls-verify=false", "--creds", f"me:{token}", one, two)
        host.ctr("content", "fetch", "--plain-http", two)
        host.ctr("images", "push", "--plain-http", "--user", f"me:{token}", three, two)
        assert third.get("manifests/v1").body == second.get("manifests/v1").body

        agent.revoke(bad.digest, reason="a backdoor")
        for done in (
            host.podman("pull", "--tls-verify=false", three, code=None),
            host.ctr("content", "fetch", "--plain-http", two, code=None),
        ):
            assert done.returncode and "a backdoor" in done.stderr
