"""One machine's wall clock decides nothing about a token, and a logout ends every saved one."""

import tomllib

import pytest

from tests.support.cluster import eventually
from tests.support.faults import WrongClock
from tests.support.packages import wheel


def saved_token(company):
    (path,) = (company.home / "config").rglob("*.toml")
    return tomllib.loads(path.read_text())["token"]


def becomes(company, token, status):
    for node in ("authority-1", "authority-2", "mirror-0"):
        eventually(lambda node=node: company.cluster.get(node, "/v1/whoami", token)[0] == status)


def test_one_replicas_wrong_clock_stops_no_sign_in_and_no_logout(company):
    cluster = company.cluster
    clock = WrongClock(cluster, "authority-0")
    cluster.restart("authority-0")
    try:
        for seconds in (9 * 3600, -9 * 3600):
            clock.set(seconds)
            eventually(lambda: cluster.leader() not in (None, "authority-0"))
            company.job("--timeout", "120")
            becomes(company, token := saved_token(company), 200)
            company.keel("logout", "--timeout", "120")
            becomes(company, token, 401)
    finally:
        del cluster.prefixes["authority-0"]
        cluster.restart("authority-0")


def test_a_machine_whose_clock_is_ahead_uses_its_sign_in(company, tmp_path):
    WrongClock(company.cluster, "fast", 3600)
    company.cluster.prefixes[company.home / "keel"] = company.cluster.prefixes["fast"]
    company.job()
    company.keel("publish", wheel(tmp_path, "colors"))


def test_a_sign_in_lasts_when_a_slow_clock_is_put_right(company, tmp_path):
    clock = WrongClock(company.cluster, "slow", -7200)
    company.cluster.prefixes[company.home / "keel"] = company.cluster.prefixes["slow"]
    company.job()
    clock.set(0)
    company.keel("publish", wheel(tmp_path, "colors", "7.0"))


def test_a_logout_ends_earlier_sign_ins_too(company):
    tokens = [company.job() and saved_token(company) for _ in range(2)]
    becomes(company, tokens[0], 200)
    company.keel("logout")
    for token in tokens:
        becomes(company, token, 401)
    assert not [it for it in (company.home / "config").rglob("*") if it.is_file()]


@pytest.mark.parametrize("damaged", ["*.earlier", "*.toml"])
def test_a_damaged_file_keeps_no_other_token_valid(company, damaged):
    earlier, current = (company.job() and saved_token(company) for _ in range(2))
    becomes(company, other := current if damaged == "*.earlier" else earlier, 200)
    (file,) = (company.home / "config").rglob(damaged)
    file.write_text("damaged")
    assert file.name in company.keel("logout", code=1).stderr
    becomes(company, other, 401)


def test_a_logout_succeeds_if_the_token_has_ended_already(company):
    company.job()
    company.set_rules("minutes = 5")
    becomes(company, saved_token(company), 401)
    company.keel("logout")
