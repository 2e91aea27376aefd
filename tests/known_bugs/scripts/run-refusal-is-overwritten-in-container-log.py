"""Holds if the log of `./ci.sh > log 2>&1` names the refused package and the reason (MORE-9).

The script uses `keel setup --env` and starts uv by its path. A seccomp filter denies
`pidfd_getfd`, as Docker's does. The agent then appends the refusal through a descriptor of its
own, and the shell's next words overwrite it. Control: through a pipe, the refusal is whole.
"""

import ctypes
import errno
import struct

from lib.ecosystems_kit import write
from lib.product import Cluster, Lab, StaticRegistry, require, run_check, wheel
from lib.run_kit import machine, programs, revoke


def deny_pidfd_getfd() -> None:
    """To this process and to those that it starts."""
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, 438), (6, 0, 0, 0x50000 | errno.EPERM), (6, 0, 0, 0x7FFF0000)]
    code, prctl = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps)), ctypes.CDLL(None).prctl
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    require(not prctl(38, 1, 0, 0, 0) and not prctl(22, 2, program, 0, 0), "cannot judge: no seccomp filter")


def check(lab: Lab) -> str:
    deny_pidfd_getfd()
    bad, tools = wheel(lab.folder(), "bad", "1.0"), programs(lab, uv="uv")
    with Cluster(lab, mirrors=1) as cluster:
        cluster.publish(bad)
        (client := machine(cluster, StaticRegistry(lab), tools)).may_have_agent = True
        revoke(cluster, bad)
        lines = f'#!/bin/bash -e\neval "$({client.program} setup --env || echo false)"\n'
        lines += f"{tools}/uv pip install {bad.path}\necho done\n"
        script, logs = write(lab.folder() / "ci.sh", lines), []
        for to in ("2>&1 | cat > log", "> log 2>&1"):
            client.plain("sh", "-c", f"{script} {to}", venv=lab.venv(pip=False))
            logs.append((client.home / "log").read_text())
    require("refused pkg:pypi/bad@1.0" in logs[0], "cannot judge: the control")
    print(logs[1])
    figure = f"the log names the refused package: {'refused pkg:pypi/bad@1.0' in logs[1]}"
    require("refused pkg:pypi/bad@1.0" in logs[1], figure)
    return figure


run_check(check, setup=False)
