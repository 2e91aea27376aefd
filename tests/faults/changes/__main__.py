"""Record and judge installs under changes of deletions, rights and the policy, while nodes fail.

    python -m tests.faults.changes FOLDER SEED    # takes about four minutes
    python -m tests.faults.changes FOLDER         # judge that folder's record again

It exits 1 for a flag, for a situation that the run never met, or if a planted violation passes.
"""

import json
import sys
from contextlib import redirect_stdout
from pathlib import Path

from tests.faults.changes.judge import Judge, plants
from tests.faults.changes.record import Recorder
from tests.support.cluster import running_cluster

MAX_AGE = 15


def record(folder, seed):
    folder.mkdir(parents=True)
    shape = {"authorities": 3, "mirrors": 3, "workers": 1, "signers": False, "max_age": MAX_AGE}
    with (
        (folder / "logs.txt").open("w") as logs,
        redirect_stdout(logs),
        running_cluster(folder, **shape) as cluster,
    ):
        recorder = Recorder(cluster, seed, MAX_AGE)
        try:
            recorder.play(rounds=3)
        finally:
            (folder / "record.json").write_text(json.dumps(recorder.events))


def report(events):
    judge, planted = Judge(events), plants(events)
    for rule, event in judge.flags:
        print("FLAG", rule, json.dumps(event))
    passed = [rule for rule, caught in planted.items() if not caught]
    print("met:", dict(sorted(judge.met.items())))
    print("never met:", judge.missed, "planted and not flagged:", passed)
    counts = ", ".join(f"{len(judge.of[kind])} {kind}s" for kind in ("fault", "write", "read"))
    print(f"{counts}, {len(judge.flags)} flags, {len(planted) - len(passed)} plants flagged")
    return not (judge.flags or judge.missed or passed)


if __name__ == "__main__":
    folder = Path(sys.argv[1]).absolute()
    if sys.argv[2:]:
        record(folder, int(sys.argv[2]))
    sys.exit(not report(json.loads((folder / "record.json").read_text())))
