"""A tag moves and a digest does not: what revoking and holding images stops, and what it spares."""

import json
from concurrent.futures import ThreadPoolExecutor, wait
from socket import gethostname

import pytest

from keelmirror.authority.rules.survey import FEWEST
from keelmirror.errors import UsageError
from keelmirror.wire.writes import Stop
from tests.support import authority
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.images import IMAGE, Content, Repository, digest_of, image, index, layer
from tests.support.registry_gateway import issue_token


def decide(agent, action, target, code=0):
    agent.cluster.keel(action, target, "--reason", "a suspicion", code=code)
    agent.catch_up()


def is_on_a_mirror(cluster, content):
    files = (it for name in cluster.names("mirror") for it in cluster.data(name).rglob("*"))
    return any(content.digest.removeprefix("sha256:")[2:] in it.name for it in files)


def test_a_revoked_tag_stops_its_image_everywhere_and_a_fix_takes_the_tag(agent, new_repository):
    app, copy = new_repository(), new_repository()
    shared, own, bad = layer(1_200_000), layer(1_200_000), layer()
    arm = image(layer(), architecture="arm64")
    whole = app.push(index(amd := image(shared, own, bad), arm), "v1")
    other = app.push(image(shared), "other")
    copy.push(amd, "copy")
    assert app.has_whole(whole) and is_on_a_mirror(agent.cluster, own)

    agent.revoke(f"{app}@v1", reason="mines coins")
    for path in ("manifests/v1", whole.path, amd.path, arm.path):
        assert "mines coins" in app.refusal(path)
    assert "mines coins" in app.request("HEAD", "manifests/v1").reason
    assert "mines coins" in copy.refusal("manifests/copy")
    assert app.served(*whole.everything) == [shared] and app.has_whole(other)
    assert not copy.served(*amd.everything)
    assert app.get("tags/list").json["tags"] == ["other"]
    eventually(lambda: not is_on_a_mirror(agent.cluster, own))
    assert is_on_a_mirror(agent.cluster, shared)

    assert [app.put(it).status for it in amd.everything] == [403, 201, 201, 201, 403]
    assert app.served(*amd.everything) == [shared]
    fixed = app.push(image(shared, own), "v1")
    assert app.get("manifests/v1").body == fixed.data and app.has_whole(fixed)
    history = agent.cluster.keel("log", f"{app}@v1").stdout
    assert f"v1 = {whole.digest}" in history and f"v1 = {fixed.digest}" in history


def test_a_revoked_layer_stops_each_image_that_has_it_and_no_other(agent, new_repository):
    app, tool, bad = new_repository(), new_repository(), layer()
    arm = image(architecture="arm64")
    app.push(index(index(amd := image(layer(), bad), arm)), "v1")
    tool.push(second := image(bad, layer()), "v1")
    preview = agent.cluster.keel("revoke", bad.digest, "--reason", "x", "--dry-run").output
    assert second.digest.removeprefix("sha256:") in preview
    words = "revoke", f"{app}@{bad.digest}", "--reason", "x", "-y"
    assert "is a layer" in agent.cluster.keel(*words, code=2).stderr

    agent.revoke(bad.digest, reason="a backdoor")
    for path in ("manifests/v1", amd.path, bad.path):
        assert "a backdoor" in app.refusal(path)
    assert not tool.served(*second.everything) and app.has_whole(arm)
    assert app.put(bad).status == app.put(image(bad)).status == 403
    assert app.has_whole(app.push(index(image(), arm), "v1"))


@pytest.mark.parametrize("by", ["tag", "digest", "repository"])
def test_a_hold_covers_platforms_and_layers_until_it_ends(agent, repository, by):
    whole = repository.push(index(image(), image(architecture="arm64")), "v1")
    target = {"tag": f"{repository}@v1", "digest": whole.digest}.get(by, str(repository))
    decide(agent, "hold", target)
    for it in whole.everything:
        assert "a suspicion" in repository.refusal(it.path)
    decide(agent, "release", target)
    assert repository.has_whole(whole)


