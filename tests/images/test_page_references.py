"""The web page and `keel review` find what is stopped, however its ecosystem writes it."""

import json
from urllib.parse import urlencode
from urllib.request import Request, urlopen

import pytest

from tests.support.agent import RunningAgent
from tests.support.cluster import running_cluster
from tests.support.golang import module_zip
from tests.support.images import image, layer
from tests.support.packages import npm_tarball

pytestmark = pytest.mark.xdist_group("page-references")


@pytest.fixture(scope="module")
def agent(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("references"), mirrors=1) as cluster:
        yield RunningAgent(cluster)


def ask(cluster, route, **query):
    status, body = cluster.get(
        "authority-0", f"/ui/{route}?{urlencode(query)}", cluster.admin_config.token
    )
    assert status == 200, body
    return json.loads(body)


def search(cluster, text):
    return [(it["target"], it["state"]) for it in ask(cluster, "search", q=text)["results"]]


def test_a_revoked_image_is_found_by_each_reference_and_stays_revoked(agent, repository):
    cluster, name, bad = agent.cluster, str(repository).removeprefix("pkg:oci/"), image()
    repository.push(bad, "v1")
    repository.push(image(), "v2")
    cluster.revoke(tag := f"{repository}@v1")
    for text in (f"{name}@v1", f"{name}:v1", f"gateway.example:8443/{name}:v1"):
        assert search(cluster, text) == [(tag, "revoked")]
    for text in (f"FROM --platform=linux/amd64 {name}:v1 AS build", f"- image: {name}:v1"):
        assert search(cluster, text) == [(tag, "revoked")]
    for text in (f"{name}:v2@{bad.digest}", bad.digest[:19], bad.digest[7:19]):
        assert [state for _, state in search(cluster, text)] == ["revoked"]
    assert search(cluster, f"{name}:v2") == [(f"{repository}@v2", "allowed")]


def test_a_revoked_tag_does_not_read_held_with_its_repository(agent, repository):
    cluster = agent.cluster
    repository.push(image(), "v1")
    cluster.revoke(tag := f"{repository}@v1")
    cluster.keel("hold", str(repository), "--reason", "checking", "--yes")
    assert ask(cluster, "project", target=tag)["state"] == "revoked"


def test_a_repository_shows_its_tags_and_which_holds_have_ended(agent, repository):
    cluster, pushed = agent.cluster, image()
    repository.push(pushed, "stable")
    assert ask(cluster, "project", target=repository)["tags"] == {pushed.digest: ["stable"]}
    cluster.keel("hold", one := f"{repository}@{pushed.digest}", "--reason", "INC-11", "--yes")
    cluster.keel("release", one)
    cluster.keel("hold", str(repository), "--reason", "INC-22", "--yes")
    (first,) = (it for it in ask(cluster, "stops")["events"] if it["reason"] == "INC-11")
    assert first["subjects"][0]["now"] == "held by another hold"


def test_a_plain_file_is_found_by_its_name(agent, tmp_path):
    (file := tmp_path / "Weights.bin").write_text("numbers")
    agent.cluster.keel("publish", file, "--as", model := "pkg:generic/acme/model@3")
    agent.cluster.revoke(model)
    assert search(agent.cluster, file.name) == [(f"{model}?file_name={file.name}", "revoked")]
    agent.cluster.publish(npm_tarball(tmp_path, "weights.bin"))
    assert {state for _, state in search(agent.cluster, "weights.bin")} == {"allowed", "revoked"}


def test_a_modules_url_in_lower_case_leads_to_the_module(agent, tmp_path):
    cluster, real = agent.cluster, "pkg:golang/example.test/BurntSushi/toml@v1.3.2"
    cluster.publish(module_zip(tmp_path, "example.test/BurntSushi/toml", "v1.3.2"))
    url, lower = cluster.url("authority-0"), real.lower()
    body = json.dumps({"action": "hold", "target": lower, "reason": "odd", "seen": 0}).encode()
    headers = {
        "Authorization": f"Bearer {cluster.admin_config.token}",
        "Content-Type": "application/json",
        "Origin": url,
        "Sec-Fetch-Site": "same-origin",
    }
    with urlopen(Request(f"{url}/ui/hold", body, headers)) as answer:
        said = json.load(answer)
    assert not said["done"] and real in said["result"]

    cluster.revoke(real)
    for text in (lower, lower.removeprefix("pkg:golang/")):
        assert search(cluster, text)[0] == (real, "revoked")
    assert ask(cluster, "project", target=lower)["spellings"] == {real: "revoked"}
    review = cluster.keel("review", lower, code=None).output
    assert f"{real}: revoked" in review and "no revocation" not in review


def test_a_plain_files_address_opens_its_own_project_and_version(agent, tmp_path):
    for number, release in enumerate(("acme/net@10", "acme/net@3", "net@3", "acme/other@3")):
        (file := tmp_path / "net.bin").write_text(str(number))
        agent.cluster.keel("publish", file, "--as", f"pkg:generic/{release}")
    agent.cluster.keel("hold", held := "pkg:generic/acme/net@3?file_name=net.bin", "--reason=why")
    for start in ("", agent.url, "https://gateway.example/keel"):
        assert search(agent.cluster, f"{start}/generic/acme/net/3/net.bin") == [(held, "held")]
    (missing,) = search(agent.cluster, "/generic/acme/net/4/net.bin")
    assert missing == ("pkg:generic/acme/net@4?file_name=net.bin", "not in the catalog")


def test_a_pasted_refusal_leads_to_its_revocation(agent, repository, tmp_path):
    cluster, bad, package = agent.cluster, image(), "pkg:npm/@acme/pasted@1.0.0"
    cluster.publish(*(npm_tarball(tmp_path, "@acme/pasted", it) for it in ("1.0.0", "2.0.0")))
    repository.push(bad, "v1")
    agent.revoke(package, bad.digest, reason="use pkg:npm/@acme/pasted@2.0.0")
    fetched = cluster.keel("fetch", package, "--to", tmp_path, code=3).stderr
    texts = [fetched, f"{package}:", f"({package}).", f"npm error 403 refused {package}: revoked"]
    texts += [repository.refusal(it.path) for it in (bad, *bad.within)]
    texts += [repository.get(bad.path).body.decode(), f"keel: refused {bad.digest}: revoked"]
    texts += [f"Error: keel: refused {repository.name}:v1: held (it has the layers of"]
    for text in texts:
        assert [state for _, state in search(cluster, text)][:1] == ["revoked"], text


def test_what_went_with_a_revoked_image_is_not_called_unknown(agent, repository):
    cluster, bad = agent.cluster, repository.push(image(layer(), shared := layer()))
    repository.push(image(shared))
    agent.revoke(bad.digest, reason="mines coins")
    config, own, _ = bad.within
    for it in (config, own):
        for text in (it.digest, it.digest[7:19], f"{repository}@{it.digest}"):
            ((target, state),) = search(cluster, text)
            stops = ask(cluster, "project", target=target)["stops"]
            assert state == "revoked" and "mines coins" in str(stops), text
        for target in (it.digest, f"{repository}@{it.digest}"):
            said = cluster.keel("review", target, code=None).output
            assert "mines coins" in said and "no revocation" not in said
    assert search(cluster, shared.digest) == [(shared.digest, "allowed")]
    repository.push(image(own))
    assert search(cluster, own.digest) == [(own.digest, "allowed")]
