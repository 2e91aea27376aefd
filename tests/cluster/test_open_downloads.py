"""A withdrawn token gets no more of an answer that has begun."""

import tomllib
from contextlib import closing
from http.client import HTTPConnection

from tests.support.authority import healthy, publish, upload
from tests.support.cluster import eventually
from tests.support.operating import token


def test_a_download_is_cut_when_its_token_is_withdrawn(make_cluster, tmp_path):
    cluster, item = make_cluster(mirrors=1), upload("large", size=64 << 20)
    healthy(cluster, "mirror-0", publish(cluster, [item]).version)
    token(cluster, "issue", "visitor", "--out", file := tmp_path / "visitor.toml")
    secret = tomllib.loads(file.read_text())["token"]
    eventually(lambda: cluster.get("mirror-0", "/v1/whoami", secret)[0] == 200)
    address = cluster.url("mirror-0").removeprefix("http://")
    with closing(HTTPConnection(address, timeout=120)) as link:
        headers = {"Authorization": f"Bearer {secret}"}
        link.request("GET", f"/blobs/sha256/{item.entry.digest.hex()}", headers=headers)
        answer = link.getresponse()
        assert answer.status == 200
        token(cluster, "withdraw", "visitor", "-y")

        def is_cut():
            """It reads on, so that it does not stall, and slowly, so that it does not finish."""
            try:
                return not answer.read(32 << 10)
            except ConnectionError:
                return True

        eventually(is_cut)
        assert answer.length
