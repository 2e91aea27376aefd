"""A joined mirror whose disk is full."""

from tests.support.cluster import eventually, listens, running_cluster
from tests.support.joining import joining
from tests.support.packages import wheel


def test_it_starts_again_and_serves(small_disk, tmp_path):
    options = {"mirrors": 1, "tls": True, "max_age": 90}
    with running_cluster(tmp_path, **options) as cluster, joining(cluster) as region:
        cluster.publish(wheel(tmp_path))
        region.token(token := tmp_path / "token")
        disk = small_disk(data := tmp_path / "small")
        region.await_listed(old := region.start(token, data=data, prefix=disk.prefix))
        fetch = "fetch", "--timeout=120", "--to", tmp_path / "out", "pkg:pypi/demo@1.0"
        cluster.keel(*fetch, home=tmp_path / "one", env={"KEEL_MIRRORS": old.url})
        old.kill()
        eventually(lambda: not listens(old.port), 120)
        with disk.full():
            new = region.start(token, port=old.port, data=data, prefix=disk.prefix)
            eventually(lambda: listens(new.port) or new.process.poll(), 300)
            assert new.process.poll() is None
            cluster.keel(*fetch, home=tmp_path / "two", env={"KEEL_MIRRORS": new.url})
