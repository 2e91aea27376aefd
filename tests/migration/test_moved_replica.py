"""A file from before a replica's move, on replicas of 0.3.0, which tell a writer of no move."""

from tests.migration.upgrading import old_cluster
from tests.support.cluster import eventually
from tests.support.operating import admin, token
from tests.support.released import RELEASE_0_3_0, released_keel


def test_an_outdated_file_revokes_while_either_other_replica_is_down(
    tmp_path_factory, tmp_path, releases
):
    program, holder = released_keel(releases, RELEASE_0_3_0), tmp_path / "holder.toml"
    with old_cluster(tmp_path_factory, program, authorities=3, mirrors=1) as site:
        token(site.old, "issue", "holder", "--scope", "revoke", "--out", holder)
        admin(site.old, "replace-replica", "authority-2", "--url", site.old.spare_url())
        for digit in "01":
            eventually(lambda: not site.old.status()["warnings"])
            site.old.pause(f"authority-{digit}")
            site.new.revoke("sha256:" + digit * 64, "--timeout", "60", config=holder)
            site.old.resume(f"authority-{digit}")
