"""A node that a restore left out is merged, or keeps its catalog and is named."""

import msgspec
import pytest

from keelmirror.trust.tokens import TOKEN_SETTINGS, Grant
from keelmirror.wire.writes import Set, Stop
from tests.cluster.test_restores import (
    LATER,
    A,
    M,
    backed_up,
    backup,
    fetch,
    on_replica,
    restore_without_mirrors,
    revoke_bad,
)
from tests.support.authority import healthy, publish, warnings, write
from tests.support.cluster import eventually
from tests.support.joining import joining
from tests.support.operating import admin, token

__all__ = ["backed_up", "backup"]


def test_a_mirror_that_cannot_be_merged_keeps_its_catalog_until_all_is_repeated(backed_up, backup):
    cluster = backed_up(authorities=3, mirrors=2)
    withdrawal = Set(TOKEN_SETTINGS, "0" * 64, msgspec.json.encode(Grant("leaver", ())))
    cluster.kill("mirror-1", cluster.names("authority")[2])  # so the other two sign
    write(cluster, withdrawal)
    publish(cluster, [LATER])
    healthy(cluster, M, write(cluster, hold := Stop("hold", "pkg:pypi/bad@1.0", "odd")).version)
    restore_without_mirrors(cluster, backup)
    cluster.start("mirror-1")
    admin(cluster, "rotate-key", A)
    cluster.start(M, wait=False)
    eventually(lambda: "Repeat these writes" in warnings(cluster, M))
    said = cluster.keel("status", "--strict", code=1).stdout
    for lost in "withdraw the token leaver", f"hold {hold.target}", "publish pkg:pypi/later@1.0":
        assert lost in said
    write(cluster, withdrawal)
    publish(cluster, [LATER])
    healthy(cluster, M, write(cluster, hold).version)


@pytest.mark.parametrize("action", ["revoke", "hold"])
def test_a_joined_mirror_that_is_not_listed_is_merged(backed_up, backup, tmp_path, action):
    with joining(cluster := backed_up()) as region:
        region.token(join := tmp_path / "token")
        on_replica(cluster, "backup", backup)
        region.await_listed(witness := region.start(join))
        write(cluster, Stop(action, "pkg:pypi/bad@1.0", "malware"))
        words = "fetch", "pkg:pypi/bad@1.0", "--to", "out"
        own = {"home": tmp_path / "home", "env": {"KEEL_MIRRORS": witness.url}, "code": None}
        eventually(lambda: cluster.keel(*words, **own).returncode == 3)
        witness.kill()
        cluster.wipe(M)
        restore_without_mirrors(cluster, backup)
        cluster.start(M)
        fetch(cluster, "bad")
        returned = region.start(join, port=witness.port, data=witness.data)
        fetch(cluster, "bad", code=3)
        region.await_listed(returned)


def test_a_mirror_that_does_not_know_the_leaders_token_is_merged(backed_up, backup):
    cluster = backed_up(mirrors=2)
    cluster.kill("mirror-1")
    revoke_bad(cluster, M)
    settings = (file := cluster.deployment.node_file(M)).read_text()
    restore_without_mirrors(cluster, backup)
    cluster.start("mirror-1")
    token(cluster, "withdraw", f"node:{A}")
    cluster.restart(A)
    file.write_text(settings)  # as on a machine that was down
    cluster.start(M, wait=False)
    fetch(cluster, "bad", code=3)
