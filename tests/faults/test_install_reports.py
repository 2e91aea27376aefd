"""Installs are reported while mirrors fail. The answer is held against what machines have done."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

from tests.support.cluster import eventually
from tests.support.installing import lock
from tests.support.packages import npm_tarball
from tests.support.reports import answer, install

SEED, ROUNDS = int(os.environ.get("SEED", 1)), int(os.environ.get("ROUNDS", 4))
FAULTS = {"pause": "resume", "stop": "start", "kill": "start"}
TARGET = "pkg:npm/worm@1.0.0"


def test_no_answer_has_a_bystander_and_none_that_is_complete_lacks_an_install(
    make_cluster, tmp_path
):
    cluster, draw = make_cluster(mirrors=3, workers=2, signers=1), random.Random(SEED)
    bad, good = (npm_tarball(tmp_path, "worm", it) for it in ("1.0.0", "1.0.1"))
    cluster.publish(bad, good)
    done, machines = set[tuple[str, str]](), {f"pc{at}": at % 2 for at in range(4)}

    def work(machine, turn, tarball):
        """Half have an agent. From the second turn on, most of it comes from their caches."""
        project = lock(tmp_path / machine / f"app{turn}", tarball)
        install(cluster, project, machine, *["--no-agent"] * machines[machine])
        done.update([(machine, project.name)] * (tarball == bad))

    def listed():
        said = answer(cluster, TARGET, "--timeout=20")
        found = {(it["machine"], it["folder"].rpartition("/")[2]) for it in said["installs"]}
        assert found <= done
        return found, said

    has_crashed = False
    for turn in range(ROUNDS):
        # The first faults lose nothing, so that complete answers are seen too.
        fault = draw.choice([*FAULTS][: 2 if turn < ROUNDS // 2 else 3])
        mirror, has_crashed = draw.choice(cluster.names("mirror")), has_crashed or fault == "kill"
        with ThreadPoolExecutor() as threads:
            jobs = [
                threads.submit(work, it, turn, draw.choice([bad, bad, good])) for it in machines
            ]
            jobs[0].result()
            getattr(cluster, fault)(mirror)
            for job in jobs:
                job.result()
        if fault != "pause":
            assert mirror in listed()[1]["lacking"]
        getattr(cluster, FAULTS[fault])(mirror)
        if has_crashed:
            assert not listed()[1]["complete"]
        else:
            eventually(lambda: (it := listed())[0] == done and it[1]["complete"])
    print(f"{len(listed()[0])} of {len(done)} installs are listed")
