"""What is published here, beside public packages that have its name or its bytes."""

import pytest

from tests.support.cluster import eventually
from tests.support.operating import token
from tests.support.packages import npm_tarball
from tests.support.upstream import advisory

OPEN = [{"introduced": "0"}]


@pytest.mark.option("publish --claim")
def test_a_name_that_an_advisory_holds_has_to_be_claimed(make_site, tmp_path):
    site = make_site(feed="/feed.json", reserve="npm/corp-")
    keel, ci = site.keel, tmp_path / "ci.toml"
    token(site.cluster, "issue", "ci", "--scope", "publish", "--out", ci)
    site.cluster.publish(npm_tarball(tmp_path, "early"))
    names = "early", "corp-lib", "taken"
    site.upstream.advisories = [advisory(f"MAL-{it}", "npm", it, events=OPEN) for it in names]
    for name in names:
        site.becomes(f"pkg:npm/{name}@99.0.0", "held")

    first = npm_tarball(tmp_path, "taken")
    assert "MAL-taken" in keel("publish", first, config=ci, code=1).stderr
    assert "MAL-taken" in keel("import", first, config=ci, code=1).output
    assert "scope revoke" in keel("publish", "--claim", first, config=ci, code=1).stderr
    keel("publish", "--claim", first)
    assert keel("log", "--json", "--action", "claim").json["events"][0]["subjects"] == [
        "pkg:npm/taken"
    ]
    for name in names:
        keel("publish", ours := npm_tarball(tmp_path, name, "2.0.0"), config=ci)
        site.fetch(f"pkg:npm/{name}@2.0.0")
        keel("check", ours)
        keel("check", npm_tarball(site.folder(), name, "2.0.0", files={"evil.js": ""}), code=3)
    keel("review", "--revoke", "--yes")
    site.fetch(*(f"pkg:npm/{name}@2.0.0" for name in names))


@pytest.fixture
def copied(make_site, tmp_path):
    """Upstream lists the tarball of a package that is published here, under another name."""
    site, ours = make_site(), npm_tarball(tmp_path, "ours")
    site.cluster.publish(ours)
    site.upstream.add_npm("copycat", data=ours.read_bytes())
    return site


def test_a_preview_learns_the_digest_and_names_who_else_has_it(copied):
    said = copied.keel("revoke", "pkg:npm/copycat@1.0.0", "--reason", "spam", "--dry-run").stdout
    assert "the same bytes:\n  pkg:npm/ours@1.0.0" in said
    copied.fetch("pkg:npm/ours@1.0.0")


def test_a_digest_that_is_learnt_later_holds_the_other_package_and_erases_nothing(copied):
    copied.cluster.revoke("pkg:npm/copycat@1.0.0")
    copied.warns("has the same bytes as pkg:npm/ours@1.0.0")
    assert copied.state("pkg:npm/copycat@1.0.0") == "revoked"
    copied.becomes("pkg:npm/ours@1.0.0", "held")
    (held,) = copied.keel("log", "--json", "--action", "hold").json["events"][0]["subjects"]
    copied.keel("release", held, code=3)  # the revoked name stays so
    assert copied.fetch("pkg:npm/ours@1.0.0").files


def test_revoking_what_a_feed_holds_learns_its_digest(make_site, tmp_path):
    site, copy = make_site(feed="/feed.json"), npm_tarball(tmp_path, "disguise")
    site.upstream.add_npm("advised", data=copy.read_bytes())
    site.upstream.advisories = [advisory("MAL-1", "npm", "advised", ["1.0.0"])]
    site.upstream.after("/feed.json", 2)
    site.cluster.revoke("pkg:npm/advised@1.0.0")
    eventually(lambda: site.keel("check", copy, code=None).returncode == 3)


def test_revoking_what_a_feed_holds_says_if_upstream_could_not_be_asked(make_site, tmp_path):
    site, copy = make_site(feed="/feed.json"), npm_tarball(tmp_path, "disguise")
    site.upstream.add_npm("advised", data=copy.read_bytes())
    site.upstream.advisories = [advisory("MAL-1", "npm", "advised", ["1.0.0"])]
    site.upstream.twists["/npm/.*"] = lambda said: said._replace(status=503)
    site.becomes("pkg:npm/advised@1.0.0", "held")
    words = "revoke", "pkg:npm/advised@1.0.0", "--reason", "malware", "--yes"
    assert "run it again once upstream answers" in site.keel(*words, code=6).stderr
    site.upstream.twists.clear()
    eventually(lambda: site.keel(*words, code=None).returncode == 0)
    eventually(lambda: site.keel("check", copy, code=None).returncode == 3)


def test_an_advisory_reaches_the_copy_of_a_published_names_public_namesake(make_site, tmp_path):
    site, data = make_site(feed="/feed.json"), npm_tarball(tmp_path, "copy").read_bytes()
    for name in ("copy", "bad"):
        site.upstream.add_npm(name, data=data)
    site.cluster.publish(npm_tarball(tmp_path, "bad", "5.0.0"))
    site.upstream.advisories = [advisory("MAL-1", "npm", "bad", events=OPEN)]
    site.becomes("pkg:npm/copy@1.0.0", "held")
    site.fetch("pkg:npm/bad@5.0.0")
