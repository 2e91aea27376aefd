"""`keel list`."""

import pytest

from tests.support.agent import RunningAgent
from tests.support.authority import publish, upload
from tests.support.images import Repository, image, index, layer
from tests.support.registry_gateway import issue_token


def listed(cluster, *words, **options):
    return cluster.keel("list", *words, "--json", **options).json["projects"]


@pytest.mark.option("list --json")
def test_it_counts_the_versions_and_bytes_that_are_stored(shared_cluster):
    cluster = shared_cluster
    publish(
        cluster,
        [
            upload("acme-a", "1", size=100),
            upload("acme-a", "1", size=20, filename="acme_a-1-py3-none-any.whl"),
            upload("acme-a", "2", size=100, seed="acme-a-1.tar.gz"),
            upload("acme-a", "3", size=4000),
            upload("acme-b", "1", size=700),
            upload("other", "1"),
        ],
    )
    cluster.revoke("pkg:pypi/acme-a@3")
    cluster.keel("hold", "pkg:pypi/acme-b", "--reason", "odd")
    expected = [
        {"purl": "pkg:pypi/acme-a", "versions": 2, "bytes": 120},
        {"purl": "pkg:pypi/acme-b", "versions": 1, "bytes": 700},
    ]
    for prefix in ("pypi/acme-", "pkg:PyPI/Acme_", "pypi/acme*"):
        assert listed(cluster, prefix) == expected
    assert listed(cluster, "pypi/acme-", config=cluster.client_file) == expected
    assert "pkg:pypi/other" in [it["purl"] for it in listed(cluster)]
    assert listed(cluster, "cargo") == []
    assert cluster.keel("list", "pypi/acme-").stdout.splitlines() == [
        "PROJECT          VERSIONS  BYTES",
        "pkg:pypi/acme-b  1         700",
        "pkg:pypi/acme-a  2         120",
        "2 projects, 3 versions, 820 bytes.",
    ]
    assert "cannot use the prefix" in cluster.keel("list", "gems/a", code=2).stderr


def test_an_image_counts_once_with_its_platforms(shared_cluster):
    token = issue_token(shared_cluster, "pusher", "--scope", "publish")
    repository, base = Repository(RunningAgent(shared_cluster), "acme/app", token), layer()
    both = repository.push(index(image(base), image(base, architecture="arm64")), "1")
    other = repository.push(image(base, layer()), "2")
    size = sum(len(it.data) for it in {*both.everything, *other.everything})
    assert listed(shared_cluster, "oci") == [
        {"purl": "pkg:oci/acme/app", "versions": 2, "bytes": size}
    ]
