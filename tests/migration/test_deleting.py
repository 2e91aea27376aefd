"""Deleting begins with format 6, and then takes what the previous release has published."""

from tests.deleting.commands import delete, fetch, is_deleted, prune
from tests.support.packages import wheel

STEP = "keel admin finish-upgrade"


def test_deleting_says_that_it_needs_the_new_format(make_previous):
    site = make_previous(mirrors=1, signers=0)
    old, new = site.old, site.new
    old.publish(wheel(site.dist, "lib"), wheel(site.dist, "lib", "2.0"))
    assert STEP in delete(new, "pkg:pypi/lib@1.0", code=1)["message"]
    new.restart(*new.names())
    assert new.keel("list", "--json").json["projects"][0]["versions"] == 2
    assert STEP in prune(new, "pypi", 1, "--dry-run", code=1)["message"]
    words = "token", "issue", "cleaner", "--scope=delete", "--out=cleaner.toml", "--dir", new.folder
    assert STEP in new.keel(*words, code=1).stderr
    fetch(old, "pkg:pypi/lib@1.0")

    site.finish_anyway()
    new.keel(*words)
    prune(new, "pypi", 1, config=new.base / "cleaner.toml")
    assert is_deleted(new, "pkg:pypi/lib@1.0")
