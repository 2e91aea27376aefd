"""What a command says when a revocation is saved while it runs."""

import asyncio

import pytest

from keelmirror.client.writer import Writer
from keelmirror.errors import Rejected, UnknownFate
from keelmirror.wire.messages import FETCH
from tests.support import packages
from tests.support.authority import publish, upload
from tests.support.liar import lying_mirror


def test_check_clears_no_version_that_revokes_the_file(cluster, tmp_path):
    def check(path, revoke_at=0):
        async def delay(liar, *_):
            if liar.requests[FETCH] == revoke_at and not saved:
                saved.append(0)
                saved[0] = (await asyncio.to_thread(cluster.revoke, path_target))["version"]

        saved, path_target = [], f"pkg:pypi/{path.name.partition('-')[0]}@1.0"
        with lying_mirror(cluster) as liar:
            liar.lie, env = delay if revoke_at else None, {"KEEL_MIRRORS": liar.url}
            result = cluster.keel("check", "--json", path, env=env, home=path.stem, code=None)
        assert result.returncode in (0, 3), result.output
        if saved and saved[0]:
            assert (result.returncode == 3) == (result.json["version"] >= saved[0])
        return liar.requests[FETCH]

    control, revoked = (packages.wheel(tmp_path, name, "1.0") for name in ("control", "revoked"))
    cluster.publish(control, revoked)
    check(revoked, revoke_at=check(control))


def test_a_publish_that_lost_its_answer_is_not_called_rejected(cluster):
    class Unlucky(Writer):
        async def _send(self, url, write, watchdog):
            outcome = await super()._send(url, write, watchdog)
            if outcome.changed and not write.preview:
                await asyncio.to_thread(cluster.revoke, "pkg:pypi/lib@1")
                raise ConnectionResetError
            return outcome

    async def send():
        async with Unlucky(cluster.admin_config, 120) as writer:
            await writer.publish(files)

    files = [upload("lib", "1"), upload("lib", "2")]
    with pytest.raises(UnknownFate, match="were revoked"):
        asyncio.run(send())
    assert publish(cluster, files[1:]).changed == 0
    with pytest.raises(Rejected, match="were revoked"):
        publish(cluster, files)
