"""Telling the catalog which beats a fast clock has dated, so that none is taken for a fork."""

import asyncio
from collections.abc import Sequence

from keelmirror.authority.replication.member import Member
from keelmirror.verify import beats
from keelmirror.verify.forks import MISDATED
from keelmirror.wire.messages import encode


def misdated(dates: Sequence[int], lifetime: int) -> dict[int, list[int]]:
    """The dates that are over a lifetime after a later entry's, by the earliest such one."""
    found: dict[int, list[int]] = {}
    earliest = dates[-1] if dates else 0
    for date in reversed(dates):
        if date < earliest:
            earliest = date
        elif date > earliest + lifetime:
            found.setdefault(earliest, []).append(date)
    return found


async def keep_noting_misdated(member: Member) -> None:
    """From the log, so that a correction while the replica was down is found too."""
    max_age = member.catalog_writer.config.max_age
    while True:
        await asyncio.sleep(max(1, beats.period(max_age)))
        if (sequencer := member.sequencer) and len(member.catalog_writer.view()):
            for earliest, dates in misdated(member.log.dates(), beats.lifetime_ms(max_age)).items():
                if not member.catalog_writer.view().setting(MISDATED, str(earliest)):
                    sequencer.set_later(MISDATED, str(earliest), encode(dates))
