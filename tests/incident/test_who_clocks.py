"""`keel who --since` and `keel log --since` miss nothing for a wrong wall clock."""

import pytest

from tests.incident.test_who import fetch, machines, who
from tests.support.faults import HOUR, WrongClock
from tests.support.fetching import publish


@pytest.mark.parametrize(("whose", "error"), [("mirror-0", -2 * HOUR), ("asker", 2 * HOUR)])
def test_a_machine_that_has_just_fetched_is_listed(make_cluster, tmp_path, whose, error):
    cluster = make_cluster(mirrors=1, workers=2)
    WrongClock(cluster, whose, error)
    cluster.restart("mirror-0")
    (target,) = publish(cluster, tmp_path, "recent")
    fetch(cluster, "laptop", target)
    assert list(machines(who(cluster, target, "--since", "1h", home="asker"))) == ["laptop"]


@pytest.mark.parametrize("error", [-2 * HOUR, 2 * HOUR])
def test_the_ages_of_the_log_do_not_rest_on_the_askers_clock(make_cluster, tmp_path, error):
    def count(option):
        return len(cluster.keel("log", "--json", option, "1h", home="asker").json["events"])

    cluster = make_cluster(mirrors=1)
    publish(cluster, tmp_path, "recent")
    WrongClock(cluster, "asker", error)
    assert (count("--since"), count("--until")) == (1, 0)