def test_a_held_image_lends_its_layers_to_a_fix(agent, repository):
    held = repository.push(image(base := layer(), bad := layer()), "v1")
    decide(agent, "hold", bad.digest)
    assert not repository.served(*held.everything)
    assert repository.request("HEAD", base.path).status == 404
    fixed = repository.push(image(base, layer()), "v1")
    assert repository.has_whole(fixed)
    agent.revoke(f"{repository}@{fixed.digest}")
    assert not repository.served(*held.everything, *fixed.everything)
    decide(agent, "release", bad.digest)
    assert repository.has_whole(held)


def test_a_platform_stays_held_while_any_index_that_has_it_is(agent, repository):
    repository.push(index(shared := image(), image()), "one")
    repository.push(index(shared, image()), "two")
    for action, tag in ("hold", "one"), ("hold", "two"):
        decide(agent, action, f"{repository}@{tag}")
    assert "Still stopped" in agent.cluster.keel("release", f"{repository}@one").stdout
    agent.catch_up()
    assert not repository.served(*shared.everything)
    decide(agent, "release", f"{repository}@two")
    assert repository.get("tags/list").json["tags"] == ["one", "two"]


def test_revoking_all_versions_spares_layers_in_other_repositories(agent, new_repository):
    app, other, base = new_repository(), new_repository(), layer()
    gone, stays = app.push(image(base, layer()), "v1"), other.push(image(base), "v1")
    agent.revoke(str(app), "--all-versions")
    assert not app.served(*gone.everything) and other.has_whole(stays)


def test_a_very_large_revocation_follows_the_same_rules(agent, repository, tmp_path):
    by_index, by_layer = repository.push(index(image())), repository.push(image(bad := layer()))
    digests = [by_index.digest, bad.digest, *(digest_of(b"%d" % it) for it in range(FEWEST))]
    (tmp_path / "list").write_text("\n".join(digests))
    agent.revoke("--from", tmp_path / "list")
    assert not repository.served(*by_index.everything, *by_layer.everything)


def test_a_token_for_one_name_revokes_no_platform_that_another_has(agent, new_repository):
    mine, theirs = new_repository(), new_repository()
    whole = mine.push(index(shared := theirs.push(image())), "v1")
    alone = mine.push(index(image(shared.within[1], layer())), "v2")
    rights = "--scope", "revoke", "--prefix", f"oci/{mine.name}"
    issue_token(agent.cluster, "team", *rights)
    team = agent.cluster.base / "team.toml"
    assert theirs.name in agent.cluster.revoke(f"{mine}@v1", config=team, code=None)["message"]
    agent.revoke(f"{mine}@v2", config=team)
    assert mine.has_whole(whole) and theirs.has_whole(shared) and not mine.served(*alone.within)


def test_the_leader_takes_no_stop_of_a_tag_and_an_unknown_one_voids_no_other(agent, repository):
    pushed = repository.push(image(), "v1")
    with pytest.raises(UsageError, match="is a tag"):
        authority.write(agent.cluster, Stop("revoke", f"{repository}@v1", "x"))
    done = agent.cluster.revoke(f"{repository}@typo", f"{repository}@v1", code=None)
    agent.catch_up()
    assert not done["ok"] and "typo" in str(done) and not repository.served(pushed)


def test_who_names_the_machine_that_pulled_a_tag(agent, repository):
    assert repository.has_whole(repository.push(image(), "v1"))
    eventually(lambda: gethostname() in agent.cluster.keel("who", f"{repository}@v1").stdout)


def test_who_names_the_machine_that_pulled_only_a_platform(agent, repository):
    whole = repository.push(index(index(platform := image())), "v1")
    assert repository.served(platform)
    for target in (f"{repository}@v1", whole.digest):
        eventually(lambda it=target: gethostname() in agent.cluster.keel("who", it).stdout)


