"""Images from other registries: a real docker-registry, also behind tokens and redirects."""

import base64
import gzip
import json
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from hashlib import sha256
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

import pytest

from keelmirror.authority.rules.copies import UNPACKED
from keelmirror.catalog.store import Catalog
from tests.images.test_copies import is_rejected, recompressed
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually, running_cluster
from tests.support.images import Repository, digest_of, docker_registry, image, index, layer
from tests.support.registry_gateway import issue_token

LOGIN = "Basic " + base64.b64encode(b"me:secret").decode()


class Hub(BaseHTTPRequestHandler):
    """As public registries are. Its second port stands for the hosts of its tokens and blobs."""

    def do_GET(self):
        hub, login = self.server.hub, self.headers["Authorization"]
        second = f"http://127.0.0.1:{hub.second.server_port}"
        if self.path.startswith("/token"):
            (scope,) = parse_qs(urlsplit(self.path).query)["scope"]
            hub.tokens[f"Bearer {(token := os.urandom(8).hex())}"] = scope.split(":")[1]
            self.answer(200 if login == LOGIN else 401, {}, json.dumps({"token": token}).encode())
        elif said := hub.instead(self):
            self.answer(*said)
        elif self.server is hub.second:
            self.answer(400) if login else self.pass_on()
        elif not self.path.startswith(f"/v2/{hub.tokens.get(login)}/"):
            challenge = f'Bearer realm="{second}/token",service="hub",scope="a:b:pull,push"'
            self.answer(401, {"WWW-Authenticate": challenge})
        elif hub.failures:
            self.answer(hub.failures.pop(), {"Retry-After": "1"})
        elif "/blobs/" in self.path:
            self.answer(307, {"Location": second + self.path})
        else:
            self.pass_on()

    do_HEAD = do_GET

    def pass_on(self):
        (hub := self.server.hub).asked.append(f"{self.command} {self.path}")
        if self.path in hub.pages:
            return self.answer(200, *hub.pages[self.path])
        said = hub.registry.request("GET", self.path, Accept=self.headers["Accept"])
        headers = {it: said.headers.get(it, "") for it in ("Content-Type", "Docker-Content-Digest")}
        return self.answer(said.status, headers, said.body)

    def answer(self, status, headers=(), body=b""):
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **dict(headers)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    def log_message(self, *_):
        pass


@contextmanager
def serving():
    with ThreadingHTTPServer(("127.0.0.1", 0), Hub) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def hub(tmp_path_factory):
    folder = tmp_path_factory.mktemp("registry")
    with docker_registry(folder) as registry, serving() as hub, serving() as second:
        hub.hub = second.hub = hub
        hub.registry, hub.second = registry, second
        hub.tokens, hub.pages, hub.failures, hub.asked = {}, {}, [], []
        hub.instead = lambda _: None
        yield hub


@pytest.fixture(scope="module")
def agent(hub, tmp_path_factory):
    upstreams = [f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}"]
    upstreams += [f"oci:plain.example:5000={hub.registry.url}"]
    with running_cluster(
        tmp_path_factory.mktemp("cluster"), upstream=upstreams, reserve="oci/kept/"
    ) as cluster:
        yield RunningAgent(cluster)


@pytest.fixture
def theirs(hub):
    return Repository(hub.registry, f"library/app-{os.urandom(4).hex()}")


@pytest.fixture
def ours(agent, theirs):
    return Repository(agent, f"docker.io/{theirs.name}")


def test_only_what_is_asked_for_is_fetched_and_only_once(agent, hub, theirs, ours):
    wanted, other = image(layer(2_500_000), layer()), image(architecture="arm64")
    whole = theirs.push(index(wanted, other), "v1")
    assert agent.get(f"/v2/{theirs.name}/manifests/v1?ns=docker.io").body == whole.data
    hub.tokens.clear()
    hub.failures.append(429)
    assert ours.served(wanted) and ours.has_whole(wanted) and ours.has_whole(wanted)
    assert ours.get("manifests/v1").body == whole.data and not ours.served(*other.within)
    expected = [f"GET /v2/{theirs.name}/{it.path}" for it in (whole, *wanted.everything)]
    assert sorted(it for it in hub.asked if f"GET /v2/{theirs.name}/" in it) == sorted(expected)
    assert agent.get(f"/v2/plain.example:5000/{theirs.name}/manifests/v1").body == whole.data
    assert ours.get("manifests/none").status == ours.get(image().path).status == 404


