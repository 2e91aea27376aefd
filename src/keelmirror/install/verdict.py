"""The last verdict of an install: one version of the catalog allows all that it commits."""

from collections.abc import Awaitable, Callable
from itertools import count

from keelmirror.client.client import Client
from keelmirror.client.final_check import FinalCheck
from keelmirror.verify.beats import Statement

_EXACT_TRIES = 3


async def last_verdict(
    client: Client,
    archives: FinalCheck,
    judge_others: Callable[[], Awaitable[None]],
    judged_at: Statement | None,
) -> None:
    """Raises Refused. Its caller must wait for nothing between this and the commit.

    `judge_others` takes several questions, so it is repeated if the catalog has changed since it
    began, which was last at the beat `judged_at`. Under a stream of writes that may never end.
    Then it is enough that it began at a fresh beat, after all other work.
    """
    for tries in count():
        await client.renew_beat()
        await archives.confirm()
        head = client.head
        if head and judged_at and head.record == judged_at.record:
            return
        if tries >= _EXACT_TRIES and client.is_fresh(judged_at):
            return
        judged_at = head
        await judge_others()