def test_a_hold_of_an_indexs_bytes_covers_a_platforms_copy(agent, new_repository):
    built, copy = new_repository(), new_repository()
    whole = built.push(index(index(platform := copy.push(image()))))
    decide(agent, "hold", whole.digest)
    assert "a suspicion" in copy.refusal(platform.path)
    decide(agent, "release", whole.digest)
    assert copy.has_whole(platform)


@pytest.mark.parametrize("by", ["name", "bytes"])
def test_revoking_one_platform_ends_no_hold_on_the_other(agent, repository, by):
    whole = repository.push(index(image(bad := layer()), other := image()))
    decide(agent, "hold", target := f"{repository}@" * (by == "name") + whole.digest)
    agent.revoke(bad.digest)
    assert "a suspicion" in repository.refusal(other.path)
    decide(agent, "release", target, code=None)
    assert repository.has_whole(other)


def test_a_hold_and_its_release_pass_a_revoked_inner_index(agent, repository):
    outer = repository.push(index(inner := index(bad := image(), other := image())))
    for it in (inner, outer):
        decide(agent, "hold", it.digest)
    agent.revoke(bad.digest)
    for action, it, is_served in (
        ("release", outer, False),
        ("release", inner, True),
        ("hold", outer, False),
        ("release", outer, True),
    ):
        decide(agent, action, it.digest, code=None)
        assert bool(repository.served(other)) == is_served


def test_an_inner_index_can_be_released_within_a_held_one(agent, repository):
    outer = repository.push(index(inner := index(image()), image()))
    decide(agent, "hold", outer.digest)
    decide(agent, "release", inner.digest)
    assert repository.served(*outer.everything) == inner.everything


@pytest.mark.parametrize("by", ["name", "bytes"])
def test_a_platform_can_be_released_within_a_held_index(agent, repository, by):
    whole = repository.push(index(sound := image(), other := image()))
    start = f"{repository}@" * (by == "name")
    decide(agent, "hold", start + whole.digest)
    decide(agent, "release", start + sound.digest)
    assert repository.served(*whole.everything) == sound.everything
    decide(agent, "hold", start + whole.digest)
    assert not repository.served(sound, other)


def test_an_index_can_be_released_within_a_held_repository(agent, repository):
    whole, other = repository.push(index(index(image()), image()), "v1"), repository.push(image())
    decide(agent, "hold", str(repository))
    decide(agent, "release", f"{repository}@v1")
    assert repository.has_whole(whole) and not repository.served(other)
    decide(agent, "hold", str(repository))
    assert not repository.served(*whole.everything)


def test_a_preview_lists_the_indexes_that_a_layer_takes_along(agent, repository):
    whole = repository.push(index(index(image(bad := layer()))))
    assert (
        whole.digest in agent.cluster.keel("revoke", bad.digest, "--reason=x", "--dry-run").output
    )


def test_a_second_person_confirms_the_image_that_was_meant_and_not_its_fix(make_cluster):
    agent = RunningAgent(cluster := make_cluster())
    app, copy = (Repository(agent, it, cluster.admin_config.token) for it in ("app", "copy"))
    bad = app.push(index(platform := copy.push(image())), "v1")
    issue_token(cluster, "ben", "--scope", "revoke")
    cluster.keel("admin", "second-person", "0", "--dir", cluster.folder)
    advice = cluster.keel("revoke", f"{app}@v1", "--reason=bad", "-y").stdout
    assert advice.rstrip().endswith(f"{app}@{bad.digest}") and "same command" not in advice
    agent.catch_up()
    assert "second person" in copy.refusal(platform.path)
    fix, ben = app.push(image(), "v1"), cluster.base / "ben.toml"
    assert bad.digest in cluster.revoke(f"{app}@v1", config=ben, code=2)["message"]
    agent.revoke(f"{app}@{bad.digest}", config=ben)
    assert app.has_whole(fix) and "revoked" in copy.refusal(platform.path)

    whole = app.push(index(first := image(), second := copy.push(image())))
    for config in (None, ben):
        agent.revoke(first.digest, config=config)
    agent.revoke(whole.digest)
    assert "second person" in copy.refusal(second.path)
    agent.revoke(whole.digest, config=ben)
    assert "second person" not in copy.refusal(second.path)