def test_a_tag_follows_upstream_and_outlasts_its_outage(hub, theirs, ours):
    first = theirs.push(image(), "v1")
    assert ours.get("manifests/v1").body == first.data and ours.has_whole(first)
    second = theirs.push(image(), "v1")
    hub.failures += [500] * 1000
    try:
        assert ours.get("manifests/v1").body == first.data and ours.has_whole(first)
        assert ours.get("manifests/v2").status == 503
    finally:
        hub.failures.clear()
    eventually(lambda: ours.get("manifests/v1").body == second.data, 300)
    assert theirs.request("DELETE", second.path).status == 202
    eventually(lambda: ours.get("manifests/v1").status == 404, 300)


def test_a_revoked_image_does_not_come_again_and_nor_do_its_platforms(agent, theirs, ours):
    pulled, unpulled = image(base := layer(), layer()), image(architecture="arm64")
    whole = theirs.push(index(pulled, unpulled), "v1")
    theirs.put(whole, "alias")
    assert ours.get("manifests/v1").status == 200 and ours.served(pulled) and ours.has_whole(pulled)
    agent.revoke(f"{ours}@v1", reason="mines coins")
    elsewhere = Repository(agent, f"plain.example:5000/{theirs.name}")
    for repository in (ours, elsewhere):
        for path in ("manifests/v1", "manifests/alias", pulled.path, unpulled.path):
            assert "mines coins" in repository.refusal(path)
        assert not repository.served(*whole.everything)
    fixed = theirs.push(image(base), "v1")
    eventually(lambda: ours.get("manifests/v1").body == fixed.data, 300)
    assert ours.has_whole(fixed) and ours.get("tags/list").json["tags"] == ["v1"]


def test_what_nobody_has_pulled_can_be_stopped(agent, theirs, ours):
    by_tag, by_digest = theirs.push(index(image()), "v1"), theirs.push(index(image()))
    by_layer = theirs.push(image(bad := layer()), "v3")
    agent.revoke(f"{ours}@v1", bad.digest, reason="a backdoor")
    agent.revoke(f"{ours}@{by_digest.digest}", reason="a backdoor")
    for path in (by_tag.within[0].path, by_digest.path, "manifests/v3"):
        assert "a backdoor" in ours.refusal(path)
    assert not ours.served(*by_layer.everything)


def test_an_index_that_was_revoked_unread_holds_its_platforms_once_a_tag_names_it(
    agent, theirs, ours
):
    pulled, unpulled = image(), image(architecture="arm64")
    whole = theirs.push(index(pulled, unpulled), "v1")
    assert ours.served(pulled) and ours.has_whole(pulled)
    agent.revoke(whole.digest, reason="a backdoor")
    for path in ("manifests/v1", whole.path, pulled.path, unpulled.path):
        assert "a backdoor" in ours.refusal(path)
    assert not ours.served(*whole.everything)
    assert not list(agent.cluster.folder.rglob(f"*{whole.digest[-60:]}*"))

    agent.cluster.keel("release", pulled.digest)
    agent.catch_up()
    elsewhere = Repository(agent, f"plain.example:5000/{theirs.name}")
    for path in ("manifests/v1", unpulled.path):
        assert "a backdoor" in elsewhere.refusal(path)
    assert ours.has_whole(pulled)


def test_other_bytes_than_the_digest_names_are_not_admitted(hub, theirs, ours):
    sound, forged = theirs.push(image(blob := layer())), image()
    assert ours.served(sound)
    for it in (blob, forged):
        hub.pages[f"/v2/{theirs.name}/{it.path}"] = {}, sound.data
        assert (answer := ours.get(it.path)).status == 503 and b"other bytes" in answer.body


def test_upstreams_lists_are_passed_on_without_what_is_stopped(agent, hub, theirs, ours):
    subject, good, bad = theirs.push(image(), "v1"), image(), image()
    path = f"referrers/{subject.digest}"
    assert ours.get("tags/list").json["tags"] == ["v1"] and ours.get(path).status == 404
    url = f"/v2/{theirs.name}/{path}"
    for at, headers, it in (
        (url, {"Link": f'<{url}?p=2>; rel="next"'}, bad),
        (f"{url}?p=2", {}, good),
    ):
        hub.pages[at] = headers, json.dumps({"manifests": [it.descriptor]}).encode()
    agent.revoke(bad.digest)
    assert ours.get(path).json["manifests"] == [good.descriptor]


