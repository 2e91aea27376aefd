"""A node_modules whose receipt is of format 1, which does not say what archives it came from."""

from tests.migration.upgrading import old_cluster
from tests.support.installing import installed, keel_install, lock
from tests.support.packages import npm_tarball
from tests.support.released import RELEASE_0_3_0, released_keel


def test_it_is_laid_again_from_the_old_store_and_then_stays(releases, tmp_path_factory, tmp_path):
    with old_cluster(tmp_path_factory, released_keel(releases, RELEASE_0_3_0)) as site:
        site.old.publish(tarball := npm_tarball(site.dist, "lib"))
        keel_install(site.old, project := lock(tmp_path / "project", tarball), "--no-agent")
        site.old.down()
        site.new.up()
        first, second = (keel_install(site.new, project, "--no-agent", "--json").json for _ in "ab")
    assert (first["added"], first["downloaded"]["files"]) == (["pkg:npm/lib@1.0.0"], 0)
    assert second["added"] == [] and installed(project) == {"lib": "1.0.0"}
