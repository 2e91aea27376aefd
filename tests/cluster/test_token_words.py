"""What `keel token` takes and says, and who still believes a withdrawn token."""

import tomllib
from contextlib import suppress

from tests.support.cluster import eventually
from tests.support.faults import WrongClock
from tests.support.operating import token
from tests.support.packages import npm_tarball


def test_a_prefix_may_end_in_a_star(make_cluster, tmp_path):
    cluster, file = make_cluster(mirrors=1), tmp_path / "ci.toml"
    token(cluster, "issue", "ci", "--scope", "publish", "--prefix", "npm/@acme/*", "--out", file)
    cluster.keel("publish", npm_tarball(tmp_path, "@acme/ui"), config=file)
    other = cluster.keel("publish", npm_tarball(tmp_path, "@acme2/ui"), config=file, code=None)
    assert other.returncode


def test_a_mirrors_fast_clock_ends_no_token_early(make_cluster, tmp_path):
    cluster, file = make_cluster(mirrors=1), tmp_path / "guest.toml"
    token(cluster, "issue", "guest", "--for", 3600, "--out", file)
    WrongClock(cluster, "mirror-0", 7200)
    cluster.restart("mirror-0")
    shown = tomllib.loads(file.read_text())["token"]
    eventually(lambda: cluster.get("mirror-0", "/v1/status", token=shown)[0] == 200)


def test_a_job_is_not_called_unused(make_cluster):
    said = token(make_cluster(mirrors=1), "withdraw", "job:repo:web", code=None).output
    assert "machines fetched" not in said and "`keel who`" in said


def test_an_empty_replica_learns_that_a_token_of_its_configuration_is_withdrawn(make_cluster):
    cluster = make_cluster(authorities=3, mirrors=1)
    (name, down, third), old = cluster.names("authority"), cluster.token
    deployed = (file := cluster.deployment.node_file(name)).read_text()

    def status(node, shown):
        with suppress(OSError):  # it is starting
            return cluster.get(node, "/v1/status", token=shown)[0]
        return None

    token(cluster, "withdraw", "client", "--yes")
    eventually(lambda: status(third, old) == status("mirror-0", old) == 401)
    cluster.kill(down)
    cluster.wipe(name)
    file.write_text(deployed)
    cluster.start(name, wait=False)
    eventually(lambda: status(name, old) == 401)
    assert status(name, cluster.admin_config.token) == 200


def test_the_log_says_when_an_issued_token_expires(make_cluster, tmp_path):
    cluster = make_cluster(mirrors=1)
    token(cluster, "issue", "guest", "--for", 3600, "--out", tmp_path / "guest.toml")
    token(cluster, "issue", "staff", "--out", tmp_path / "staff.toml")
    eventually(lambda: "token staff may read\n" in cluster.keel("log").stdout)
    assert "token guest may read until 2" in cluster.keel("log").stdout
