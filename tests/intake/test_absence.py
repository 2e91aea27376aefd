"""A name passes to the next upstream only if the one before shows just then that it is well."""

import pytest

from keelmirror.wire.wants import WANT
from tests.support.cluster import eventually
from tests.support.liar import lying_mirror
from tests.support.upstream import Said, as_json

BLANK = as_json({"meta": {"api-version": "1.0"}, "files": []})


@pytest.fixture
def site(make_site, team):
    site = make_site()
    public = site.upstream.options["upstream"]
    named = [it.replace("=", ":team=", 1) for it in team.options["upstream"]]
    site.keel("up", "--dir", site.cluster.folder, *(f"--upstream={it}" for it in public + named))
    return site


def add_namesakes(site, team, name):
    for index, mark in ((team, "ours"), (site.upstream, "theirs")):
        index.add_python(name, "1.0.0", files={mark: ""})
        index.add_npm(name, files={mark: ""})


def is_the_teams(site, team, target):
    site.becomes(target, "allowed")
    return set(site.fetch(target).files.values()) <= set(team.files.values())


@pytest.mark.parametrize(
    ("kind", "taken", "paths", "said"),
    [
        ("pypi", False, ".*", Said(404)),
        ("npm", False, ".*", Said(404)),
        ("pypi", False, "/simple/.+", Said(404)),
        ("npm", True, "/npm/(?!-/ping).*", Said(404)),
        ("pypi", True, ".*", BLANK),
    ],
    ids=["404", "npm-404", "first-page", "ping", "blank"],
)
def test_an_index_that_denies_everything_keeps_its_names(site, team, kind, taken, paths, said):
    for name in ("known", "billing"):
        add_namesakes(site, team, name)
    if taken:
        site.fetch(f"pkg:{kind}/known@1.0.0")
    team.twists[paths] = lambda _: said
    for _ in range(2):
        reason = site.fetch(f"pkg:{kind}/billing@1.0.0", "--timeout", 3, code=6).json["reason"]
        assert f"{kind}:team shows no project" in reason
        site.warns("shows no project")
        site.cluster.wipe("intake-0")
        site.cluster.start("intake-0")
    assert not [path for path in site.upstream.hits if "billing" in path]
    team.twists.clear()
    assert is_the_teams(site, team, f"pkg:{kind}/billing@1.0.0")


def test_an_outage_that_ends_as_a_witness_is_asked_gives_no_name_away(site, team):
    add_namesakes(site, team, "billing")
    team.add_python("six")
    team.twists["/simple/six/"] = lambda said: team.twists.clear() or said
    team.twists["/simple/billing/"] = lambda _: Said(404)
    assert is_the_teams(site, team, "pkg:pypi/billing@1.0.0")


def test_a_new_and_empty_index_blocks_no_public_package(site):
    site.upstream.add_python("public"), site.upstream.add_npm("public")
    site.fetch("pkg:pypi/public@1.0", "pkg:npm/public@1.0.0")


def test_an_index_that_has_deleted_all_that_came_from_it_is_believed_by_its_list(site, team):
    for name in ("billing", "ledger", "other"):
        team.add_python(name)
    site.upstream.add_python("public")
    site.fetch("pkg:pypi/billing@1.0", "pkg:pypi/ledger@1.0")
    del team.pypi["billing"], team.pypi["ledger"]
    for name in ("billing", "ledger"):
        site.becomes(f"pkg:pypi/{name}@1.0", "held")
    site.fetch("pkg:pypi/public@1.0")


def test_a_first_project_that_comes_while_a_witness_is_sought_is_no_sign_of_trouble(make_site):
    site = make_site(refresh=3600, mirrors=1)  # a slow answer would be asked of a second too
    upstream = site.upstream
    upstream.add_npm("first")
    upstream.twists["/npm/-/.*"] = lambda _: Said(404)
    upstream.twists["/npm/ms"] = lambda said: site.fetch("pkg:npm/first@1.0.0", home="b") and said
    assert site.state("pkg:npm/lacking@1.0.0") == "unlisted"
    assert upstream.hits["/npm/lacking"] == 1


def test_nor_is_it_when_a_second_mirror_is_asked_meanwhile(make_site):
    def first_comes(said):
        eventually(lambda: all(it.requests[WANT] for it in (one, other)), what="a hedge")
        site.fetch("pkg:npm/first@1.0.0", home="b")
        return said

    site = make_site(refresh=3600)
    upstream = site.upstream
    upstream.add_npm("first")
    upstream.twists["/npm/-/.*"] = lambda _: Said(404)
    upstream.twists["/npm/ms"] = first_comes
    with lying_mirror(site.cluster) as one, lying_mirror(site.cluster, "mirror-1") as other:
        env = {"KEEL_MIRRORS": f"{one.url},{other.url}"}
        assert site.fetch("pkg:npm/lacking@1.0.0", code=5, env=env).json["error"] == "unlisted"
    assert one.requests[WANT] == other.requests[WANT] == 1, "neither had to be asked again"
    assert upstream.hits["/npm/lacking"] <= 2, "once for each question"
