"""To whom a mirror that is cut off passes a request for the time."""

from unittest.mock import AsyncMock, Mock

import pytest

from keelmirror.mirror.sync.stamping import Stamper
from keelmirror.mirror.tasks import Tasks


@pytest.mark.parametrize(
    ("may_be_echo", "relayed", "calls"), [(True, True, 0), (True, False, 1), (False, True, 1)]
)
async def test_none_goes_back_to_a_peer_that_has_only_returned_its_beat(
    may_be_echo, relayed, calls
):
    nothing = {name: AsyncMock(return_value=None) for name in ("collect", "call")}
    stamps = Mock(stretched=lambda seconds: seconds, **nothing)
    ranks = Mock(peers=["peer"], feeder="peer", may_be_echo=may_be_echo)
    assert await Stamper(stamps, ranks, Tasks()).time(bytes(32), relayed) is None
    assert stamps.call.call_count == calls
