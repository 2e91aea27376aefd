"""What a replica's status says that it waits for."""

from unittest.mock import Mock

from keelmirror.authority.replication.links import Links
from keelmirror.config import Peer


def test_a_leader_that_has_yet_to_merge_its_own_catalog_can_name_itself():
    catalog = Mock(config=Mock(authorities=[Peer(f"http://{it}", it) for it in "abc"]))
    links = Links(catalog, Mock(me=0, peers=[1, 2]), Mock(), Mock())
    assert [*map(links.describe, range(3))] == [*"abc"]