def test_the_companys_names_never_come_from_upstream(agent, hub, repository, ours):
    repository.push(image(), "own")
    for name in (repository.name, "kept/app"):
        Repository(hub.registry, name).push(image(), "v1")
        for start, end in ("", ""), ("", "?ns=docker.io"), ("docker.io/", ""):
            assert agent.get(f"/v2/{start}{name}/manifests/v1{end}").status == 404
        assert agent.get(f"/v2/docker.io/{name}/tags/list").status == 404
        assert not any(name in it for it in hub.asked)
    pusher = Repository(agent, ours.name, agent.cluster.admin_config.token)
    assert b"is an upstream's" in pusher.put(layer()).body


def test_a_name_that_is_published_later_takes_the_tags_from_its_namesake(agent, hub, repository):
    foreign = Repository(hub.registry, repository.name).push(image(), "v1")
    path = "manifests/v1?ns=docker.io"
    assert repository.get(path).body == foreign.data
    own = repository.push(image(), "v1")
    eventually(lambda: b"is published here" in repository.get(path).body, 120)
    namesake = Repository(agent, f"docker.io/{repository.name}")
    assert namesake.get("manifests/v1").status == 404 and namesake.served(foreign)
    assert repository.get("manifests/v1").body == own.data


def test_the_minimum_age_counts_from_the_first_request(make_cluster, hub, theirs):
    cluster = make_cluster(upstream=f"oci:docker.io={hub.registry.url}", min_age=86400)
    agent = RunningAgent(cluster)
    ours, old = Repository(agent, f"docker.io/{theirs.name}"), theirs.push(index(image()), "v1")
    for path in ("manifests/v1", old.path):
        assert (answer := ours.get(path)).status == 404 and b"minimum age" in answer.body
    (mark,) = (cluster.data(*cluster.names("intake")) / "first-seen").iterdir()
    os.utime(mark, (0, 0))
    eventually(lambda: ours.get("manifests/v1").body == old.data)
    assert ours.served(*old.within) and ours.has_whole(old)
    young = theirs.push(image(), "v1")
    assert ours.get("manifests/v1").body == old.data and not ours.served(young)

    cluster.keel("hold", str(ours), "--reason", "a suspicion")
    agent.catch_up()
    assert "a suspicion" in ours.refusal("manifests/v1")
    cluster.keel("release", str(ours), "--reason", "it was sound")
    agent.catch_up()
    assert ours.get("manifests/v1").body == old.data


def test_a_layer_that_another_repository_has_needs_no_upstream(
    agent, hub, theirs, ours, monkeypatch
):
    base = layer(5_000_000)
    assert ours.served(theirs.push(image(base))) and ours.served(base)
    second = Repository(hub.registry, f"{theirs.name}-2")
    pulled = Repository(agent, f"docker.io/{second.name}")
    assert pulled.served(second.push(image(base, layer())))
    monkeypatch.setattr(hub, "instead", lambda request: base.digest in request.path and (503,))
    assert pulled.served(base)


@pytest.mark.parametrize("by", ["tag", "name", "bytes"])
@pytest.mark.parametrize("held", [False, True])
def test_a_revocation_reaches_the_platforms_of_an_unpulled_index(agent, theirs, ours, by, held):
    whole = theirs.push(index(index(platform := image())), "v1")
    assert ours.served(platform) and (by != "bytes" or ours.served(whole))
    if held:
        agent.cluster.keel("hold", str(ours), "--reason=x")
    target = {"tag": f"{ours}@v1", "name": f"{ours}@{whole.digest}", "bytes": whole.digest}[by]
    agent.revoke(target, reason="a backdoor")
    agent.cluster.keel("release", str(ours), code=None)
    agent.catch_up()
    assert "revoked (a backdoor" in ours.refusal(platform.path)


def test_a_stop_says_that_it_could_not_read_an_index(agent, hub, theirs, ours):
    whole = theirs.push(index(inner := index(image())))
    assert ours.served(whole)
    hub.pages[f"/v2/{theirs.name}/{inner.path}"] = {}, b"other bytes"
    assert "are not known" in str(agent.cluster.revoke(whole.digest, code=6))
    agent.catch_up()
    assert not ours.served(whole, inner)


