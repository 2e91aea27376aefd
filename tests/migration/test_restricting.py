"""Restricted names begin with format 6."""

from tests.migration.upgrading import answer, old_cluster
from tests.support.packages import wheel


def test_they_wait_for_the_new_format(tmp_path_factory, previous, tmp_path):
    target, config = "pkg:pypi/pay@1.0", tmp_path / "ci.toml"
    with old_cluster(tmp_path_factory, previous, mirrors=1) as site:
        new, where = site.new, ("--dir", site.new.folder)
        site.old.publish(wheel(tmp_path, "pay"))
        new.keel("token", "issue", "ci", "--scope", "publish", "--out", config, *where)
        commands = (
            ["restrict", "pypi/pay", *where],
            ["token", "issue", "team", "--read", "pypi/pay", "--out", tmp_path / "team", *where],
        )
        for words in commands:  # under a leader of the previous release
            assert "keel admin finish-upgrade" in new.keel(*words, code=1).stderr
        new.restart(*new.names())
        for words in (*commands, ["hold", target, "--reason", "broken"]):
            assert "keel admin finish-upgrade" in new.keel(*words, config=config, code=1).stderr
        assert answer(site.old, target).state == "allowed"

        site.finish_anyway()
        new.keel("restrict", "pypi/pay", "--allow", "client", *where)
        fetch = "fetch", target, "--to", tmp_path / "out"
        new.keel(*fetch, config=new.client_file)
        assert "restricted" in new.keel(*fetch, config=config, code=3).stderr
