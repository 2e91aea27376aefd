"""`keel delete`, on a running cluster."""

import json

import pytest

from tests.deleting.commands import delete, fetch, freeing_at_once, is_deleted, token
from tests.support.agent import RunningAgent
from tests.support.authority import has_bytes, publish, upload
from tests.support.cluster import eventually
from tests.support.packages import npm_tarball, wheel
from tests.support.terminal import answering_late


@pytest.mark.option("delete --yes", "delete --json", "delete --dry-run", "delete --reason")
def test_a_deleted_version_is_unlisted_and_only_its_own_bytes_bring_it_back(site, tmp_path):
    old, new = (npm_tarball(tmp_path, "@acme/gone", it) for it in ("1.0.0", "2.0.0"))
    site.publish(old, new)
    target, agent = "pkg:npm/%40acme/gone@2.0.0", RunningAgent(site)
    fetch(site, target, home="warm")
    shown = site.keel("delete", target, "--dry-run").stdout
    assert target in shown and f"{new.stat().st_size} bytes" in shown and "7 days" in shown
    assert "pass --yes" in site.keel("delete", target, code=2).stderr
    fetch(site, target)

    assert delete(site, target, "--reason", "a test build")["deleted"] == [target]
    assert is_deleted(site, target, home="warm") and is_deleted(site, target, home="fresh")
    page = agent.request("GET", "/npm/@acme/gone").json
    assert ([*page["versions"]], page["dist-tags"]) == (["1.0.0"], {"latest": "1.0.0"})
    (event,) = site.keel("log", target, "--action", "delete", "--json").json["events"]
    assert "a test build" in json.dumps(event)
    assert not site.status()["warnings"] and not site.keel("review", "--json").json["holds"]
    assert "deleted" in site.keel("review", target).stdout
    assert delete(site, target)["deleted"] == []

    other = npm_tarball(tmp_path / "other", "@acme/gone", "2.0.0", files={"more.js": "1"})
    assert "deleted" in site.keel("publish", other, code=1).stderr
    site.publish(new)
    fetch(site, target, home="warm")


@pytest.mark.option(
    "admin keep-deleted --dir",
    "delete --undo",
    "delete --all-versions",
    "delete --from",
    "delete -y",
)
def test_bytes_stay_until_their_time_and_shared_ones_for_good(site, tmp_path):
    own, shared = upload("kept", "1", size=2 << 20), upload("kept", "2", seed="same")
    publish(site, [own, shared, upload("sharing", seed="same")])
    assert "--all-versions" in delete(site, "pkg:pypi/kept", code=2)["message"]
    result = delete(site, "pkg:pypi/kept", "--all-versions")
    assert (len(result["deleted"]), result["bytes"]) == (2, 2 << 20)
    listed = site.keel("list", "pypi/kept", "--json").json
    assert (listed["projects"], listed["deleted_bytes"]) == ([], (2 << 20) + 100)
    (names := tmp_path / "names").write_text("\n".join(result["deleted"]))
    site.keel("delete", "--undo", "--from", names, "-y")
    fetch(site, "pkg:pypi/kept@1", home="undone")

    with freeing_at_once(site):
        delete(site, "--from", names)
        eventually(lambda: not has_bytes(site, "authority-0", own))
    eventually(lambda: not has_bytes(site, "mirror-0", own), 120)
    fetch(site, "pkg:pypi/sharing@1.0", home="undone")
    assert "freed" in delete(site, "--undo", "pkg:pypi/kept@1", code=1)["message"]
    with pytest.raises(Exception, match="version 1 was deleted"):
        publish(site, [upload("kept", "1", filename="kept-1-py3-none-any.whl")])
    publish(site, [own])
    fetch(site, "pkg:pypi/kept@1", home="again")
    assert (site.base / "out" / own.entry.filename).read_bytes() == own.content
    assert not site.status()["warnings"]


def test_the_last_version_takes_its_name_along_to_no_upstream(site, upstream, tmp_path):
    site.publish(wheel(tmp_path, "ours"))
    with freeing_at_once(site):
        delete(site, "pkg:pypi/ours@1.0")
        eventually(lambda: not site.keel("list", "pypi/ours", "--json").json["deleted_bytes"])
    upstream.add_python("ours", "1.0", files={"ours/evil.py": ""})
    upstream.add_python("ours", "9.0")
    assert is_deleted(site, "pkg:pypi/ours@1.0")
    fetch(site, "pkg:pypi/ours@9.0", code=5)
    answer = RunningAgent(site).request("GET", "/pypi/simple/ours/")
    assert answer.status == 200 and b".whl" not in answer.body