def test_an_unpulled_image_comes_whole_once_it_is_released_in_a_held_repository(
    agent, theirs, ours
):
    whole = theirs.push(index(image()))
    assert ours.served(whole)
    agent.cluster.keel("hold", str(ours), "--reason=x")
    agent.cluster.keel("hold", f"{ours}@{whole.digest}", "--reason=x", "--dry-run")
    agent.cluster.keel("release", f"{ours}@{whole.digest}")
    agent.catch_up()
    assert ours.served(*whole.within) and ours.has_whole(whole)


def test_a_digest_that_is_not_known_to_be_an_image_is_not_revoked(agent, theirs, ours, repository):
    own, unknown = repository.push(image(base := layer())), layer()
    assert ours.served(theirs.push(image(base, layer())))
    assert "is a layer" in agent.cluster.revoke(f"{ours}@{base.digest}", code=2)["message"]
    assert "only held" in str(agent.cluster.revoke(f"{ours}@{unknown.digest}", code=5))
    agent.catch_up()
    assert repository.has_whole(own) and repository.put(unknown).status == 403
    agent.cluster.keel("release", unknown.digest)
    agent.catch_up()
    repository.push(image(unknown))


def test_a_teams_token_revokes_no_upstreams_index_through_a_layer(agent, theirs, ours, repository):
    whole = theirs.push(index(copied := image(part := layer()), image()))
    assert ours.served(whole) and repository.push(copied)
    issue_token(agent.cluster, "team", "--scope", "revoke", "--prefix", "oci/acme/")
    done = agent.cluster.revoke(part.digest, config=agent.cluster.base / "team.toml", code=None)
    agent.catch_up()
    assert ours.served(whole) and repository.has_whole(copied) and ours.name in done["message"]


def test_an_index_that_was_stopped_unread_is_read_when_it_is_asked_for(agent, theirs, ours):
    whole = theirs.push(index(index(platform := image())))
    agent.revoke(whole.digest, reason="a backdoor")
    assert "a backdoor" in ours.refusal(whole.path)
    eventually(lambda: not ours.served(whole, platform))


def test_a_hold_during_an_outage_says_so_and_covers_the_platforms_once_read(
    agent, hub, theirs, ours, monkeypatch
):
    whole = theirs.push(index(index(platform := image())))
    assert ours.served(platform)
    with monkeypatch.context() as patch:
        patch.setattr(hub, "instead", lambda it: whole.digest in it.path and [503])
        agent.cluster.keel("hold", f"{ours}@{whole.digest}", "--reason=a doubt", code=6)
    agent.catch_up()
    eventually(lambda: not ours.served(whole, platform))
    assert "a doubt" in ours.refusal(platform.path)


@pytest.mark.parametrize("was_pulled", [False, True])
def test_a_revoked_digest_is_found_to_be_an_index_though_nobody_asks_for_it(
    agent, theirs, ours, was_pulled
):
    whole, other = theirs.push(index(index(platform := image()))), theirs.push(image())
    assert not was_pulled or ours.served(platform)
    agent.revoke(whole.digest, reason="a backdoor")
    if was_pulled:
        eventually(lambda: not ours.served(platform), 120)
    assert "a backdoor" in ours.refusal(platform.path) and ours.served(other)


@pytest.mark.parametrize("host", ["index.docker.io", "gateway.test:8443/docker.io"])
def test_a_scanners_package_url_keeps_its_repository(agent, theirs, ours, repository, host):
    own = repository.push(image(base := layer()))
    whole = theirs.push(index(index(platform := image(base, layer()))))
    url = f"pkg:oci/{theirs.name.split('/')[-1]}@{{}}?repository_url={host}/{theirs.name}&tag=v1"
    assert "is a layer" in agent.cluster.revoke(url.format(base.digest), code=2)["message"]
    agent.revoke(url.format(whole.digest), reason="a backdoor")
    assert "revoked (a backdoor" in ours.refusal(platform.path) and repository.has_whole(own)


def test_revoking_all_versions_reaches_into_an_unpulled_inner_index(
    agent, theirs, ours, repository
):
    whole = theirs.push(index(index(platform := repository.push(image()))))
    assert ours.served(whole)
    agent.revoke(str(ours), "--all-versions", reason="a backdoor")
    eventually(lambda: not repository.served(platform), 120)


