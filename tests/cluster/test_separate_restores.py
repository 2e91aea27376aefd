"""A restore whose nodes have other addresses than those of the backup's cluster."""

from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from keelmirror.catalog.store import Catalog
from keelmirror.config import CLUSTER_SETTINGS, MIRRORS_SETTING
from tests.support.operating import admin

NAME = "authority-0"


@pytest.mark.parametrize("has_own_mirrors", [True, False])
def test_it_lists_the_backups_mirrors_only_if_it_shares_one(
    make_cluster, tmp_path, has_own_mirrors
):
    cluster = make_cluster(mirrors=1)
    admin(cluster, "add-mirror", "extra")
    config, file = cluster.node_config(NAME), cluster.deployment.node_file(NAME)
    cluster.keel("backup", tmp_path / "backup", "--config", file)
    original, url, folder = file.read_text(), cluster.spare_url(), tmp_path / "trial"
    own = replace(config.mirrors[0], url=cluster.spare_url())
    try:
        cluster.configure(
            NAME,
            dir=str(folder),
            url=url,
            authorities=(replace(config.authorities[0], url=url),),
            mirrors=(own,) if has_own_mirrors else config.mirrors[:1],
        )
        without = "--without=mirror-0", "--without=extra"
        cluster.keel("restore", tmp_path / "backup", "--config", file, *without)
    finally:
        file.write_text(original)
    with closing(Catalog(folder / "catalog")) as catalog:
        listed = msgspec.json.decode(catalog.view().setting(CLUSTER_SETTINGS, MIRRORS_SETTING))
    expected = [own] if has_own_mirrors else config.mirrors
    assert [it["url"] for it in listed] == [it.url for it in expected]
