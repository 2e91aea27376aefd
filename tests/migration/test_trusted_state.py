"""The trusted state of 0.3.0, which has format 3."""

from keelmirror.client.freshness.trusted import FORMAT, StoredFacts, Trusted
from keelmirror.trust.clock import SYSTEM
from tests.migration.upgrading import answer, old_cluster
from tests.support.packages import wheel
from tests.support.released import RELEASE_0_3_0, released_keel


def test_it_keeps_its_beat_and_facts_and_asks_the_time_again(tmp_path_factory, releases):
    program, target = released_keel(releases, RELEASE_0_3_0), "pkg:pypi/known@1.0"
    with old_cluster(tmp_path_factory, program, mirrors=1) as site:
        version = site.old.publish(wheel(site.dist, "known"))["version"]
        assert answer(site.old, target, home="used").state == "allowed"

        def opened():
            return Trusted(site.new.client_config, site.new.base / "used", SYSTEM)

        trusted = opened()
        assert trusted.stored_format == 3 and not trusted.forgot
        assert trusted.head.version >= StoredFacts(trusted).version >= version
        assert trusted.wants_time(), "its bound cannot tell whether the timer has stood still"
        assert answer(site.new, target, home="used").state == "allowed"
        assert opened().stored_format == FORMAT and not opened().wants_time()