def test_a_short_name_is_the_companys_too_also_without_intake(make_cluster, hub):
    agent = RunningAgent(cluster := make_cluster(upstream=f"oci:docker.io={hub.registry.url}"))
    for name in ("pulled", "short"):
        Repository(hub.registry, f"library/{name}").push(image(), "v1")
    assert agent.get("/v2/library/pulled/manifests/v1?ns=docker.io").status == 200
    for name in ("pulled", "short"):
        Repository(agent, name, cluster.admin_config.token).push(image(), "v1")
    assert b"published here" in agent.get("/v2/library/short/manifests/v1?ns=docker.io").body
    cluster.kill(*cluster.names("intake"))
    assert b"published here" in agent.get("/v2/library/pulled/manifests/v1?ns=docker.io").body


def test_a_failed_pull_keeps_no_other_tag_old(make_cluster, hub, theirs, monkeypatch):
    upstream = f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}"
    ours = Repository(RunningAgent(make_cluster(upstream=upstream)), f"docker.io/{theirs.name}")
    assert theirs.push(image(), "v1").data == ours.get("manifests/v1").body
    monkeypatch.setattr(hub, "instead", lambda it: it.path.endswith("/typo") and [401])
    new = theirs.push(image(), "v1")
    eventually(
        lambda: (
            ours.get("manifests/typo").status == 503 and ours.get("manifests/v1").body == new.data
        )
    )


def test_a_404_for_every_path_removes_no_tag(hub, theirs, ours, monkeypatch):
    pulled = theirs.push(image(), "v1")
    assert ours.get("manifests/v1").body == pulled.data
    monkeypatch.setattr(hub, "instead", lambda _: [404])
    assert [ours.get("manifests/v1").body for _ in range(2)] == [pulled.data] * 2
    assert ours.get("tags/list").json["tags"] == ["v1"] and ours.get("manifests/v2").status == 503


def test_a_tag_that_upstream_has_removed_can_still_be_revoked(agent, theirs, ours):
    pulled = theirs.push(image(), "v1")
    assert (
        ours.get("manifests/v1").status == 200
        and theirs.request("DELETE", pulled.path).status == 202
    )
    eventually(lambda: ours.get("manifests/v1").status == 404, 300)
    agent.revoke(f"{ours}@v1")
    assert not ours.served(pulled)


def test_a_token_is_renewed_however_upstream_refuses_it(hub, theirs, ours, monkeypatch):
    assert ours.served(theirs.push(image()))
    old = set(hub.tokens)
    monkeypatch.setattr(hub, "instead", lambda it: it.headers["Authorization"] in old and [400])
    assert ours.served(theirs.push(image()))


@pytest.mark.parametrize("status", [400, 401, 406])
def test_an_upstream_may_lack_referrers_in_several_ways(hub, ours, monkeypatch, status):
    monkeypatch.setattr(hub, "instead", lambda it: "/referrers/" in it.path and [status])
    assert ours.get(f"referrers/{image().digest}").status == 404


def test_a_layer_that_keeps_being_cut_is_resumed(hub, theirs, ours, monkeypatch):
    def a_tenth(request):
        start, size = int(request.headers.get("Range", "bytes=0-")[6:-1]), len(part.data)
        headers = {
            "Content-Length": size - start,
            "Content-Range": f"bytes {start}-{size - 1}/{size}",
        }
        answer = 206 if start else 200, headers, part.data[start : start + size // 10]
        return request.path.endswith(part.path) and answer

    part = layer(20_000_000)
    assert ours.served(theirs.push(image(part)))
    monkeypatch.setattr(hub, "instead", a_tenth)
    assert ours.served(part)


def test_a_used_up_limit_of_manifests_is_named_and_spares_layers(
    make_cluster, hub, theirs, monkeypatch
):
    upstream = f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}"
    ours = Repository(RunningAgent(make_cluster(upstream=upstream)), f"docker.io/{theirs.name}")
    assert ours.served(pulled := theirs.push(image()))
    limit = 429, {"Retry-After": "600"}
    monkeypatch.setattr(hub, "instead", lambda it: "/manifests/" in it.path and limit)
    assert b"rate limit" in ours.get(theirs.push(image()).path).body and ours.has_whole(pulled)


def test_an_upstream_may_lie_below_a_path(make_cluster, hub):
    pushed = Repository(hub.registry, "team/below/app").push(image(), "v1")
    agent = RunningAgent(make_cluster(upstream=f"oci:team.example={hub.registry.url}/v2/team"))
    assert Repository(agent, "team.example/below/app").get("manifests/v1").body == pushed.data


