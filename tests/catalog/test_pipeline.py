"""A catalog's rows are built although a process that builds them is lost."""

import subprocess
import sys

import pytest

PROGRAM = """
import multiprocessing, os, signal, sys
from functools import partial
from keelmirror.catalog import pipeline
from keelmirror.node.process import process_pool

def job(number, fault):
    if number == 3 and multiprocessing.parent_process():
        results = sys._getframe(1).f_locals["result_queue"]
        os.write(results._writer.fileno(), b"\\0\\1\\0\\0half a result")
        os.kill(os.getpid(), fault)
    return bytes([number])

if __name__ == "__main__":
    line, used = pipeline.Pipeline(partial(process_pool, 1), 0), []
    for number in range(30):
        line.add(partial(job, number, getattr(signal, sys.argv[1])), used.append)
    line.end_stage()
    line.close()
    print(list(b"".join(used)))
"""


@pytest.mark.parametrize("fault", ["SIGKILL", "SIGSTOP"])
def test_a_builder_that_stops_within_a_result_holds_up_neither_work_nor_exit(tmp_path, fault):
    (program := tmp_path / "build.py").write_text(PROGRAM)
    done = subprocess.run([sys.executable, program, fault], stdout=subprocess.PIPE, timeout=120)
    assert (done.returncode, done.stdout.decode()) == (0, f"{list(range(30))}\n")
