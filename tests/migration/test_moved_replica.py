"""A file from before a replica's move, on replicas of 0.5.0."""

import shutil
import tomllib

import pytest

from keelmirror.wire.messages import encode
from keelmirror.wire.replicas import REPLICAS
from keelmirror.wire.writes import LEADER, Lead
from tests.migration.upgrading import old_cluster
from tests.support.cluster import eventually
from tests.support.operating import admin, token
from tests.support.released import RELEASE_0_5_0, released_keel
from tests.support.taps import stranger_at


def test_an_outdated_file_revokes_while_either_other_replica_is_down(
    tmp_path_factory, tmp_path, releases
):
    program, holder = released_keel(releases, RELEASE_0_5_0), tmp_path / "holder.toml"
    with old_cluster(tmp_path_factory, program, authorities=3, mirrors=1) as site:
        token(site.old, "issue", "holder", "--scope", "revoke", "--out", holder)
        admin(site.old, "replace-replica", "authority-2", "--url", site.old.spare_url())
        for digit in "01":
            eventually(lambda: not site.old.status()["warnings"])
            site.old.pause(f"authority-{digit}")
            site.new.revoke("sha256:" + digit * 64, "--timeout", "60", config=holder)
            site.old.resume(f"authority-{digit}")


def test_a_replica_of_that_release_confirms_no_replaced_address(
    tmp_path_factory, tmp_path, releases
):
    program, holder = released_keel(releases, RELEASE_0_5_0), tmp_path / "holder.toml"
    with old_cluster(tmp_path_factory, program, authorities=3, mirrors=1) as site:
        token(site.old, "issue", "holder", "--scope", "revoke", "--out", holder)
        url = site.old.url("authority-2")
        admin(site.old, "replace-replica", "authority-2", "--url", site.old.spare_url())
        for name in ("authority-0", "authority-1"):
            eventually(lambda it=name: url.encode() not in site.old.get(it, REPLICAS)[1])
        with stranger_at(url, {LEADER: encode(Lead(1 << 40, 1.0))}, status=404) as shown:
            words = "revoke", "sha256:" + "5" * 64, "--reason", "x", "--yes", "--timeout", "60"
            said = site.new.keel(*words, config=holder, code=None)
            assert tomllib.loads(holder.read_text())["token"] not in shown
            assert said.returncode == 0


@pytest.mark.parametrize("command", ["withdraw", "resend"])
def test_a_withdrawal_that_the_catalog_lacks_is_sent_again(
    tmp_path_factory, tmp_path, releases, command
):
    with old_cluster(tmp_path_factory, released_keel(releases, RELEASE_0_5_0), mirrors=1) as site:
        token(site.old, "issue", "ci", "--scope", "revoke", "--out", file := tmp_path / "ci.toml")
        live = tomllib.loads(file.read_text())["token"]
        site.old.stop("authority-0")
        shutil.copytree(site.old.data("authority-0"), older := tmp_path / "older")
        site.old.up()
        token(site.old, "withdraw", "ci")
        site.old.cut_power("authority-0")
        site.old.wipe("authority-0", "mirror-0")  # a mirror that saw more would raise the alarm
        shutil.copytree(older, site.old.data("authority-0"))
        site.old.up()
        assert site.old.get("authority-0", "/v1/whoami", live)[0] == 200
        if command == "resend":
            admin(site.new, "resend")
        else:
            token(site.new, "withdraw", "ci")
        eventually(lambda: site.old.get("authority-0", "/v1/whoami", live)[0] == 401)