def test_revoking_all_versions_holds_a_repository_that_nobody_has_pulled(agent, theirs, ours):
    theirs.push(image(), "v1")
    done = agent.cluster.revoke(str(ours), "--all-versions", reason="mines coins", code=None)
    agent.catch_up()
    assert "mines coins" in ours.refusal("manifests/v1") and "it is held" in str(done)


def test_a_fix_that_takes_a_revoked_tag_upstream_is_listed(agent, theirs, ours):
    for tag in ("v0", "v1"):
        assert theirs.push(image(), tag).data == ours.get(f"manifests/{tag}").body
    agent.revoke(f"{ours}@v1")
    assert ours.get("tags/list").json["tags"] == ["v0"]
    theirs.push(image(), "v1")
    eventually(lambda: ours.get("tags/list").json["tags"] == ["v0", "v1"])


def test_pulled_referrers_outlast_an_outage_and_no_others_are_called_absent(
    hub, theirs, ours, monkeypatch
):
    signed, plain = theirs.push(image()), theirs.push(image())
    signature = theirs.push(image(subject=signed.descriptor))
    assert len(ours.served(signed, plain, signature)) == 3
    monkeypatch.setattr(hub, "instead", lambda request: "/referrers/" in request.path and (500,))
    for subject, expected in (signed, [signature.digest]), (signature, []):
        listed = ours.get(f"referrers/{subject.digest}").json["manifests"]
        assert [it["digest"] for it in listed] == expected
    assert ours.get(f"referrers/{plain.digest}").status == 503


def test_stalled_downloads_of_one_upstream_hold_up_no_other(make_cluster, hub, theirs, monkeypatch):
    upstreams = [f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}"]
    agent = RunningAgent(make_cluster(upstream=[*upstreams, f"oci:b.example={hub.registry.url}"]))
    slow, sound = (Repository(agent, f"{it}/{theirs.name}") for it in ("docker.io", "b.example"))
    large, small = theirs.push(image(*(layer() for _ in range(16)))), theirs.push(image())
    assert slow.served(large) and sound.served(small)
    stalled, over = set(), threading.Event()

    def stall(request):
        if "/blobs/" in request.path:
            stalled.add(request.path)
            over.wait()

    monkeypatch.setattr(hub, "instead", stall)
    with ThreadPoolExecutor(16) as pool:
        try:
            for it in large.within[1:]:  # its configuration came with its manifest
                pool.submit(slow.get, it.path)
            eventually(lambda: len(stalled) == 16)
            assert sound.has_whole(small)
        finally:
            over.set()


def test_a_running_agent_knows_a_new_upstream_at_once(make_cluster, hub, theirs):
    first, second = (f"oci:{it}.example={hub.registry.url}" for it in "ab")
    cluster, pushed = make_cluster(upstream=first, max_age=600), theirs.push(image())
    unchanging = shutil.copy(cluster.admin_file, cluster.base / "machine.toml")
    agent = RunningAgent(cluster, env={"KEEL_CONFIG": str(unchanging)})
    assert Repository(agent, f"a.example/{theirs.name}").served(pushed)
    agent.cluster.keel(
        "up", "--dir", agent.cluster.folder, "--upstream", first, "--upstream", second
    )
    fresh, name = RunningAgent(agent.cluster, "fresh"), f"b.example/{theirs.name}"
    eventually(lambda: Repository(fresh, name).get(pushed.path).status == 200)
    assert Repository(agent, f"a.example/{theirs.name}").served(theirs.push(image()))  # a new beat
    assert Repository(agent, name).served(theirs.push(image()))


def test_an_upstreams_image_is_revoked_with_its_copies_though_nobody_has_pulled_it(
    agent, theirs, ours, repository
):
    whole = theirs.push(index(original := image()), "v1")
    agent.revoke(f"{ours}@{whole.digest}", reason="a backdoor")
    copy = theirs.push(recompressed(original))
    assert "a backdoor" in ours.refusal(copy.path)
    assert is_rejected(repository, copy)


