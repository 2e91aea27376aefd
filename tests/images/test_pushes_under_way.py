"""Blobs that wait for their manifest, while stops, other pushes and faults happen."""

from tests.cluster.test_lost_bytes import restore
from tests.cluster.test_restores import on_replica
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.faults import valve_to
from tests.support.images import Repository, image, index, layer


def test_a_push_keeps_a_layer_that_it_was_told_is_there(agent, repository):
    repository.push(image(base := layer(2_500_000), layer()), "v1")
    fixed = image(base)
    assert repository.request("HEAD", base.path).status == 200
    assert repository.put(fixed.within[0]).status == 201
    agent.revoke(f"{repository}@v1")
    assert repository.put(fixed, "v2").status == 201 and repository.has_whole(fixed)


def test_an_unfinished_push_gives_readers_no_held_layer(agent, repository):
    repository.push(image(part := layer()), "v1")
    agent.cluster.keel("hold", f"{repository}@v1", "--reason=a suspicion")
    agent.catch_up()
    assert repository.put(part).status == 201 and "a suspicion" in repository.refusal(part.path)


def test_a_refused_push_takes_no_layer_from_another(agent, repository):
    bad, fix = repository.push(image(base := layer(), layer())), image(base, layer())
    agent.revoke(bad.digest)
    statuses = [repository.put(it).status for it in (*fix.within, *bad.everything)]
    assert statuses == [201] * 3 + [403, 201, 201, 403]
    assert not repository.served(*bad.everything)
    assert repository.put(fix).status == 201 and repository.has_whole(fix)


def test_a_refused_push_of_an_index_that_was_revoked_unread_holds_its_platforms(agent, repository):
    whole = index(index(platform := image()))
    agent.revoke(whole.digest, reason="a backdoor")
    repository.push(*whole.within)
    assert repository.put(whole).status == 403 and "a backdoor" in repository.refusal(platform.path)
    agent.cluster.keel("release", whole.within[0].digest)
    assert repository.put(whole).status == 403 and repository.has_whole(platform)


def test_a_damaged_blob_is_not_served_and_is_asked_for_again(agent, repository):
    whole = image(part := layer())
    assert repository.put(part).status == 201
    (file,) = agent.cluster.base.glob(f"**/pushes/*/{part.digest[7:]}")
    file.write_bytes(bytes(len(part.data)))
    assert repository.request("HEAD", part.path).status == 404 and not repository.served(part)
    assert repository.has_whole(repository.push(whole))


def test_a_build_cache_may_be_an_index_of_blobs(repository):
    assert repository.has_whole(repository.push(index(layer(), layer()), "cache"))


def test_nothing_is_called_unknown_while_the_catalog_may_be_old(make_cluster):
    agent = RunningAgent(cluster := make_cluster(max_age=90))
    app = Repository(agent, "acme/app", cluster.admin_config.token)
    absent = image()
    assert app.get(absent.path).status == 404 and app.put(layer()).status == 201
    cluster.pause(*cluster.names("authority"))
    try:
        assert b"MANIFEST_BLOB_UNKNOWN" not in app.put(index(absent)).body
        for path in (absent.path, absent.within[0].path, "tags/list"):
            assert app.get(path).status == 412
    finally:
        cluster.resume(*cluster.names("authority"))
    eventually(lambda: b"MANIFEST_BLOB_UNKNOWN" in app.put(index(absent)).body)


def test_an_index_is_pushed_behind_a_mirror_that_is_cut_off(make_cluster):
    cluster = make_cluster(mirrors=1, signers=1, max_age=900)
    with valve_to(cluster.url("authority-0")) as uplink:
        cluster.detour("mirror-0", {"authority-0": uplink.url})
        config = {"KEEL_CONFIG": str(cluster.folder / "admin.toml")}  # which names the replica
        app = Repository(RunningAgent(cluster, env=config), "app", cluster.admin_config.token)
        assert app.has_whole(app.push(image(), "v1"))
        uplink.holds = "all"
        whole = index(image())
        paths = whole.path, "manifests/v2"
        assert [app.request("HEAD", it).status for it in paths] == [404, 404]
        app.push(whole, "v2")
        assert [app.request("HEAD", it).status for it in paths] == [412, 412]
        uplink.holds = None
        eventually(lambda: app.get("manifests/v2").body == whole.data, 300)


def test_an_image_that_a_restore_has_lost_is_asked_for_again(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    app = Repository(RunningAgent(cluster), "app", cluster.admin_config.token)
    app.push(image())
    on_replica(cluster, "backup", tmp_path / "backup")
    lost = app.push(image(), "v1")
    restore(cluster, tmp_path / "backup")
    app.server = RunningAgent(cluster, "fresh")
    eventually(lambda: all(app.request("HEAD", it.path).status == 404 for it in lost.everything))
    app.push(lost, "v1")
    eventually(lambda: all(app.request("HEAD", it.path).status == 200 for it in lost.everything))
    assert app.has_whole(lost)
