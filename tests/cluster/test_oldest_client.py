"""`keel admin oldest-client`."""

import sys
from contextlib import closing
from http.client import HTTPConnection, HTTPException

import pytest

from keelmirror import __version__
from keelmirror.wire.http import RELEASE_HEADER
from keelmirror.wire.messages import WATCH, Known, encode
from tests.support.cluster import KEEL, eventually
from tests.support.packages import wheel

OLDER = "import keelmirror as it; it.__version__ = '0.4.10'; import keelmirror.cli; it.cli.main()"


@pytest.mark.option("admin oldest-client", "admin oldest-client --off")
@pytest.mark.option("admin oldest-client --dir", "admin oldest-client --timeout")
def test_an_older_client_can_revoke_but_not_install(cluster, tmp_path):
    def oldest(word, **options):
        words = "admin", "oldest-client", word, "--dir", cluster.folder, "--timeout", 120
        return cluster.keel(*words, **options)

    def older(*words, **options):
        cluster.program = sys.executable, "-c", OLDER
        try:
            return cluster.keel(*words, **{"code": None} | options)
        finally:
            cluster.program = KEEL

    fetch = "fetch", "pkg:pypi/demo@1.0", "--to", tmp_path / "out"
    cluster.publish(wheel(tmp_path), wheel(tmp_path, "other"))
    oldest("0.4.9")
    older(*fetch, home="warm", code=0)
    assert "newer than this keel" in oldest("99.0", code=2).stderr
    assert "no version" in oldest("latest", code=2).stderr

    oldest(__version__)
    said = f"keel 0.4.10 is too old: the operator requires {__version__}"
    for home in ("warm", "cold"):
        eventually(lambda home=home: said in older(*fetch, home=home).stderr, 120)
    cluster.keel(*fetch)
    older("revoke", "pkg:pypi/other@1.0", "--yes", "--reason=test", "--wait", code=0)

    oldest("--off")
    eventually(lambda: older(*fetch, home="warm").returncode == 0, 120)


def test_an_older_client_that_is_running_gets_no_more_beats(make_cluster):
    cluster = make_cluster(mirrors=1, max_age=10)
    address = cluster.url("mirror-0").removeprefix("http://")

    def watch(link, release):
        headers = {"Authorization": f"Bearer {cluster.token}", RELEASE_HEADER: release}
        link.request("POST", WATCH, encode(Known.of(1, 0)), headers)
        answer = link.getresponse()
        assert answer.status == 200
        return answer

    def is_cut(answer):
        try:
            return not answer.read1()
        except (ConnectionError, HTTPException):
            return True

    with (
        closing(HTTPConnection(address, timeout=120)) as first,
        closing(HTTPConnection(address, timeout=120)) as second,
    ):
        old, new = watch(first, "0.4.0"), watch(second, __version__)
        cluster.keel("admin", "oldest-client", __version__, "--dir", cluster.folder)
        eventually(lambda: is_cut(new) or is_cut(old))
        assert not any(is_cut(new) for _ in range(3))