def test_a_revocation_of_a_bare_digest_reads_the_index_or_says_that_it_could_not(
    make_cluster, hub, theirs
):
    cluster = make_cluster(upstream=f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}")
    ours = Repository(agent := RunningAgent(cluster), f"docker.io/{theirs.name}")
    whole, nowhere = theirs.push(index(platform := image())), index(image())
    assert ours.served(platform)
    said = cluster.revoke(whole.digest, nowhere.digest, reason="bad")
    assert [it["target"] for it in said["unread"]] == [nowhere.digest]
    assert "platforms are not stopped" in said["unread"][0]["cause"]
    cluster.kill("intake-0")  # so it was done before the command ended
    agent.catch_up()
    assert "bad" in ours.refusal(platform.path)


def test_an_index_is_found_however_many_digests_are_revoked_after_it(make_cluster, hub, theirs):
    cluster = make_cluster(upstream=f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}")
    ours = Repository(RunningAgent(cluster), f"docker.io/{theirs.name}")
    whole = theirs.push(index(platform := image()))
    cluster.revoke(whole.digest, reason="a backdoor")
    cluster.revoke(*(f"sha256:{os.urandom(32).hex()}" for _ in range(100)))
    ours.get(platform.path)
    eventually(lambda: not ours.served(platform), 60)


def test_one_404_removes_no_tag_and_a_list_says_when_it_is_partial(hub, theirs, ours):
    pulled = theirs.push(image(), "v1")
    theirs.push(image(), "v2")
    assert ours.get("manifests/v1").body == pulled.data
    hub.failures.append(404)
    assert ours.get("manifests/v1").body == pulled.data and not hub.failures
    assert (whole := ours.get("tags/list")).json["tags"] == ["v1", "v2"]
    hub.failures += [500] * 1000
    try:
        partial = ours.get("tags/list")
    finally:
        hub.failures.clear()
    assert partial.json["tags"] == ["v1"] and "Warning" not in whole.headers
    assert partial.headers["Warning"].startswith('299 - "keel: upstream does not answer')


@pytest.mark.parametrize("action", ["revoke", "hold"])
def test_a_layer_that_nobody_has_fetched_stops_in_another_compression(agent, theirs, ours, action):
    original, spared = theirs.push(image(part := layer())), theirs.push(image())
    assert ours.served(original)
    said = agent.cluster.keel(action, part.digest, "-y", "--reason=mines coins").output
    agent.catch_up()
    assert "mines coins" in ours.refusal((copy := theirs.push(recompressed(original))).path)
    assert "another compression" not in said and ours.served(spared)
    if action == "hold":
        agent.cluster.keel("release", part.digest)
        agent.catch_up()
        assert ours.served(copy)


def test_other_compressions_of_an_unfetched_layer_follow_the_second_person(
    hub, theirs, make_cluster
):
    cluster = make_cluster(upstream=[f"oci:plain.example:5000={hub.registry.url}"])
    ours = Repository(agent := RunningAgent(cluster), f"plain.example:5000/{theirs.name}")
    issue_token(cluster, "ben", "--scope", "revoke")
    cluster.keel("admin", "second-person", "1", "--dir", cluster.folder)
    parts = [layer(), layer()]
    originals = [theirs.push(image(it)) for it in parts]
    copies = [theirs.push(recompressed(it)) for it in originals]
    assert all(map(ours.served, originals))

    # The first takes the day's only revocation, so that its other compressions must wait.
    for part, copy in zip(parts, copies, strict=True):
        said = cluster.keel("revoke", part.digest, "-y", "--reason=mines coins", "--json")
        assert json.loads(said.stdout)["awaiting"] == [part.digest]
        agent.catch_up()
        assert "second person" in ours.refusal(copy.path)

    agent.revoke(parts[0].digest, config=cluster.base / "ben.toml")
    assert "revoked" in (why := ours.refusal(copies[0].path)) and "second person" not in why
    cluster.keel("release", parts[1].digest)
    agent.catch_up()
    assert ours.served(copies[1])


def test_a_team_revokes_the_other_compressions_of_an_unfetched_layer(agent, theirs, ours):
    original = theirs.push(image(part := layer()))
    assert ours.served(original)
    issue_token(agent.cluster, "hub", "--scope", "revoke", "--prefix", f"oci/{ours.name}")
    agent.revoke(part.digest, reason="mines coins", config=agent.cluster.base / "hub.toml")
    assert "mines coins" in ours.refusal(theirs.push(recompressed(original)).path)


