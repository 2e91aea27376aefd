"""YAML can be read in any thread, also after the first one to do so has ended."""

import sys

from tests.support.cluster import run

IN_TURN = """
import threading, time
from keelmirror.ecosystems.documents import yaml_documents
text = "".join(f"a{number}: [1, 2]\\n" for number in range(3000))
for _ in range(5):
    thread = threading.Thread(target=lambda: print(len(yaml_documents(text)[0])))
    thread.start()
    thread.join()
    time.sleep(0.02)
"""


def test_threads_that_follow_each_other_all_read_yaml():
    assert run([sys.executable, "-c", IN_TURN]).stdout.split() == ["3000"] * 5