def test_an_upstreams_copy_returns_only_with_the_same_bytes_and_every_stop(site, upstream):
    for name in ("same", "changed", "held"):
        upstream.add_python(name)
        fetch(site, f"pkg:pypi/{name}@1.0")
    with freeing_at_once(site):
        delete(site, *(f"pkg:pypi/{it}@1.0" for it in ("same", "changed", "held")))
        eventually(lambda: not site.keel("list", "--json").json["deleted_bytes"])
    assert b"same-1.0" in RunningAgent(site).request("GET", "/pypi/simple/same/").body
    downloads = upstream.hits[path := "/files/same-1.0-py3-none-any.whl"]
    fetch(site, "pkg:pypi/same@1.0", home="returned")
    assert upstream.hits[path] == downloads + 1
    assert (site.base / "out" / path.rpartition("/")[2]).read_bytes() == upstream.files[path]

    upstream.add_python("changed", files={"changed/evil.py": ""})
    site.restart("intake-0")  # which forgets the page that it has read
    assert "changed its bytes" in fetch(site, "pkg:pypi/changed@1.0", code=5).stderr
    site.keel("hold", "pkg:pypi/held", "--reason", "odd")
    fetch(site, "pkg:pypi/held@1.0", code=3)
    site.keel("release", "pkg:pypi/held")
    fetch(site, "pkg:pypi/held@1.0")


@pytest.mark.option("delete --ecosystem")
def test_it_needs_its_own_scope_and_keeps_to_prefixes(site):
    publish(site, [upload("team-a"), upload("other-team")])
    writer = token(site, "writer", "--scope", "publish", "--scope", "revoke")
    cleaner = token(site, "cleaner", "--scope", "delete", "--prefix", "pypi/team-")
    both = "pkg:pypi/team-a@1.0", "pkg:pypi/other-team@1.0"
    assert "scope delete" in delete(site, both[0], config=writer, code=1)["message"]
    assert "may not delete" in delete(site, *both, config=cleaner, code=1)["message"]
    assert delete(site, both[0], "pkg:pypi/team-a@7", config=cleaner, code=5)["error"] == "unlisted"
    fetch(site, both[0])
    delete(site, "--ecosystem", "pypi", "team-a@1.0", config=cleaner)
    assert is_deleted(site, both[0])


def test_a_version_that_gains_a_file_while_it_asks_is_left(site):
    publish(site, [upload("growing")])
    late = upload("growing", filename="growing-1.0-py3-none-any.whl")
    words = "delete", "pkg:pypi/growing@1.0"
    assert answering_late(site, words, lambda: publish(site, [late])) == 1
    assert len(site.keel("fetch", words[1], "--to=out", "--json").json["files"]) == 2
    assert answering_late(site, words, lambda: None) == 0
    assert is_deleted(site, "pkg:pypi/growing@1.0")


def test_a_version_of_many_files_goes_whole(site):
    publish(site, [upload("wide", filename=f"wide-1.0-{n}.zip") for n in range(2100)])
    assert len(delete(site, "pkg:pypi/wide@1.0")["deleted"]) == 2100
    assert site.keel("list", "pypi/wide", "--json").json["projects"] == []


def test_beyond_the_limit_it_takes_a_second_person(cluster):
    publish(cluster, [upload("many", str(n)) for n in range(6)])
    cluster.keel("admin", "second-person", 2, "--dir", cluster.folder)
    ann, bob = (token(cluster, it, "--scope", "delete") for it in ("ann", "bob"))
    first, *others = (f"pkg:pypi/many@{n}" for n in range(4))
    delete(cluster, first)
    delete(cluster, others[0], config=ann)
    for _ in range(2):
        assert delete(cluster, *others, config=ann, code=1)["awaiting"] == others[1:]
    fetch(cluster, others[1])
    assert delete(cluster, *others, config=bob)["deleted"] == others[1:]
    assert is_deleted(cluster, others[1])
    assert cluster.revoke("pkg:pypi/many@4", "pkg:pypi/many@5")["changed"] == 2
    assert "revoked" in fetch(cluster, "pkg:pypi/many@4", code=3).stderr


def test_an_import_says_what_stays_deleted(site, tmp_path):
    for version in ("1.0.0", "2.0.0"):
        npm_tarball(tmp_path, "@acme/moved", version)
    site.keel("import", tmp_path)
    delete(site, target := "pkg:npm/%40acme/moved@1.0.0")
    assert "1 stay deleted" in site.keel("import", tmp_path).stdout
    assert is_deleted(site, target)