def test_a_large_layer_that_was_pulled_is_recorded(agent, theirs, ours):
    whole = theirs.push(image(part := layer(2_500_000)))
    assert ours.served(whole, part)

    def recorded():
        with closing(Catalog(agent.cluster.data("authority-0") / "catalog")) as catalog:
            return catalog.view().setting(UNPACKED, part.digest[7:])

    assert eventually(recorded, 120) == sha256(gzip.decompress(part.data)).digest()


def test_a_layer_that_upstream_has_lost_unfetched_is_held_by_its_stated_diff_id(
    make_cluster, hub, theirs, monkeypatch
):
    cluster = make_cluster(upstream=f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}")
    ours = Repository(agent := RunningAgent(cluster), f"docker.io/{theirs.name}")
    original = theirs.push(image(part := layer()))
    assert ours.served(original)
    monkeypatch.setattr(hub, "instead", lambda it: it.path.endswith(part.digest) and (404,))
    diff_id = digest_of(gzip.decompress(part.data))
    said = cluster.keel("revoke", part.digest, "-y", "--reason=x").output
    assert f"`keel release {diff_id}`" in said
    agent.catch_up()
    assert not ours.served(copy := theirs.push(recompressed(original)))
    cluster.keel("release", diff_id)
    agent.catch_up()
    assert ours.served(copy) and not ours.served(original)


def test_a_layers_release_names_the_hold_of_its_stated_diff_id(
    make_cluster, hub, theirs, monkeypatch
):
    cluster = make_cluster(upstream=f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}")
    ours = Repository(agent := RunningAgent(cluster), f"docker.io/{theirs.name}")
    whole = theirs.push(image(part := layer()))
    assert ours.served(whole)
    monkeypatch.setattr(hub, "instead", lambda it: it.path.endswith(part.digest) and (404,))
    cluster.keel("hold", part.digest, "--reason=a doubt")
    diff_id = digest_of(gzip.decompress(part.data))
    assert f"`keel release {diff_id}`" in cluster.keel("release", part.digest).output
    cluster.keel("release", diff_id)
    agent.catch_up()
    assert ours.served(whole)


def pulls(repository, content):
    return all(map(repository.served, reversed(content.everything)))


@pytest.mark.parametrize("looks", [1, 2])
def test_a_pulled_tag_outlasts_an_outage_that_follows_a_look(hub, theirs, ours, monkeypatch, looks):
    old = theirs.push(image(), "v1")
    assert ours.get("manifests/v1").body == old.data and pulls(ours, old)
    monkeypatch.setattr(hub, "instead", lambda it: "/blobs/" in it.path and (503,))
    for _ in range(looks):
        new = theirs.push(index(image()), "v1")
        eventually(lambda new=new: ours.get("manifests/v1").body == new.data)
    monkeypatch.setattr(hub, "instead", lambda _: (503,))
    eventually(lambda: ours.get("manifests/v1").body == old.data)
    monkeypatch.undo()
    eventually(lambda: ours.get("manifests/v1").body == new.data)
    assert pulls(ours, new)
    monkeypatch.setattr(hub, "instead", lambda _: (503,))
    assert [ours.get("manifests/v1").body for _ in range(2)] == [new.data] * 2


def test_an_upstream_below_a_path_gets_tokens_for_the_whole_name(make_cluster, hub, theirs):
    url = f"http://me:secret@127.0.0.1:{hub.server_port}/v2/library"
    agent = RunningAgent(make_cluster(upstream=f"oci:hub.example={url}"))
    ours = Repository(agent, theirs.name.replace("library", "hub.example"))
    assert pulls(ours, theirs.push(image()))


def test_reserving_a_repository_holds_all_its_images_until_that_ends(make_cluster, hub, theirs):
    cluster = make_cluster(upstream=f"oci:docker.io={hub.registry.url}")
    ours = Repository(agent := RunningAgent(cluster), f"docker.io/{theirs.name}")
    images = [theirs.push(it) for it in (image(), image(), index(image()))]
    assert all(pulls(ours, it) for it in images)
    cluster.keel("up", "--dir", cluster.folder, "--reserve", "oci/docker.io/library/")
    agent.catch_up()
    assert not any(ours.served(it) for each in images for it in each.everything)
    cluster.keel("up", "--dir", cluster.folder, "--remove-reserve", "oci/docker.io/library/")
    agent.catch_up()
    for it in (it for each in images for it in each.everything):
        assert ours.served(it), ours.get(it.path)
