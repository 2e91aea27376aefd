"""A policy begins with format 6, and then knows the advisories that came before."""

from tests.migration.upgrading import answer, old_cluster
from tests.policy.test_commands import CRITICAL, vulnerable
from tests.support.cluster import eventually
from tests.support.upstream import Said, advisory


def test_it_waits_for_the_new_format_and_malware_does_not(tmp_path_factory, previous, tmp_path):
    flawed, worm = "pkg:npm/flawed@1.0.0", "pkg:npm/worm@1.0.0"
    (policy := tmp_path / "policy.toml").write_text('deny-severity = "high"\n')
    with old_cluster(tmp_path_factory, previous, intake=True, mirrors=1) as site:
        for name, target in (("flawed", flawed), ("worm", worm)):
            site.upstream.add_npm(name)
            assert answer(site.old, target).state == "allowed"
        site.new.restart(*site.new.names())
        site.upstream.advisories = [
            vulnerable("flawed", "2.0.0", severity=CRITICAL),
            advisory("MAL-1", "npm", "worm", ["1.0.0"]),
        ]
        eventually(lambda: answer(site.old, worm).state == "held")
        for words in (
            ["policy", "apply", policy, "--yes"],
            ["waive", flawed, "--for=9", "--reason=x"],
        ):
            assert "keel admin finish-upgrade" in site.new.keel(*words, code=1).stderr
        assert answer(site.old, flawed).state == "allowed"

        site.upstream.twists["/feed.json"] = lambda _: Said(503)  # what it has read must do
        site.finish_anyway()
        site.new.keel("policy", "apply", policy, "--yes")
        eventually(lambda: answer(site.new, flawed).state == "held")  # and with no grace
