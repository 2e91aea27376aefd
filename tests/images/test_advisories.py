"""A malware advisory holds the images that it names."""

import pytest

from tests.images.test_pull_through import hub, pulls, theirs
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually
from tests.support.images import Repository, image, index
from tests.support.upstream import running_upstream

__all__ = ["hub", "theirs"]


@pytest.mark.parametrize("by", ["tag", "digest", "repository"])
def test_an_advisory_holds_an_image_until_it_is_withdrawn(make_cluster, hub, theirs, tmp_path, by):
    with running_upstream(tmp_path) as feed:
        upstream = f"oci:docker.io={hub.registry.url}"
        cluster = make_cluster(upstream=upstream, feed=f"{feed.url}/feed.json", refresh=1)
        ours = Repository(RunningAgent(cluster), f"docker.io/{theirs.name}")
        bad = {tag: theirs.push(index(image()), tag) for tag in ("pulled", "unpulled")}
        good = theirs.push(image(), "good")
        assert ours.get("manifests/pulled").status == 200 and pulls(ours, bad["pulled"])
        affected = {"package": {"purl": f"pkg:docker/{theirs.name}"}} | {
            "tag": {"versions": [*bad]},
            "digest": {"versions": [it.digest for it in bad.values()]},
            "repository": {"ranges": [{"type": "ECOSYSTEM", "events": [{"introduced": "0"}]}]},
        }[by]
        record = {"id": "MAL-1", "modified": "2025-01-01T00:00:00Z", "affected": [affected]}
        feed.advisories = [record]
        eventually(lambda: not ours.served(bad["pulled"]))
        for tag, whole in bad.items():
            assert "MAL-1" in ours.refusal(f"manifests/{tag}")
            assert not ours.served(whole, *whole.within)
        assert pulls(ours, good) == (by != "repository")
        assert "MAL-1" in cluster.keel("review").stdout
        feed.advisories = [
            record | dict.fromkeys(("modified", "withdrawn"), "2025-02-01T00:00:00Z")
        ]
        eventually(lambda: all(pulls(ours, it) for it in bad.values()))


def test_an_advisory_finds_a_pulled_image_after_its_takedown(
    make_cluster, hub, theirs, tmp_path, monkeypatch
):
    with running_upstream(tmp_path) as feed:
        upstream = f"oci:docker.io=http://me:secret@127.0.0.1:{hub.server_port}"
        cluster = make_cluster(upstream=upstream, feed=f"{feed.url}/feed.json", refresh=1)
        ours = Repository(RunningAgent(cluster), f"docker.io/{theirs.name}")
        images = {tag: theirs.push(image(), tag) for tag in ("removed", "moved", "bare", "good")}
        for tag, it in images.items():
            assert ours.get(f"manifests/{tag}").status == 200 and pulls(ours, it)
        good, fix = images.pop("good"), theirs.push(image(), "moved")
        monkeypatch.setattr(hub, "instead", lambda it: it.path.endswith("/removed") and (404,))
        eventually(lambda: ours.get("manifests/removed").status == 404)
        eventually(lambda: ours.get("manifests/moved").body == fix.data)
        purls = {it: f"pkg:docker/{theirs.name}@{it}" for it in ("removed", "moved", "unknown")}
        purls["bare"] = f"pkg:oci/{theirs.name.split('/')[-1]}@{images['bare'].digest}"
        date = "2025-01-01T00:00:00Z"
        feed.advisories = records = [
            {"id": f"MAL-{name}", "modified": date, "affected": [{"package": {"purl": purl}}]}
            for name, purl in purls.items()
        ]
        eventually(lambda: not any(map(ours.served, images.values())))
        assert pulls(ours, good)
        eventually(lambda: "MAL-unknown names tags" in cluster.keel("review").stdout)
        ended = dict.fromkeys(("modified", "withdrawn"), "2025-02-01T00:00:00Z")
        feed.advisories = [it | ended for it in records]
        eventually(lambda: all(pulls(ours, it) for it in images.values()))
