"""Asking nodes what takes the space."""

import time
from typing import TypeVar

from msgspec import Struct

from keelmirror.config import ClientConfig
from keelmirror.errors import KeelError
from keelmirror.incident.queries import forbidden, furthest
from keelmirror.trust.tokens import reading_token
from keelmirror.wire.calls import NODE_FAILURES, HttpError, describe
from keelmirror.wire.deleting import MAX_PART, PART, PROJECTS, Below, ProjectUsage
from keelmirror.wire.frames import END, read_frames
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import decode

T = TypeVar("T")


async def read_parts(
    caller: Caller, url: str, path: str, question: Struct, shape: type[list[T]], patience: float
) -> list[T]:
    rows: list[T] = []
    async with caller.open(url, path, question, patience=patience) as response:
        async for parts in read_frames(response.content, patience, {PART: MAX_PART, END: 0}):
            rows += (row for _, part in parts for row in decode(part, shape))
    return rows


def why_not(error: BaseException) -> str:
    is_old = isinstance(error, HttpError) and error.status == 404
    return "it runs an earlier release" if is_old else describe(error)


async def read_usage(
    config: ClientConfig, prefix: str, timeout: float
) -> tuple[list[ProjectUsage], str]:
    """From the replica that is furthest, or else such a mirror, and any doubt about its answer."""
    failure = "no node can list the projects"
    url, status, doubt = await furthest(config, time.monotonic() + timeout, failure)
    caller = Caller(reading_token(config.token), config.ca)
    try:
        ask, shape = Below(prefix), list[ProjectUsage]
        return await read_parts(caller, url, PROJECTS, ask, shape, timeout), doubt
    except NODE_FAILURES as error:
        failure = f"{status.name} cannot list the projects: {why_not(error)}"
        if isinstance(error, HttpError) and error.status == 403:
            raise forbidden(error, failure) from None
        raise KeelError(failure) from None
    finally:
        await caller.close()
