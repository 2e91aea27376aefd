"""The operator's commands, on what 0.3.0 has left and while 0.5.0 still leads."""

from tests.incident.test_webhook import receiving
from tests.migration.upgrading import old_cluster
from tests.support.cluster import eventually
from tests.support.operating import admin
from tests.support.released import RELEASE_0_3_0, RELEASE_0_5_0, released_keel
from tests.support.upstream import advisory

A, M = "authority-0", "mirror-0"


def test_roots_and_webhooks_can_change_after_a_restore_from_before_a_new_key(
    tmp_path_factory, tmp_path, releases
):
    program = released_keel(releases, RELEASE_0_3_0)
    with old_cluster(tmp_path_factory, program, mirrors=1) as site, receiving() as receiver:
        old, new = site.old, site.new
        config = "--config", new.deployment.node_file(A)
        old.keel("webhook", "add", "chat", receiver.url, "--dir", old.folder)
        old.keel("backup", tmp_path / "backup", *config)
        admin(old, "rotate-key", A)
        old.wipe(A, M)
        new.keel("restore", tmp_path / "backup", *config, f"--without={M}")
        new.start(A, M, wait=False)  # they serve only once the authority has the new root
        admin(new, "resend", "--timeout", "120", code=None)
        admin(new, "renew-root", "--timeout", "60")
        admin(new, "take-over", "--timeout", "60")
        new.revoke(f"sha256:{'4' * 64}")
        eventually(lambda: "4" * 64 in str(receiver.messages()), 120)


def test_alerts_are_dismissed_while_that_release_leads(tmp_path_factory, releases):
    program = released_keel(releases, RELEASE_0_5_0)
    with old_cluster(tmp_path_factory, program, intake=True, mirrors=1) as site:
        site.old.stop(M, "intake-0")
        site.new.up()
        site.upstream.advisories = [advisory("MAL-1", "PyPI", "odd")]  # which names no version
        eventually(lambda: "MAL-1" in str(site.new.status()["warnings"]), 120)
        site.new.keel("review", "--dismiss", "--timeout", "60")
        assert "MAL-1" not in str(site.new.status()["warnings"])
