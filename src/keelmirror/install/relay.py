"""Running a build's hooks from the pipeline, which may be in the agent.

Only the command's process starts programs, so that they have its limits, its terminal and any gate
above it. The pipeline sends it orders, and hears its answers. cli/install_builds.py is that side.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from itertools import count
from typing import cast

from keelmirror.errors import KeelError

# A number, and a program's words, folder and variables. The first has no words, and asks for the
# variables that `keel run` gives. Neither has the last, whose number is 0.
Order = tuple[int, list[str], str, dict[str, str]]
# That number, and the exit code or the variables. With None, `keel run` has ended.
Answer = tuple[int, int | dict[str, str] | None]


class Relay:
    def __init__(self, send: Callable[[Order], None]) -> None:
        self._send, self._numbers = send, count(1)
        self._awaited: dict[int, asyncio.Future[object]] = {}
        self._first: asyncio.Future[object] | None = None
        self._first_number, self._is_gone = 0, False

    def hear(self, answer: Answer) -> None:
        number, said = answer
        if said is None and number == self._first_number:
            self._is_gone = True
        for each in [*self._awaited] if self._is_gone else [number]:
            if (future := self._awaited.pop(each, None)) and not future.done():
                future.set_result(said)

    async def variables(self) -> dict[str, str]:
        """It waits until the gate is up."""
        if not self._first:
            self._first_number = next(self._numbers)
            self._first = self._order((self._first_number, [], "", {}))
        if (said := await asyncio.shield(self._first)) is None:
            raise KeelError("`keel run` has not started")
        return cast(dict[str, str], said)

    async def run(self, argv: Sequence[str], folder: str, env: Mapping[str, str]) -> int:
        """Once it has the `variables`. Its output is dropped."""
        order = next(self._numbers), [*argv], folder, dict(env)
        code = None if self._is_gone else await self._order(order)
        return code if isinstance(code, int) else 1

    def end(self) -> None:
        """What still runs is told to stop."""
        if self._first:
            self._send((0, [], "", {}))
        self._awaited, self._first, self._first_number, self._is_gone = {}, None, 0, False

    def _order(self, order: Order) -> asyncio.Future[object]:
        future = self._awaited[order[0]] = asyncio.get_running_loop().create_future()
        self._send(order)
        return future