def test_a_held_image_says_whose_hold_it_is(agent, repository):
    whole = repository.push(index(index(platform := image(part := layer()))))
    for held, asked in (part.digest, whole), (f"{repository}@{whole.digest}", platform):
        decide(agent, "hold", held)
        said = agent.cluster.keel("review", f"{repository}@{asked.digest}", "--json", code=None)
        assert f'"{held}"' in said.stdout
        decide(agent, "release", held)


@pytest.mark.parametrize("place", ["&repository_url=a.test%2Fapp", "", "&repository_url=gw:1/{}"])
def test_a_scanners_package_url_names_its_image(agent, repository, place):
    pushed = repository.push(index(image()))
    url = f"pkg:oci/{repository.name.split('/')[-1]}@{pushed.digest.replace(':', '%3A')}"
    url += "?arch=amd64" + place.format(repository.name)
    decide(agent, "hold", url)
    assert not repository.served(*pushed.everything)
    assert "a suspicion" in agent.cluster.keel("review", url, code=None).stdout
    decide(agent, "release", url)
    assert repository.has_whole(pushed)
    agent.revoke(url, reason="mines coins")
    for it in pushed.everything:
        assert "mines coins" in repository.refusal(it.path)


def test_a_pull_that_a_revocation_overtakes_is_told_the_reason(agent, repository):
    pushed = repository.push(image(part := layer()))
    agent.revoke(pushed.digest, reason="mines coins")
    assert "mines coins" in repository.refusal(part.path)
    assert (
        repository.request("HEAD", part.path).status == repository.get(layer().path).status == 404
    )
    assert repository.has_whole(repository.push(image(part, layer())))


def test_a_scanners_package_url_with_a_layers_digest_revokes_no_image(agent, repository):
    pushed = repository.push(image(base := layer()))
    url = f"pkg:oci/app@{base.digest}?repository_url=a.test%2Fapp"
    assert agent.cluster.keel("revoke", url, "--reason", "why", "--yes", code=None).returncode
    assert repository.served(pushed)


def test_bytes_that_everybody_shares_spread_no_stop(agent, repository, tmp_path):
    empty = Content("application/vnd.oci.empty.v1+json", b"{}")
    fields = {"schemaVersion": 2, "config": empty.descriptor, "layers": []}
    artifact = repository.push(Content(IMAGE, json.dumps(fields).encode(), (empty,)))
    for name, data in {
        "settings": b"{}",
        "empty": b"",
        "LICENSE": b"terms",
        "tool": b"code",
    }.items():
        (tmp_path / name).write_bytes(data)
    for version in "12":
        agent.publish("--as", f"pkg:generic/tool@{version}", *tmp_path.iterdir())
    agent.revoke("pkg:generic/tool@1")
    assert "hold nothing" in str(agent.cluster.revoke(empty.digest, code=5))
    stopped = [
        it.name
        for it in tmp_path.iterdir()
        if agent.get(f"/generic/tool/2/{it.name}").status != 200
    ]
    assert stopped == ["tool"] and repository.has_whole(artifact)
    assert agent.get("/generic/tool/1/settings").status == 403


def test_a_revocation_by_tag_waits_for_the_authority(make_cluster):
    agent = RunningAgent(cluster := make_cluster(mirrors=1, max_age=300))
    app = Repository(agent, "acme/app", cluster.admin_config.token)
    pushed = app.push(image(), "v1")
    cluster.pause("authority-0")
    with ThreadPoolExecutor() as pool:
        revoking = pool.submit(agent.revoke, f"{app}@v1", "--timeout", "150")
        wait([revoking], 10)
        cluster.resume("authority-0")
        revoking.result()
    assert not app.served(pushed)
