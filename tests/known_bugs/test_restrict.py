"""Open bugs of restricted names."""

import pytest

from tests.support.known_bugs import expect_fixed
from tests.support.packages import wheel
from tests.support.registry_gateway import issue_token


@pytest.mark.known_bug("restrict-mirror-denies-a-reader")
def test_a_reader_goes_past_a_mirror_that_denies_its_right(shared_cluster, liar, tmp_path):
    cluster = shared_cluster
    cluster.publish(wheel(tmp_path, "pay-ledger"))
    issue_token(cluster, "team", "--read", "pypi/pay-")
    cluster.keel("restrict", "pypi/pay-", "--dir", cluster.folder)
    fetch = "fetch", "pkg:pypi/pay-ledger@1.0", "--to", tmp_path / "out"
    config = cluster.base / "team.toml"
    cluster.keel(*fetch, config=config, home="control")
    # The liar asks with a token that lacks the prefix.
    env = {"KEEL_MIRRORS": f"{liar.url},{cluster.url(cluster.names('mirror')[0])}"}
    for number in range(5):  # on a busy machine, the second mirror may be asked too
        done = cluster.keel(*fetch, config=config, home=f"reader-{number}", env=env, code=None)
        expect_fixed(done.returncode == 0, done.output)
