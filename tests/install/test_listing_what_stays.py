"""How long an install waits for upstream to list a package that stays."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from keelmirror.agent import unlisted
from keelmirror.ecosystems.pins import Holding, Pin
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause
from keelmirror.machine.layout import InstallRequest


async def test_it_gives_up_while_the_beat_is_still_fresh_and_names_the_package(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(unlisted, "UPSTREAM_SECONDS", 3600)
    client = Mock(
        verdicts=AsyncMock(return_value=[SimpleNamespace(position=0, cause=Cause.UNLISTED)])
    )
    client.link.trusted.fresh_for.return_value = 0.1
    client.upstream.proved_addresses = asyncio.Event().wait
    holding = Holding(tmp_path, (Pin(Target("pypi", "stray", "1.0"), installed=True),))
    async with asyncio.timeout(60):
        (line,) = await unlisted.list_installed(
            client, InstallRequest(tmp_path, {}, tmp_path), [holding]
        )
    assert "could not list pkg:pypi/stray@1.0" in line
