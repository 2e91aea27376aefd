"""`keel prune`, on a running cluster."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from msgspec.structs import replace

from keelmirror.wire.writes import Publish, Tag
from tests.deleting.commands import (
    delete,
    fetch,
    freeing_at_once,
    is_deleted,
    keep_deleted,
    prune,
    token,
)
from tests.support.agent import RunningAgent
from tests.support.authority import publish, upload, write
from tests.support.cluster import eventually
from tests.support.images import Repository, docker_registry, image, index, layer
from tests.support.packages import npm_tarball, wheel
from tests.support.registry_gateway import issue_token, running_gateway
from tests.support.reports import await_places, places
from tests.support.terminal import answering_late
from tests.support.upstream import Said


def versions(result, field="deleted"):
    names = (it if isinstance(it, str) else it["package"] for it in result[field])
    return sorted(it.rpartition("@")[2] for it in names)


def publish_long_ago(cluster, items):
    publish(cluster, items)
    write(cluster, *(Publish(it.entry, dated=1_600_000_000 + n) for n, it in enumerate(items)))


@pytest.mark.option("prune --keep", "prune --yes", "prune --json", "prune --dry-run")
def test_the_most_recently_published_stay_and_stopped_ones_do_not_count(site):
    for version in "5", "1", "4", "2", "6", "3":  # several in one second
        publish(site, [upload("team-x", version), upload("teammate", version)])
    site.keel("hold", "pkg:pypi/team-x@3", "--reason", "odd")
    dry = prune(site, "pypi/team-", 2, "--dry-run")
    assert versions(dry) == ["1", "4", "5"] and dry["dry_run"]
    fetch(site, "pkg:pypi/team-x@5")
    assert versions(prune(site, "pypi/team-", 2)) == ["1", "4", "5"]
    assert is_deleted(site, "pkg:pypi/team-x@5")
    assert prune(site, "pypi/team-", 2)["deleted"] == []
    result = prune(site, "pypi/teammate", 1)
    assert (versions(result), versions(result, "spared")) == (["1", "2", "4", "5"], ["6"])


def test_the_parts_of_a_large_publish_are_not_separate_publishes(cluster):
    names = [f"{major}.{minor}" for major in range(13) for minor in range(400)]
    publish(cluster, [upload("many", it, size=20) for it in sorted(names)])
    assert {*names} - {*versions(prune(cluster, "pypi/many", 10, "--dry-run"))} == {*names[-10:]}


def test_what_was_shown_is_judged_again_after_the_prompt(site):
    for version in "123":
        publish(site, [upload("asked", version)])
    words = ["prune", "pypi/asked", "--keep=1"]
    assert answering_late(site, words, lambda: site.revoke("pkg:pypi/asked@3")) == 0
    assert is_deleted(site, "pkg:pypi/asked@1")
    fetch(site, "pkg:pypi/asked@2")


def test_what_was_just_put_back_is_not_old(site):
    publish_long_ago(site, items := [upload("back", it) for it in "1234"])
    words = "pypi/back", 1, "--older-than", 3600
    assert versions(prune(site, *words)) == [*"123"]
    publish(site, items[:1])
    delete(site, "--undo", "pkg:pypi/back@2")
    result = prune(site, *words)
    assert (versions(result), versions(result, "spared")) == ([], ["1", "2"])


@pytest.mark.parametrize("when", ["before", "after"])
@pytest.mark.parametrize("change", ["rebuilt", "unsent", "forbidden", "other bytes"])
def test_a_copy_stays_unless_upstream_sends_the_same_bytes(site, upstream, change, when):
    def spoil():
        if change == "rebuilt":
            upstream.add_python(name, files={"new.py": ""}, listed=listed)
        elif change == "forbidden":
            upstream.twists[re.escape(path)] = lambda said: Said(403)
        elif change == "unsent":
            del upstream.files[path]
        else:
            upstream.files[path] = first[::-1]

    name = f"{change.replace(' ', '')}{when}"
    listed = {"hashes": {}, "size": 0} if change == "rebuilt" else {}
    path = f"/files/{upstream.add_python(name, listed=listed)['filename']}"
    first = upstream.files[path]
    fetch(site, target := f"pkg:pypi/{name}@1.0")
    if when == "before":
        spoil()
    assert prune(site, f"pypi/{name}", 0)["deleted"] == [target] * (when == "after")
    if when == "after":
        spoil()
    with freeing_at_once(site):
        fetch(site, target, home=name)
    assert (site.base / "out" / path.rpartition("/")[2]).read_bytes() == first


def test_a_pruned_copy_comes_back_for_a_request_that_meets_other_bytes(site, upstream):
    listed = {"hashes": {}, "size": 0}
    upstream.add_python("met", listed=listed)
    fetch(site, target := "pkg:pypi/met@1.0")
    assert prune(site, "pypi/met", 0)["deleted"] == [target]
    upstream.add_python("met", files={"new.py": ""}, listed=listed)
    fetch(site, target, home="met")


def test_a_pruned_copy_is_not_freed_while_upstream_does_not_answer(make_cluster, upstream):
    cluster = make_cluster(mirrors=1, max_age=18, **upstream.options)
    upstream.add_python("silent")
    fetch(cluster, target := "pkg:pypi/silent@1.0")
    assert prune(cluster, "pypi/silent", 0)["deleted"] == [target]
    upstream.twists["/files/silent.*"] = lambda said: Said(500)
    keep_deleted(cluster, 0, "--timeout=3", code=1)
    eventually(lambda: "until their upstream answers" in str(cluster.status()["warnings"]), 200)
    assert cluster.keel("list", "--json").json["deleted_bytes"]
    del upstream.twists["/files/silent.*"]
    eventually(lambda: not cluster.keel("list", "--json").json["deleted_bytes"], 200)
    assert not cluster.keel("list", "--json").json["projects"]


@pytest.mark.parametrize("when", ["before", "after"])
def test_an_image_stays_if_upstream_lacks_any_part_of_it(make_cluster, tmp_path, when):
    def spoil():
        for it in (hollow.within[0], thin.within[-1], gone):
            assert theirs.request("DELETE", it.path).status == 202

    with docker_registry(tmp_path) as registry:
        cluster = make_cluster(mirrors=1, upstream=f"oci:hub.example={registry.url}")
        theirs = Repository(registry, "app")
        ours = Repository(RunningAgent(cluster), "hub.example/app")
        images = index(image(layer()), image()), image(layer()), index(image(layer())), image()
        hollow, thin, gone, _ = map(theirs.push, images)
        for it in images:
            assert all(ours.served(each) for each in reversed(it.everything))
        if when == "before":
            spoil()
        assert len(prune(cluster, "oci", 0)["deleted"]) == (1 if when == "before" else 4)
        if when == "after":
            spoil()
        keep_deleted(cluster, 0)
    (listed,) = cluster.keel("list", "--json").json["projects"]
    stay = {each for it in (hollow, thin, gone) for each in it.everything}
    assert (listed["versions"], listed["bytes"]) == (3, sum(len(it.data) for it in stay))


def test_a_pruned_image_does_not_wait_for_the_minimum_age_again(make_cluster, tmp_path):
    with docker_registry(tmp_path) as registry:
        options = {"upstream": f"oci:hub.example={registry.url}", "min_age": 3}
        cluster = make_cluster(mirrors=1, **options)
        ours = Repository(RunningAgent(cluster), "hub.example/app")
        pinned = Repository(registry, "app").push(image())
        eventually(lambda: ours.served(pinned))
        assert prune(cluster, "oci", 0)["deleted"]
        assert ours.served(pinned)


def test_an_install_from_a_cache_and_a_pull_without_a_download_are_use(cluster, tmp_path):
    cluster.publish(*(wheel(tmp_path / "dist", "cached", it) for it in "123"))
    pusher = issue_token(cluster, "pusher", "--scope", "publish")
    with running_gateway(cluster) as gateway:
        repository = Repository(RunningAgent(cluster), "shop", pusher)
        pulled, idle = repository.push(image()), repository.push(image())

        def install(folder):
            words = "pip", "install", "--no-deps", "--target", tmp_path / folder, "cached==1"
            cluster.keel("run", "--", *words, env={"KEEL_MACHINE": folder}, cwd=tmp_path)

        install("first")
        await_places(cluster, {("first", tmp_path.name)}, "pkg:pypi/cached@1")
        time.sleep(3)
        since = time.monotonic()
        install("second")
        assert gateway.request("HEAD", f"/v2/shop/{pulled.path}").status == 200
        eventually(lambda: len(places(cluster, "pkg:pypi/cached@1")) == 2)

        def unused(prefix):
            """Within a span that ends after the first install, however long this takes."""
            span = int(time.monotonic() - since) + 2
            return versions(prune(cluster, prefix, 0, "--older-than", span, "--dry-run"))

        eventually(lambda: unused("pypi/") == ["2", "3"])
        eventually(lambda: unused("oci/") == [idle.digest])


@pytest.mark.option("prune -y", "prune --reason")
def test_what_a_tag_points_to_stays_even_if_it_is_tagged_while_it_asks(site, tmp_path):
    for version in "9.0.0", "1.0.0", "2.0.0", "3.0.0", "4.0.0":
        site.publish(npm_tarball(tmp_path, "tagged", version))
    write(site, Tag("npm", "tagged", "lts", "1.0.0"))
    shown = site.keel("prune", "npm/tagged", "--keep", 1, "--dry-run", "-y", "--reason", "r").stdout
    assert "@1.0.0  the tag lts points to it" in shown and "@9.0.0  the tag latest" in shown
    tag = Tag("npm", "tagged", "next", "2.0.0")
    assert answering_late(site, ["prune", "npm/tagged", "--keep=1"], lambda: write(site, tag)) == 0
    assert is_deleted(site, "pkg:npm/tagged@3.0.0")
    for version in "9.0.0", "1.0.0", "2.0.0", "4.0.0":
        fetch(site, f"pkg:npm/tagged@{version}")


def test_what_upstream_no_longer_has_stays_even_if_that_is_seen_later(site, upstream):
    def remove(version):
        del upstream.pypi["shrinking"][f"shrinking-{version}-py3-none-any.whl"]

        def is_held():
            RunningAgent(site).request("GET", "/pypi/simple/shrinking/")
            return "held" in site.keel("review", f"pkg:pypi/shrinking@{version}").stdout

        eventually(is_held, 200)

    for version in "1.0", "2.0", "3.0", "4.0":
        upstream.add_python("shrinking", version)
    for version in "1.0", "2.0", "3.0":
        fetch(site, f"pkg:pypi/shrinking@{version}")
    remove("1.0")
    result = prune(site, "pypi/shrinking", 0)
    assert (versions(result), versions(result, "spared")) == (["2.0", "3.0"], ["1.0"])
    remove("2.0")
    with freeing_at_once(site):
        eventually(lambda: not site.keel("list", "pypi/shr", "--json").json["deleted_bytes"])
    assert site.keel("list", "pypi/shr", "--json").json["projects"][0]["versions"] == 2


@pytest.mark.parametrize("when", ["before", "after"])
def test_so_does_what_upstream_has_replaced_with_other_bytes(site, upstream, when):
    def change():
        upstream.add_python(name, files={"evil.py": ""})

    name = f"replaced{when}"
    first = upstream.files[f"/files/{upstream.add_python(name)['filename']}"]
    fetch(site, target := f"pkg:pypi/{name}@1.0")
    if when == "before":
        change()
    assert prune(site, f"pypi/{name}", 0)["deleted"] == [target] * (when == "after")
    change()

    def is_back():
        RunningAgent(site).request("GET", f"/pypi/simple/{name}/")
        return site.keel("list", f"pypi/{name}", "--json").json["projects"]

    eventually(is_back, 200)
    fetch(site, target, home=name)
    assert (site.base / "out" / f"{name}-1.0-py3-none-any.whl").read_bytes() == first


def test_a_signatures_tag_takes_no_place_and_outlasts_its_image_by_one_prune(site):
    signer = issue_token(site, "signer", "--scope", "publish")
    repository, pairs = Repository(RunningAgent(site), "signed/app", signer), []
    for _ in range(3):
        signed = repository.push(image())
        pairs.append((signed, repository.push(image(), signed.digest.replace(":", "-") + ".sig")))
    for gone in ([pairs[0][0]], [pairs[0][1]], []):
        assert prune(site, "oci/signed/", 2)["deleted"] == [f"{repository}@{it!r}" for it in gone]
    delete(site, "--undo", f"{repository}@{pairs[0][0].digest}")
    assert all(map(repository.has_whole, pairs[0]))


@pytest.mark.option("prune --older-than")
def test_what_is_young_or_was_served_stays_and_a_lacking_record_refuses(cluster):
    publish_long_ago(cluster, [upload("aged", it) for it in "1234"])
    publish(cluster, [upload("aged", "5")])
    cleaner = token(cluster, "cleaner", "--scope", "delete")
    fetch(cluster, "pkg:pypi/aged@2")
    words = "pypi/aged", 0, "--older-than", 3600
    result = prune(cluster, *words, "--dry-run", config=cleaner)
    assert (versions(result), versions(result, "spared")) == (["1", "3", "4"], ["2"])

    cluster.kill("mirror-1")
    assert "mirror-1" in prune(cluster, *words, code=6)["reason"]
    cluster.start("mirror-1")
    assert "crashed" in prune(cluster, *words, code=6)["reason"]
    fetch(cluster, "pkg:pypi/aged@1")
    time.sleep(3)
    assert versions(prune(cluster, "pypi/aged", 1, "--older-than", 1)) == [*"1234"]


def test_an_upstreams_image_goes_only_if_upstream_has_it_and_comes_again(make_cluster, tmp_path):
    with docker_registry(tmp_path) as registry:
        cluster = make_cluster(mirrors=1, upstream=f"oci:hub.example={registry.url}")
        theirs = Repository(registry, "app")
        ours = Repository(RunningAgent(cluster), "hub.example/app")
        still_there, removed = (theirs.push(image(layer(), layer())) for _ in range(2))
        for it in (still_there, removed):
            assert ours.served(it) and ours.has_whole(it)
        assert theirs.request("DELETE", removed.path).status == 202
        with freeing_at_once(cluster):
            result = prune(cluster, "oci", 0)
            eventually(lambda: not cluster.keel("list", "--json").json["deleted_bytes"])
        assert result["deleted"] == [f"{ours}@{still_there.digest}"]
        assert [it["reason"] for it in result["spared"]] == ["upstream no longer has it"]
        assert ours.served(still_there) and ours.has_whole(still_there)
    assert prune(cluster, "oci", 0)["deleted"] == []
    assert ours.has_whole(removed)


def test_images_go_with_what_no_kept_one_uses(site):
    pusher = issue_token(site, "pusher", "--scope", "publish")
    repository, base = Repository(RunningAgent(site), "acme/app", pusher), layer(5000)
    shared, arm = image(base, layer()), image(base, layer(), architecture="arm64")
    old, newest = index(shared, arm), image(base, layer())
    signature = image(subject=old.descriptor)
    repository.push(old, "latest")
    repository.push(signature)
    stable = repository.push(index(shared), "stable")
    repository.push(newest, "latest")
    assert "index" in delete(site, f"{repository}@{shared.digest}", code=1)["message"]
    assert "layer" in delete(site, f"{repository}@{base.digest}", code=1)["message"]

    gone = {*old.everything, *signature.everything} - {*stable.everything}
    result = prune(site, "oci/acme/", 1)
    assert result["deleted"] == [f"{repository}@{old.digest}"]
    assert result["bytes"] == sum(len(it.data) for it in gone)
    assert repository.served(*gone) == [] and b"deleted" in repository.get(old.path).body
    assert repository.has_whole(stable) and repository.has_whole(newest)
    delete(site, "--undo", f"{repository}@{old.digest}")
    assert repository.has_whole(old) and repository.has_whole(signature)

    with freeing_at_once(site):
        delete(site, f"{repository}@{old.digest}", f"{repository}@stable")
        eventually(lambda: not site.keel("list", "oci/acme/", "--json").json["deleted_bytes"])
    assert repository.get("tags/list").json["tags"] == ["latest"]
    (listed,) = site.keel("list", "oci/acme/", "--json").json["projects"]
    assert listed["bytes"] == sum(len(it.data) for it in newest.everything)
    assert repository.has_whole(repository.push(old, "again"))


def test_a_tag_does_not_take_the_other_tags_of_its_image_along(site):
    pusher = issue_token(site, "retagger", "--scope", "publish")
    repository = Repository(RunningAgent(site), "retagged/app", pusher)
    repository.push(repository.push(built := image(), "pr-12"), "prod")
    assert "prod" in delete(site, f"{repository}@pr-12", code=1)["message"]
    assert repository.has_whole(built)
    shown = site.keel("delete", f"{repository}@{built.digest}", "--dry-run").stdout
    assert "tagged pr-12, prod" in shown
    assert delete(site, f"{repository}@pr-12", f"{repository}@prod")["deleted"]


def test_a_machine_that_has_had_a_pruned_copy_gets_it_again(make_cluster, upstream):
    cluster = make_cluster(mirrors=1, max_age=90, **upstream.options)
    upstream.add_python("warm")
    for _ in range(2):
        fetch(cluster, target := "pkg:pypi/warm@1.0", home="warm")
        fetch(cluster, target, home="warm")
        assert prune(cluster, "pypi/warm", 0)["deleted"] == [target]
    fetch(cluster, target, home="warm")


def test_a_freed_copy_comes_back_with_its_age_and_its_waiver(make_cluster, upstream):
    def apply(rules):
        (path := cluster.base / "policy.toml").write_text(rules)
        cluster.keel("policy", "apply", path, "--yes")

    cluster = make_cluster(mirrors=1, **upstream.options)
    upstream.add_npm("waived", uploaded="", fields={"license": "AGPL-3.0-only"})
    fetch(cluster, target := "pkg:npm/waived@1.0.0")
    apply(rules := 'deny-licenses = ["AGPL-3.0-only"]\n')
    cluster.keel("waive", target, "--for", 3600, "--reason", "bought")
    delete(cluster, target)
    keep_deleted(cluster, 0)
    apply(f"{rules}grace = 60")
    intake = cluster.node_config(name := cluster.names("intake")[0]).intake
    cluster.configure(name, intake=replace(intake, min_age=3600))
    cluster.restart(name)
    fetch(cluster, target, home="later")


def test_use_while_upstream_is_asked_counts_and_a_silent_one_is_given_up(make_cluster, upstream):
    def hang(said):
        asked.set()
        ended.wait()
        return said

    cluster, asked, ended = make_cluster(mirrors=1, **upstream.options), Event(), Event()
    for version in "12":
        upstream.add_python("slowcopy", version)
    cluster.keel("fetch", "pkg:pypi/slowcopy@1", "--to", "out")
    publish_long_ago(cluster, [upload("slowown", it) for it in "12"])
    time.sleep(4)
    upstream.twists["/files/slowcopy.*"] = hang
    with ThreadPoolExecutor() as pool:
        try:
            pruning = pool.submit(prune, cluster, "pypi/slow", 0, "--older-than=2", "--timeout=30")
            assert asked.wait(120)
            fetch(cluster, "pkg:pypi/slowown@1")
            assert pruning.result()["deleted"] == ["pkg:pypi/slowown@2"]
        finally:
            ended.set()
