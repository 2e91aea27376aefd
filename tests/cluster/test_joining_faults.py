"""Joined mirrors while the authority fails, in a cluster without TLS."""

from keelmirror.cluster.ports import free_ports
from tests.support.cluster import eventually, listens, running_cluster
from tests.support.faults import valve_to
from tests.support.joining import joining
from tests.support.packages import wheel


def test_a_mirror_that_the_leader_cannot_reach_serves_nobody_unseen(make_cluster, tmp_path):
    cluster, (port,) = make_cluster(mirrors=1, max_age=300), free_ports(1)
    cluster.publish(wheel(tmp_path))
    env = {"KEEL_MIRRORS": f"http://127.0.0.1:{port}", "KEEL_MACHINE": "job-7"}
    fetch = "fetch", "--to", tmp_path / "out", "pkg:pypi/demo@1.0"
    with valve_to(env["KEEL_MIRRORS"]) as link, joining(cluster) as region:
        link.holds = "all"
        region.token(token := tmp_path / "token")
        mirror = region.start(token, "--url", link.url, port=port)
        eventually(lambda: "serving version" in mirror.log.read_text(), 300)
        assert cluster.keel(*fetch, "--timeout=5", env=env, code=None).returncode
        link.holds = None
        eventually(lambda: link.url in region.listed(), 300)
        cluster.keel(*fetch, "--timeout=120", env=env)
        eventually(lambda: "job-7" in cluster.keel("who", fetch[-1], code=None).stdout, 120)


def test_a_restore_takes_a_revocation_that_only_a_joined_mirror_has(tmp_path):
    with running_cluster(tmp_path, mirrors=1) as cluster, joining(cluster) as region:
        replica = "--config", cluster.deployment.node_file("authority-0")
        cluster.publish(wheel(tmp_path, "good"), wheel(tmp_path, "evil"))
        region.token(token := tmp_path / "token")
        region.await_listed(kept := region.start(token), gone := region.start(token))
        cluster.keel("backup", tmp_path / "backup", *replica)
        gone.process.terminate()
        region.await_listed(kept)
        gone.process.wait(120)
        cluster.stop("mirror-0")
        cluster.revoke("pkg:pypi/evil@1.0")

        def fetch(name, url):
            words = "fetch", "--to", tmp_path / "out", f"pkg:pypi/{name}@1.0"
            home = tmp_path / url.rpartition(":")[2]
            return cluster.keel(*words, home=home, env={"KEEL_MIRRORS": url}, code=None).returncode

        eventually(lambda: fetch("evil", kept.url) == 3)
        cluster.wipe("authority-0")
        kept.kill()
        region.start(token, port=kept.port, data=kept.data)  # with nobody to admit it
        eventually(lambda: listens(kept.port), 300)
        cluster.keel("restore", tmp_path / "backup", *replica, "--without", "mirror-0")
        cluster.start("authority-0", "mirror-0")
        cluster.keel("admin", "resend", "--dir", cluster.folder)
        region.await_listed(kept, new := region.start(token))
        assert [fetch(name, new.url) for name in ("good", "evil")] == [0, 3]
