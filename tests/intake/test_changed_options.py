"""`keel up` adds to intake's settings, and removes only what it is told to."""

import pytest

from keelmirror.cli.intake_options import changed
from keelmirror.config import IntakeConfig
from keelmirror.errors import UsageError
from tests.support.upstream import advisory


@pytest.mark.option("up --remove-upstream", "up --remove-feed", "up --remove-reserve")
def test_adding_an_ecosystem_keeps_the_others_upstreams_feeds_and_reserved_names(make_site, team):
    site = make_site(feed="/feed.json", reserve=["pypi/acme-"])
    public, up = site.upstream, ("up", "--dir", site.cluster.folder)
    for name in ("bad", "acme-pay", "good"):
        public.add_python(name)
    maven = f"--upstream=maven={team.url}/maven", f"--feed={team.url}/feed.json"
    site.keel(*up, *maven, "--reserve=maven/com.acme")
    site.fetch("pkg:pypi/good@1.0")
    assert "reserved" in site.fetch("pkg:pypi/acme-pay@1.0", code=5).stdout
    public.advisories = [advisory("MAL-1", "PyPI", "bad", ["1.0"])]
    site.becomes("pkg:pypi/bad@1.0", "held")

    for typo in ("--remove-upstream=pypi:team", "--remove-feed=http://a", "--remove-reserve=x"):
        assert "is not among" in site.keel(*up, typo, code=2).output
    removals = "--remove-upstream=npm", f"--remove-feed={public.url}/feed.json"
    site.keel(*up, *removals, "--remove-reserve=PyPI/acme-")
    site.fetch("pkg:pypi/acme-pay@1.0")
    config = site.cluster.node_config("intake-0").intake
    assert (config.ecosystems, config.feeds) == (("pypi", "maven"), (f"{team.url}/feed.json",))
    assert config.reserved == ("maven/com.acme",)


def test_one_upstreams_names_leave_anothers_alone():
    upstreams = ["pypi:a=http://a", "npm:b=http://b"]
    old = changed(None, {"upstreams": upstreams, "upstream_names": ["pypi:a=acme-*"]})
    new = changed(old, {"upstream_names": ["npm:b=@acme/*"]})
    assert new.upstream_names == {"pypi:a": ("acme-*",), "npm:b": ("@acme/*",)}
    assert [*changed(new, {"upstream_names": ["npm:b="]}).upstream_names] == ["pypi:a"]


def test_upstreams_that_are_given_again_take_that_order():
    old = IntakeConfig({f"pypi:{it}": f"http://{it}" for it in "abc"})
    new = changed(old, {"upstreams": [f"pypi:{it}=http://{it}" for it in "dca"]})
    assert [*new.upstreams.items()] == [(f"pypi:{it}", f"http://{it}") for it in "dbca"]


def test_a_feed_gets_a_new_login_and_is_removed_without_its_secrets():
    old = IntakeConfig(feeds=("http://me:old@a/feed", "http://b/feed?for=1", "http://b/feed?for=2"))
    new = changed(old, {"feeds": ["http://me:new@a/feed"], "remove_feed": [old.feeds[1]]})
    assert new.feeds == (old.feeds[2], "http://me:new@a/feed")
    assert changed(new, {"remove_feed": ["http://b/feed"]}).feeds == new.feeds[1:]
    with pytest.raises(UsageError, match="several feeds"):
        changed(old, {"remove_feed": ["http://b/feed"]})
