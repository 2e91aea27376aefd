"""Planning in another process, while this one loads the client.

Plans are kept in KEEL_HOME, so the install finds this one there. It depends on none of this.
"""

from __future__ import annotations

import marshal
import os
import sys

_PLANNING_CODE = "keelmirror.install.trees.", "keelmirror.toolchains."
_BUILDING_CODE = ["keelmirror.install.beside", "keelmirror.install.trees.pypi.building"]

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable, Mapping
    from typing import Any, BinaryIO

    from keelmirror.ecosystems.targets import Target
    from keelmirror.install.trees.layout import Layout


class PlanningAhead:
    def __init__(self, options: Mapping[str, Any], env: Mapping[str, str]) -> None:
        """It forks, so no other thread may be at work."""
        ours, theirs = os.pipe()
        try:
            self._pid = os.fork()
        except OSError:  # at a limit on processes
            self._pid = -1
        if not self._pid:
            try:
                os.close(ours)
                with open(theirs, "wb") as pipe:
                    _plan(options, env, pipe)
            finally:
                os._exit(0)
        os.close(theirs)
        self._pipe, self._modules = os.fdopen(ours, "rb"), list[str]()

    def prefixes(self) -> list[bytes]:
        """The catalog's keys of the files to download, as soon as those are known."""
        try:
            said = self._pipe.read(int.from_bytes(self._pipe.read(4)))
            prefixes, self._modules = marshal.loads(said)
        except EOFError:  # the install will meet the same error, and report it
            return []
        return list(prefixes)

    def finish(self) -> None:
        """Wait until the plan is kept and the trees are unlocked. Meanwhile, load its code."""
        for name in self._modules:
            __import__(name)
        with self._pipe:
            self._pipe.read()

    def close(self) -> None:
        if self._pid > 0:
            try:  # noqa: SIM105 (contextlib is slow to import)
                os.waitpid(self._pid, os.WNOHANG)
            except ChildProcessError:
                pass


def _plan(options: Mapping[str, Any], env: Mapping[str, str], pipe: BinaryIO) -> None:
    from keelmirror.install.tuning import tune_process

    tune_process()
    from pathlib import Path

    from keelmirror.home import home_of
    from keelmirror.install.locks import TreeLocks
    from keelmirror.install.planning import plan, request_of
    from keelmirror.install.trees.formats import LOCKFILES

    targets, planned, has_said = list["Target"](), list["Layout"](), False

    def announce(more: Iterable[Target]) -> None:
        nonlocal has_said
        if not has_said:
            prefixes = [*dict.fromkeys(it.prefix for it in (*targets, *more))]
            modules = [it for it in sys.modules if it.startswith(_PLANNING_CODE)]
            modules += _BUILDING_CODE * any(it.builds for it in planned)
            pipe.write(len(said := marshal.dumps((prefixes, modules))).to_bytes(4) + said)
            pipe.flush()
            has_said = True

    request, locks = request_of(options, os.getcwd(), env, Path(home_of(env))), TreeLocks(env)
    try:
        for name in request.only or LOCKFILES:
            layouts, _ = plan(request._replace(only=(name,), lock=locks.take, announce=announce))
            planned += layouts
            archives = (it for layout in layouts for it in layout.archives)
            targets += [it.target for it in archives if not (it.only_judged or it.choose)]
        announce(())
    finally:
        locks.release()
        pipe.close()
        for layout in planned:  # one may be making an empty environment, which is kept too
            layout.close()
