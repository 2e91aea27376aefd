"""Runs a replica that is killed between two parts of a large revocation: STAGE ORDER COMMAND...

STAGE is a method of `Deferral`. The file ORDER lists further processes to kill. The one replica
that gets to delete it leaves the last version that it has saved beside it.
"""

import os
import runpy
import signal
import sys
from contextlib import suppress
from itertools import count
from pathlib import Path

from keelmirror.authority.rules import deferral

stage, order, calls = sys.argv[1], Path(sys.argv[2]), count()
save = getattr(deferral.Deferral, stage)


def save_or_die(self, plan, *others):
    with suppress(FileNotFoundError):
        if next(calls):
            pids = order.read_text().split()
            order.unlink()
            order.with_suffix(".version").write_text(str(plan.view.version))
            for pid in (*pids, os.getpid()):
                os.kill(int(pid), signal.SIGKILL)
    return save(self, plan, *others)


deferral.PART_BYTES = 50_000
setattr(deferral.Deferral, stage, save_or_die)
del sys.argv[: sys.argv.index("keelmirror")]
runpy.run_module("keelmirror", run_name="__main__")
