"""The command's side of the builds that run beside a download. See install/relay.py."""

from __future__ import annotations

import threading

from keelmirror.cli import install_commands
from keelmirror.install.gated import RunnerGone
from keelmirror.install.locks import TreeLocks

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from keelmirror.install.relay import Answer, Order


class Builds:
    """Should this process be killed, the trees stay locked until the hooks have ended."""

    def __init__(
        self, env: dict[str, str], folder: str, roots: list[str], answer: Callable[[Answer], object]
    ) -> None:
        locks = TreeLocks(env)
        self._runner = install_commands.take_runner(env | locks.variables_for(roots), folder)
        try:
            locks.share(roots)
            self._holder = install_commands.holder_of(locks.descriptors, self._runner.process.pid)
        finally:
            locks.release()
        self._answer, self._numbers, self._running = answer, list[int](), set[int]()
        self._listener = threading.Thread(target=self._listen, daemon=True)
        self._has_ended = False

    def follow(self, order: Order) -> None:
        number, argv, folder, env = order
        if not number:
            return self._end()
        self._numbers.append(number)  # in the order of the runner's own
        if not argv:
            return self._listener.start()
        self._running.add(number)
        try:  # noqa: SIM105 (contextlib is slow to import)
            self._runner.start(argv, folder, env, captures=True)
        except RunnerGone:  # as the listener says
            pass
        return None

    def _listen(self) -> None:
        try:
            self._answer((self._numbers[0], self._runner.env))
            while True:
                place, code, _ = self._runner.wait()
                self._running.discard(self._numbers[place])
                if not self._has_ended:  # or an interrupted install would go on without that build
                    self._answer((self._numbers[place], code))
        except RunnerGone:
            if not self._has_ended:
                self._answer((self._numbers[0], None))

    def _end(self) -> None:
        if not self._has_ended:
            self._has_ended = True
            if self._running:
                self._runner.process.terminate()
            self._runner.end(0)

    def close(self) -> int:
        """The exit code of `keel run`, which judges what the hooks have left."""
        self._end()
        try:
            return self._runner.process.wait()
        finally:
            self._listener.join()
            self._runner.close()
            with self._holder:
                self._holder.kill()
