"""A long report arrives whole, whatever interrupts its writing."""

import json
import os
import subprocess
import sys

SCRIPT = """
import signal
from keelmirror.cli.report import finish, run_reporting

def command(arguments):
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    finish(True, {"text": "a" * 500_000})
    signal.setitimer(signal.ITIMER_REAL, 0)
    return 0

run_reporting(command, [])
"""


def test_unbuffered_json_is_not_cut_short_by_a_signal():
    command = "sh", "-c", '"$0" -c "$1" | { sleep 1; cat; }', sys.executable, SCRIPT
    said = subprocess.check_output(command, env=os.environ | {"PYTHONUNBUFFERED": "1"})
    assert json.loads(said) == {"ok": True, "text": "a" * 500_000}
