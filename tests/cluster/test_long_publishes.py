"""Nobody fetches a part of a version that is saved in several entries."""

from concurrent.futures import ThreadPoolExecutor

from tests.support.cluster import eventually

# Entries of three files, and none after the first for as long as a file exists.
HALTING = """
import os
from keelmirror.authority.replication import sequencer
sequencer.ENTRY_FILES, take = 3, sequencer._take_part

def halting(plan, job, *rest):
    if not (job.reservation and job.taken and os.path.exists({!r})):
        take(plan, job, *rest)

sequencer._take_part = halting
"""


def test_a_fetch_during_a_publish_gives_all_of_a_version_or_nothing(make_cluster, tmp_path):
    cluster, target = make_cluster(mirrors=1, max_age=90), "pkg:generic/wide@1"
    (halt := tmp_path / "halt").touch()
    (tmp_path / "sitecustomize.py").write_text(HALTING.format(str(halt)))
    cluster.prefixes["authority-0"] = "env", f"PYTHONPATH={tmp_path}"
    cluster.restart("authority-0")
    files = [tmp_path / f"file-{number}" for number in range(10)]
    for file in files:
        file.write_text(file.name)

    def fetch(what, to, timeout):
        return cluster.keel("fetch", what, "--to", tmp_path / to, "--timeout", timeout, code=None)

    with ThreadPoolExecutor() as pool:
        try:
            publishing = pool.submit(cluster.publish, *files, "--as", target)
            eventually(lambda: not fetch(f"{target}?file_name=file-0", "one", 60).returncode, 120)
            for _ in range(2):  # the second has what the first has learned
                assert fetch(target, "part", 2).returncode
            eventually(lambda: "only a part" in fetch(target, "part", 2).stderr, 120)
            waiting = pool.submit(fetch, target, "whole", 120)
            assert fetch(target, "part", 2).returncode
        finally:
            halt.unlink()
        publishing.result()
        assert not waiting.result().returncode
    assert len([*(tmp_path / "whole").iterdir()]) == len(files)
