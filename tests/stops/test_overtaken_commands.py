"""What a command says when a revocation is saved while it runs."""

import asyncio

import pytest

from keelmirror.client.writer import Writer
from keelmirror.config import load_client_config
from keelmirror.errors import Forbidden, Rejected, UnknownFate
from keelmirror.intake.saving import Saver
from keelmirror.wire import frames
from keelmirror.wire.messages import FETCH
from keelmirror.wire.writes import OUTCOME, Publish, Stop
from tests.support import packages
from tests.support.authority import publish, upload
from tests.support.liar import lying_mirror


def test_check_clears_no_version_that_revokes_the_file(cluster, tmp_path):
    async def revoke():
        async with Writer(cluster.admin_config, 120) as writer:
            outcome = await writer.write([Stop("revoke", "pkg:pypi/revoked@1.0", "for a test")])
            await writer.spread(outcome)
        saved.append(outcome.version)

    def check(path, revoke_at=0):
        async def delay(liar, request, _):
            if request.path == FETCH and liar.requests[FETCH] == revoke_at:
                await revoke()

        with lying_mirror(cluster) as liar:
            liar.lie, env = delay, {"KEEL_MIRRORS": liar.url}
            result = cluster.keel("check", "--json", path, env=env, home=path.stem, code=None)
        assert result.returncode in (0, 3), result.output
        if saved:
            assert (result.returncode == 3) == (result.json["version"] >= saved[0])
        return liar.requests[FETCH]

    saved = []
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


def test_an_import_that_lost_its_answer_says_that_it_may_have_been_saved(cluster):
    class Unlucky(Writer):
        async def _send(self, url, write, watchdog):
            outcome = await super()._send(url, write, watchdog)
            if outcome.changed:
                await asyncio.to_thread(cluster.revoke, "pkg:pypi/lib@1", "pkg:pypi/lib@2")
                raise ConnectionResetError
            return outcome

    async def send():
        async with Unlucky(cluster.admin_config, 120) as writer:
            saver = Saver(writer)
            saves = [saver.save([Publish(it.entry)], {it.entry.blob: it.content}) for it in files]
            results = asyncio.gather(*saves, return_exceptions=True)
            running = asyncio.create_task(saver.run())
            try:
                return await results
            finally:
                running.cancel()

    files = [upload("lib", version) for version in "123"]
    for is_lost in (True, False):
        *revoked, other = asyncio.run(send())
        assert type(other) is int
        for error in revoked:
            assert type(error) is Rejected
            assert ("may or may not have been saved" in str(error)) is is_lost


@pytest.mark.parametrize("is_saved", [True, False])
def test_a_withdrawn_token_refuses_only_a_write_that_cannot_have_been_saved(
    cluster, tmp_path, monkeypatch, is_saved
):
    def withdraw():
        cluster.keel("token", "withdraw", "team", "--yes", "--dir", cluster.folder)

    async def losing(*given):
        async for arrived in read_frames(*given):
            if any(kind == OUTCOME for kind, _ in arrived):
                await asyncio.to_thread(withdraw)
                raise ConnectionResetError
            yield arrived

    async def send():
        async with Writer(load_client_config(), 120) as writer:
            await writer.write([stop], preview=True)
            if is_saved:
                monkeypatch.setattr(frames, "read_frames", losing)
            else:
                await asyncio.to_thread(withdraw)
            await writer.write([stop])

    issued, read_frames = tmp_path / "team.toml", frames.read_frames
    options = "--scope", "revoke", "--out", issued, "--dir", cluster.folder
    cluster.keel("token", "issue", "team", *options)
    monkeypatch.setenv("KEEL_CONFIG", str(issued))
    cluster.publish(path := packages.wheel(tmp_path, "lib", "1.0"))
    stop = Stop("revoke", "pkg:pypi/lib@1.0", "for a test")
    with pytest.raises(UnknownFate if is_saved else Forbidden, match="token"):
        asyncio.run(send())
    cluster.keel("check", path, code=3 if is_saved else 0)
