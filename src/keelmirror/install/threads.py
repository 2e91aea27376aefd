"""Work that an install leaves to a thread or to other tasks, and always sees to its end."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import TypeVar

T = TypeVar("T")


async def in_thread(work: Callable[..., T], *arguments: object) -> T:
    """If it is cancelled, it still waits for the work, which holds this install's locks."""
    future = asyncio.get_running_loop().run_in_executor(None, work, *arguments)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        await asyncio.wait([future])
        raise


async def together(work: Iterable[Coroutine[None, None, T]]) -> list[T]:
    """None is still under way when this returns or raises."""
    tasks = [*map(asyncio.create_task, work)]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
