"""`keel token withdraw` says who would be cut off."""

import pytest

from tests.support.cluster import KEEL, eventually
from tests.support.packages import wheel
from tests.support.terminal import on_terminal


@pytest.mark.option("token withdraw --yes")
def test_it_counts_machines_and_changes_and_asks(make_cluster, tmp_path):
    cluster, team = make_cluster(workers=2), tmp_path / "team.toml"
    where = "--dir", cluster.folder
    cluster.keel("token", "issue", "team", "--scope", "publish", "--out", team, *where)
    cluster.publish(wheel(tmp_path, "used"), config=team)
    fetch = "fetch", "pkg:pypi/used@1.0", "--to", tmp_path / "got"
    for at, (machine, config) in enumerate([("a", team), ("b", team), ("b", team), ("c", None)]):
        cluster.keel(*fetch, home=f"home{at}", config=config, env={"KEEL_MACHINE": machine})

    def asked(answer):
        command = [*KEEL, "token", "withdraw", "team", *where]
        return on_terminal(command, cluster.environment(), answer)

    counted = "2 machines fetched with team, and it made 1 change."
    eventually(lambda: counted in asked("n\n")[1], what="each worker's count is written")
    cluster.keel(*fetch, config=team)
    cluster.kill("mirror-1")
    code, shown = asked("y\n")
    assert code == 0 and "not counting 1 mirror" in shown and "Withdraw it?" in shown
    cluster.keel("publish", wheel(tmp_path, "more"), config=team, code=1)

    assert "fetched with" not in cluster.keel("token", "withdraw", "client", "--yes", *where).output
    assert "fetched with admin" in cluster.keel("token", "withdraw", "admin", *where).stderr
