"""What the gate will ask about as an installer starts, so that it can be proved in one batch.

It would ask about the installer's own package, the project and the interpreter one after another,
while the installer waits for each. This decides nothing: the judge only remembers the proofs.
"""

import os
from collections.abc import Iterator
from contextlib import suppress

from keelmirror.ecosystems.pins import READ_ERRORS, Holding
from keelmirror.gate import marks
from keelmirror.roots import real_path
from keelmirror.run.environment import real_program
from keelmirror.toolchains.installers.installer import Invocation
from keelmirror.toolchains.scan.unpacked import Unpacked, unpacked_in


def packages_around(ecosystem: str, call: Invocation) -> Iterator[Holding]:
    programs = [call.program]
    if ecosystem == "pypi":
        python = call.env.get("UV_PYTHON", "")
        programs += filter(None, [real_program(python if "/" in python else "python3", call.env)])
    folders = {str(call.cwd), *(os.path.dirname(real_path(it)) for it in programs)}
    places = {("pypi", site) for it in folders for site in marks.sites_beside(it)}
    for folder in folders:
        with suppress(OSError):
            places.update((it, folder) for it in marks.ecosystems_in(folder, os.listdir(folder)))
    for kind, folder in places:
        with suppress(*READ_ERRORS):
            found = unpacked_in(kind, folder, 1 << 63) if kind in marks.INSTALLED else ()
            yield from (it.holding for it in found if isinstance(it, Unpacked))
